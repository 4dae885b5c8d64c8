"""Publishes a signal's aspect once a second, ten times."""

import time

import lineside

with lineside.Publisher("signals-north") as publisher:
    for aspect in [b"clear", b"danger"] * 5:
        publisher.publish("signal.north.017", aspect)
        time.sleep(1)
