#!/usr/bin/env python3
"""Tight loops on a host's own links, with no fault: every message must arrive, and every close succeed.

    sudo SEED=7 outside/own_links.py target/release

The seed deals one LAN or two, the speed and the queue of each link, one to four publishers, and the size of a message.
It gives 0 if the bus behaved, 1 if it did not, and 2 if it could not run.
"""

import os
import random
import sys

sys.dont_write_bytecode = True
from finds.tools.lib.rig import Host, main, run, start, wait_for

MEGABITS = [1, 3, 10, 30, 100, 300, 1000]
QUEUES = [
    "pfifo limit 10",
    "pfifo limit 100",
    "pfifo limit 10000",
    "pfifo_head_drop limit 100",
    "pfifo_head_drop limit 1000",
]
SECONDS = 15  # Longer than the window.
MOST_MESSAGES = 400_000
MOST_BYTES = 150_000_000


def scene() -> bool:
    seed = int(os.environ.get("SEED", "1"))
    deal = random.Random(seed)
    links = {card: (deal.choice(MEGABITS), deal.choice(QUEUES)) for card in ["eth0", "eth1"][: deal.randint(1, 2)]}
    desks_cards = deal.choice([["eth0"], list(links)])
    publishers, size = deal.randint(1, 4), deal.choice([80, 400, 1000, 20_000])
    total = min(SECONDS * 125_000 * max(links[card][0] for card in desks_cards), MOST_BYTES)
    each = min(total // size, MOST_MESSAGES) // publishers

    feed, desk = Host(), Host()
    if len(links) == 2:
        feed.add_second_lan()
        desk.add_second_lan()
    for card, (megabits, queue) in links.items():
        bucket = max(6000, megabits * 125)
        feed.sh(f"tc qdisc add dev {card} root handle 1: tbf rate {megabits}mbit burst {bucket} limit 1")
        feed.sh(f"tc qdisc add dev {card} parent 1:1 {queue}")

    sub = start("sub", ">", "--raw", "--interface", ",".join(desks_cards), host=desk)
    wait_for(lambda: run("stat", sub.pid).code == 0, "the desk has started")
    common = ["x" * size, "--count", each, "--interface", ",".join(links)]
    pubs = [start("pub", f"t{n}", *common, "--name", f"feed{n}", host=feed) for n in range(publishers)]
    codes = [it.wait(100) for it in pubs]
    sub.stop()
    got = sub.out.stat().st_size // (size + 1)
    print(f"seed {seed}: {links}, desk on {desks_cards}, {size} bytes: {got} of {each * publishers}, pub gave {codes}")
    return got == each * publishers and not any(codes)


main(scene)
