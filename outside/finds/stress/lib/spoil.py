"""Spoils a run's records in one way at a time, and fails unless the checker's right rule notices each.

    KEEP=folder python3 lib/drive.py ...
    python3 lib/spoil.py folder

The run must have had feeds and faults. Its records are put back as they were."""

import dataclasses
import mmap
import os
import struct
import subprocess
import sys
from collections.abc import Callable, Iterator

FORMAT = struct.Struct("QQQQQIHBB")
MESSAGE, LOSS, SILENT, BEHIND, CURRENT, RETIRED = 1, 2, 4, 8, 9, 23
NOISE, PUT, IN_STEP, STALE = 44, 51, 53, 56
EXPIRED, UNSUBSCRIBED, OVERDUE = 1, 13, 14
OPEN, STAR, SECOND = 2**64 - 1, 2**32 - 1, 10**9


@dataclasses.dataclass
class Record:
    """As in rec.h."""

    t: int
    epoch: int
    a: int
    b: int
    c: int
    topic: int
    kind: int
    who: int
    flag: int


Choice = Callable[[Record], bool]
Change = Callable[[Record], dict]
folder = sys.argv[1]
world = [it.split() for it in open(os.path.join(folder, "world"))]
began = int(world[0][1])
feeds = {int(it[2]) for it in world if it[0] == "log"}
desks = [it[1] for it in world if it[0] == "desk"]


def breaches() -> dict[str, int]:
    lines = subprocess.run([os.path.join(folder, "check"), folder], check=True, capture_output=True, text=True).stdout
    return {it[1]: int(it[3]) for it in map(str.split, lines.splitlines()) if it[0] == "rule"}


def places(desk: str) -> Iterator[tuple[mmap.mmap, int, Record]]:
    with open(os.path.join(folder, desk + ".rec"), "r+b") as file:
        data = mmap.mmap(file.fileno(), 0)
    for at in range(0, len(data), FORMAT.size):
        record = Record(*FORMAT.unpack_from(data, at))
        if not record.kind:
            return
        yield data, at, record


def spoil(where: list[str], is_chosen: Choice, change: Change, most: int) -> dict[str, int] | None:
    """The breaches with up to `most` records changed, or None if the run has no such record."""
    chosen = []
    for desk in where:
        chosen += [it for it in places(desk) if it[2].t > began + 5 * SECOND and is_chosen(it[2])][:most]
    try:
        for data, at, record in chosen:
            FORMAT.pack_into(data, at, *dataclasses.astuple(dataclasses.replace(record, **change(record))))
        return breaches() if chosen else None
    finally:
        for data, at, record in chosen:
            FORMAT.pack_into(data, at, *dataclasses.astuple(record))


def cases(is_feed: bool) -> Iterator[tuple[str, list[str], Choice, Change, int]]:
    """Each has the rule that must break, the desks, the records, the change, and how many to change at each desk."""

    def of(kind: int, also: Choice = lambda it: True) -> Choice:
        return lambda it: it.kind == kind and it.topic != STAR and ((it.topic >> 16) in feeds) == is_feed and also(it)

    def copy_of_first(it: Record) -> dict:
        return first.setdefault("fields", dict(a=it.a, topic=it.topic, epoch=it.epoch, who=it.who))

    first, every, healthy, watcher = {}, 10**9, ["d0.1"], ["d1.1"]
    busy = of(MESSAGE, lambda it: it.topic & 0xFFFF == 0)
    drop = lambda it: dict(kind=NOISE)
    yield "silent-gap", healthy, busy, drop, 1
    yield "order", healthy, busy, copy_of_first, 2
    yield "content", healthy, busy, lambda it: dict(flag=1), 1
    yield "content", healthy, busy, lambda it: dict(a=it.a + 1), 1
    yield "age-young", healthy, busy, lambda it: dict(b=it.t + SECOND), 1
    yield "silent-gap", desks, of(LOSS, lambda it: it.flag == EXPIRED), drop, every
    yield "silent-gap", desks, lambda it: it.kind == LOSS and it.flag == UNSUBSCRIBED, drop, every
    yield "unsubscribed-false", healthy, busy, lambda it: dict(kind=LOSS, a=1, b=OPEN, flag=UNSUBSCRIBED), 1
    yield "overdue-false", healthy, busy, lambda it: dict(kind=LOSS, a=1, b=OPEN, flag=OVERDUE), every
    yield "old-without-behind", desks, lambda it: it.kind == BEHIND, drop, every
    yield "lag-without-behind", desks, lambda it: it.kind == BEHIND, drop, every
    yield "current-while-unheard", desks, of(BEHIND), lambda it: dict(kind=CURRENT, t=it.t + SECOND), every
    yield "silent-untold", desks, lambda it: it.kind == SILENT, drop, every
    yield "change-order", watcher, of(PUT, lambda it: it.a > 0), drop, 1
    yield "picture-wrong", desks, of(IN_STEP), lambda it: dict(a=it.a // 2), every
    yield "old-without-stale", desks, of(STALE), drop, every
    if is_feed:
        yield "silent-gap", healthy, of(RETIRED), drop, 1


before, missed = breaches(), 0
for is_feed in False, True:
    for rule, *case in cases(is_feed):
        rule += "/feed" * is_feed
        after = spoil(*case)
        risen = [name for name, count in (after or {}).items() if count > before.get(name, 0)]
        # A gap has another name if the desk had an open notice before it, and then resumed.
        is_caught = rule in risen or rule.replace("silent-gap", "gap-under-an-open-notice") in risen
        verdict = "untried" if after is None else "caught" if is_caught else "MISSED"
        missed += not is_caught
        print(f"{verdict:8} {rule:28} broken: {' '.join(risen)}", flush=True)
sys.exit(bool(missed))
