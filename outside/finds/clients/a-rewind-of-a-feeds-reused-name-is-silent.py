#!/usr/bin/env python3
"""Two members run a train, retire it, and use its name again from number 101. A desk subscribes after number 120, gets 121 to
125, and then rewinds to before number 101. It is told nothing of 101 to 120. In the control the first train has another name."""

import time

from members import member, publish, start  # noqa: F401
from rig import CONTROL, hear, main, need, say, verdict


def desk():
    import lineside

    subscriber = lineside.Subscriber()
    say("ready")
    while rewind := hear():
        subscriber.subscribe("train.1A01", rewind=float(rewind))
        say("subscribed")
        until = time.monotonic() + (13 if float(rewind) else 1.5)
        while time.monotonic() < until:
            for event in subscriber.poll(0.05):
                say(type(event).__name__, **{it: getattr(event, it, None) for it in ("seq", "first", "last", "cause")})
        say("ready")


def scene(rig):
    members, screen = [start(rig, "a"), start(rig, "b")], rig.role("desk", desk)
    screen.expect("ready")
    publish(members, f"{'train.2B02' if CONTROL else 'train.1A01'} 1 99 100 retire")
    time.sleep(3)
    began_at = time.monotonic()
    publish(members, "train.1A01 101 120 100")
    time.sleep(1)
    screen.tell("0")
    screen.expect("subscribed")
    time.sleep(0.5)
    publish(members, "train.1A01 121 125 100")
    screen.expect("ready")
    need([it["seq"] for it in screen.all("Message")] == [*range(121, 126)], f"it began otherwise: {screen.lines}")
    screen.tell(str(time.monotonic() - began_at + 1))
    screen.expect("ready")
    losses = [(it["first"], it["last"], it["cause"]) for it in screen.all("Loss")]
    told = {it["seq"] for it in screen.all("Message")}.union(*(range(a, (b or 125) + 1) for a, b, _ in losses))
    untold = sorted(set(range(101, 126)) - told)
    return verdict("101 to 120 are delivered or named", f"notices {losses}, and nothing of {untold}", untold)


if __name__ == "__main__":
    main(scene)
