#!/usr/bin/env python3
"""The guide's example `board.rs` "never shows a doubtful one as live". A signal's topic is retired while it is clear, and the
board goes on showing it as clear and live. In the control its publisher closes instead."""

import time

from rig import CONTROL, hear, main, say, verdict


def box():
    import lineside

    publisher = lineside.Publisher("north-box", close_linger="1s")
    publisher.publish("signal.N17", b"clear")
    hear()
    publisher.close() if CONTROL else publisher.retire("signal.N17")
    time.sleep(2)
    # This makes the board draw again.
    other = lineside.Publisher("south-box")
    other.publish("signal.S1", b"danger")
    say("done")
    hear()


def scene(rig):
    board = rig.start("desk", rig.rust("crates/lineside/examples/board.rs"))
    time.sleep(1)
    feed = rig.role("box", box)
    board.expect("signal.N17: clear")
    feed.tell()
    feed.expect("done")
    board.expect("signal.S1: danger")
    time.sleep(1)
    shown = [it["what"] for it in board.lines[-2:]]
    return verdict("N17 is gone or stale", shown, shown == ["signal.N17: clear", "signal.S1: danger"])


if __name__ == "__main__":
    main(scene)
