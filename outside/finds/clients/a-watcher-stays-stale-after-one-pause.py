#!/usr/bin/env python3
"""A Python loop over a watcher of 2,000 topics keeps up with 30,000 small changes a second. It pauses once for a second,
and from then on stays about half a second behind, with most topics stale. The control does not pause."""

import random
import struct
import time

from rig import CONTROL, hear, main, need, say, verdict

TOPICS, RATE = 2000, 30_000


def feed():
    import lineside

    publisher, topics = lineside.Publisher("trains"), [f"train.{n}" for n in range(TOPICS)]
    for topic in topics:
        publisher.declare_state(topic)
    publisher.mark_complete()
    hear()
    began, count = time.monotonic(), 0
    while True:
        while count < (time.monotonic() - began) * RATE:
            publisher.put(random.choice(topics), "position", struct.pack("d", time.monotonic()))
            count += 1
        time.sleep(0.001)


def desk():
    import lineside

    began, least_lags, must_pause = None, {}, not CONTROL
    for update in lineside.Watcher("train.>", expect=["trains"]):
        if isinstance(update, lineside.Put):
            now = time.monotonic()
            began = began or now
            second, lag = int(now - began), now - struct.unpack("d", update.value)[0]
            if second >= 15:
                break
            least_lags[second] = min(lag, least_lags.get(second, lag))
            if must_pause and second >= 3:
                must_pause = False
                time.sleep(1)
        elif isinstance(update, lineside.Synced):
            say("ready")
    say("lags", seconds=[round(it, 2) for it in least_lags.values()])


def scene(rig):
    publisher, watcher = rig.role("feed", feed), rig.role("desk", desk)
    watcher.expect("ready")
    publisher.tell()
    lags = watcher.expect("lags", 40)["seconds"]
    need(lags[2] < 0.05, "this machine does not keep up before the pause")
    return verdict("a lag near 0 again", f"the least lag in each second was {lags}", min(lags[-5:]) > 0.2)


if __name__ == "__main__":
    main(scene)
