"""A scene that did not put the bus through what it was written for proves too little."""

import collections
from collections.abc import Iterator

from judge import *

NAMES = {
    SILENT: "silent",
    BACK: "back",
    CLOSED: "closed",
    CONFLICT: "conflict",
    BEHIND: "behind",
    CURRENT: "current",
    DEAF: "deaf",
    UNICAST: "unicast",
    MULTICAST: "multicast",
    BLACKOUT: "blackout",
    REMOVED: "removed",
    STALE: "stale",
}


def told(d: Node) -> Iterator[str]:
    epochs, out_of_date = {}, set()
    for _, epoch, last, _, _, topic, kind, cause in d.records():
        if kind in NAMES:
            yield NAMES[kind]
        elif kind == LOSS and topic != 0xFFFF:
            yield "open-notice" if last == MASK else "expiry" if cause == 1 else "gone"
        elif kind == OUT_OF_DATE:
            out_of_date.add(topic)
        elif kind == IN_STEP:
            if topic in out_of_date:
                yield "mended-map" if epochs.get(topic) == epoch else "new-map"
            epochs[topic] = epoch
            out_of_date.discard(topic)


def arrears(d: Node, times: list[float]) -> set[tuple[float, int, int]]:
    """(time, publisher, desk) for each of these times at which it had yet to get a message that was a second old."""
    late = [r for r in d.records() if r[6] == MESSAGE and r[0] - r[2] > 1e9]
    return {(t, r[5] >> 8, d.id) for r in late for t in times if max(d.sec(r[2]), d.opened) + 1 < t < d.sec(r[0])}


def judge_exercise(c: dict, lives: list[Node], desks: list[Node], starts: dict[str, float], b: Breaches) -> None:
    for n in lives + desks:
        if n.began > starts[n.path] + 1:
            b.add("unexercised", f"a process that was due at {starts[n.path]:.2f} s began at {n.began:.2f}")
    for name in c["exercises"].split():
        if not any(t > n.opened + 3 * (name == "lanes") for n in lives + desks for t, _ in n.counted(name)):
            b.add("unexercised", f"{name} never moved")
    untold = set(c["brings"].split())
    for d in desks:
        if untold:
            untold -= set(told(d))
    if untold:
        b.add("unexercised", f"no desk was told: {' '.join(sorted(untold))}")
    if times := c["in_catch_up"]:
        sharing = [t for l in lives for t, _ in l.counted("catch_up_shared")]
        crowds = collections.Counter((t, p) for t, p, _ in set().union(*(arrears(d, times) for d in desks)))
        for t in times:
            if not any(t - 0.25 < at <= t for at in sharing):
                b.add("unexercised", f"no crowd was being served at {t:.2f} s")
            if 2 * (crowd := max(crowds[t, p] for p in range(c["pubs"]))) < c["desks"]:
                b.add("unexercised", f"only {crowd} desks were in arrears at {t:.2f} s")
