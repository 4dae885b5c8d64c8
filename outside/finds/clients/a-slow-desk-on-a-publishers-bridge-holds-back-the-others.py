#!/usr/bin/env python3
"""A publisher's interface is a Linux bridge that snoops, as on a host of containers or virtual machines. One desk's port
is slow. The publisher waits for that port, so a desk on a healthy port gets its own topic many seconds late.
In the control no port is slow."""

import time

from rig import CONTROL, hear, main, say, verdict

MESSAGES, RATE, TOPICS = 8000, 4000, 20


def feed():
    import lineside

    publisher = lineside.Publisher("signals")
    time.sleep(1)
    began = time.monotonic()
    for number in range(MESSAGES):
        publisher.publish(f"signal.{number % TOPICS}", bytes(300))
        time.sleep(max(0, began + number / RATE - time.monotonic()))
    hear()


def desk(pattern):
    import lineside

    subscriber, ages = lineside.Subscriber(pattern), []
    say("ready")
    for event in subscriber:
        if isinstance(event, lineside.Message):
            ages.append(event.age.total_seconds())
            if len(ages) == MESSAGES // TOPICS:
                say("done", oldest=max(ages))


def scene(rig):
    def on_feed(line):
        rig.run(*rig.on("feed"), *line.split())

    on_feed("ip link add br0 up type bridge mcast_query_response_interval 100")
    on_feed("ip address add 10.8.0.1/24 dev br0")
    for number, host in enumerate(("healthy", "slow"), 2):
        there = rig.on(host)
        on_feed(f"ip link add to-{host} up master br0 type veth peer name eth1 netns {host}")
        rig.run(*there, *f"ip address add 10.8.0.{number}/24 dev eth1".split())
        rig.run(*there, *"ip link set eth1 up".split())
    on_feed("ip link set br0 type bridge mcast_querier 1")
    if not CONTROL:
        on_feed("tc qdisc add dev to-slow root tbf rate 1mbit burst 4k latency 200ms")
    healthy = rig.role("healthy", desk, "signal.1", LINESIDE_INTERFACE="eth1")
    rig.role("slow", desk, "signal.*", LINESIDE_INTERFACE="eth1").expect("ready")
    healthy.expect("ready")
    time.sleep(2)
    rig.role("feed", feed, LINESIDE_INTERFACE="br0")
    oldest = healthy.expect("done", 60)["oldest"]
    return verdict("no message a second old at the healthy desk", f"the oldest was {oldest:.2f} s old", oldest >= 1)


if __name__ == "__main__":
    main(scene)
