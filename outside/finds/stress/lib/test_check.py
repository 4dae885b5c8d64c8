"""Holds check.cc against made-up records, so it needs c++ and pytest but no root, no network and no build of the bus.

Each test writes what a perfect bus would have handed to one desk, and then spoils it. rec.h describes the records."""

import struct
import subprocess
from pathlib import Path
from typing import NamedTuple

import pytest

FORMAT = struct.Struct("QQQQQIHBB")
MESSAGE, LOSS, NEW_EPOCH, BEHIND, CURRENT, DEAF = 1, 2, 3, 8, 9, 10
OPEN, PUBLISH, SUB, UNSUB, TICK = 30, 31, 38, 39, 40
EXPIRED, GONE, UNSUBSCRIBED, OVERDUE = 1, 2, 13, 14
STAR, NONE, NO_END, NEVER, FIRST_TRAIN = 2**32 - 1, 2**32 - 2, 2**64 - 1, 2**62, 1000
EPOCH, LAST_SECOND = 77, 40


class Record(NamedTuple):
    t: float
    kind: int
    topic: int = NONE
    epoch: int = EPOCH
    a: int = 0
    b: int = 0
    c: int = 0
    flag: int = 0


def ns(seconds: float) -> int:
    return 10**12 + round(seconds * 1e9)


def sent_at(seq: int) -> float:
    return 1 + seq / 10


class Story:
    """One publisher sends ten messages a second on one topic, from the first second on."""

    def __init__(self, folder: Path, checker: Path, topic: int = 0) -> None:
        self.folder, self.checker, self.topic = folder, checker, topic
        self.numbers = range(1, 10 * (LAST_SECOND - 2))
        self.handed_over = {seq: sent_at(seq) + 0.001 for seq in self.numbers}
        self.events = [Record(0.2, SUB, topic, epoch=0, a=ns(0.2)), Record(0.6, NEW_EPOCH)]
        self.cuts: list[tuple[float, float]] = []

    def tell(self, t: float, kind: int, topic: int = NONE, **fields: int) -> None:
        self.events.append(Record(t, kind, topic, **fields))

    def lose(self, t: float, first: int, cause: int, last: int = NO_END) -> None:
        self.tell(t, LOSS, self.topic, a=first, b=last, c=NONE, flag=cause)

    def delay(self, start: float, stop: float) -> None:
        self.handed_over |= {seq: stop for seq, t in self.handed_over.items() if start < t < stop}

    def skip(self, start: float, stop: float) -> None:
        self.handed_over = {seq: t for seq, t in self.handed_over.items() if not start < sent_at(seq) < stop}

    def write(self, name: str, records: list[Record]) -> None:
        records = sorted([Record(0.1, OPEN, a=ns(0.1)), *records], key=lambda it: it.t)
        packed = (FORMAT.pack(ns(it.t), it.epoch, it.a, it.b, it.c, it.topic, it.kind, 0, it.flag) for it in records)
        (self.folder / f"{name}.rec").write_bytes(b"".join(packed))

    def broken(self) -> set[str]:
        sent = [(seq, ns(sent_at(seq))) for seq in self.numbers]
        self.write("p0", [Record(sent_at(seq), PUBLISH, self.topic, at, seq, at, seq) for seq, at in sent])
        messages = [
            Record(t, MESSAGE, self.topic, a=seq | seq << 27 | 1 << 54, b=ns(sent_at(seq)), c=ns(t))
            for seq, t in self.handed_over.items()
        ]
        ticks = [Record(n / 50 + 0.005, TICK, a=ns(n / 50)) for n in range(15, 50 * LAST_SECOND)]
        self.write("d0", self.events + messages + ticks)
        world = [f"began {ns(0)}", f"life p0 0 0 1 {NEVER}", "desk d0 sub 1"]
        world += [f"fault d0 cut {ns(start)} {ns(stop)}" for start, stop in self.cuts]
        (self.folder / "world").write_text("\n".join(world))
        output = subprocess.run([self.checker, self.folder], check=True, capture_output=True, text=True).stdout
        return {it[1] for it in map(str.split, output.splitlines()) if it[0] == "rule" and int(it[3])}


@pytest.fixture(scope="session")
def checker(tmp_path_factory: pytest.TempPathFactory) -> Path:
    path = tmp_path_factory.mktemp("stress") / "check"
    subprocess.run(["c++", "-std=c++17", "-w", Path(__file__).with_name("check.cc"), "-o", path], check=True)
    return path


@pytest.fixture
def s(tmp_path: Path, checker: Path) -> Story:
    return Story(tmp_path, checker)


def test_a_perfect_record_breaks_no_rule(s: Story) -> None:
    assert not s.broken()


@pytest.mark.parametrize(("kind", "topic", "is_wrong"), [(BEHIND, 0, False), (BEHIND, STAR, True), (DEAF, NONE, True)])
def test_only_its_own_behind_excuses_a_topic_that_the_desk_has_had(
    s: Story, kind: int, topic: int, is_wrong: bool
) -> None:
    s.cuts.append((5, 7))
    s.delay(5, 7)
    s.tell(5.2, kind, topic)
    s.tell(7.2, CURRENT, topic)
    assert s.broken() == ({"old-without-behind", "lag-without-behind"} if is_wrong else set())


def test_behind_on_the_wildcard_excuses_a_topic_until_its_first_message(s: Story) -> None:
    s.cuts.append((1, 3))
    s.delay(1, 3)
    s.tell(1.2, BEHIND, STAR)
    s.tell(2.999, BEHIND, 0)
    s.tell(3.2, CURRENT, STAR)
    s.tell(3.2, CURRENT, 0)
    assert not s.broken()


@pytest.mark.parametrize("cause", [OVERDUE, GONE])
@pytest.mark.parametrize("is_told_again", [True, False])
def test_an_open_notice_lapses_once_its_stream_is_within_the_window_again(
    s: Story, cause: int, is_told_again: bool
) -> None:
    for start, first, is_told in (2, 10, True), (20, 190, is_told_again):
        s.cuts.append((start, start + 13))
        s.delay(start, start + 13)
        if is_told:
            s.lose(start + 10.5, first, cause)
    assert ("overdue-untold" in s.broken()) != is_told_again


@pytest.mark.parametrize("topic", [0, FIRST_TRAIN + 1])
@pytest.mark.parametrize("is_late", [True, False])
def test_nothing_comes_after_unsubscribe_even_before_a_loss(
    tmp_path: Path, checker: Path, topic: int, is_late: bool
) -> None:
    s = Story(tmp_path, checker, topic)
    s.skip(5.05, LAST_SECOND)
    s.tell(5.05, UNSUB, epoch=0, a=ns(5.05))
    if is_late:
        s.delay(4.95, 5.1)
    s.lose(15.2, 41, EXPIRED, last=41)
    assert ("delivered-after-unsubscribe" in s.broken()) == is_late


@pytest.mark.parametrize("falls_short", [True, False])
def test_a_fault_does_not_let_a_rewind_fall_short_silently(s: Story, falls_short: bool) -> None:
    s.events = [Record(5, SUB, 0, epoch=0, a=ns(5), b=2 * 10**9), Record(5.6, NEW_EPOCH)]
    s.cuts.append((4.9, 5.5))
    s.skip(0, 4 if falls_short else 2.95)
    s.delay(0, 5.7)
    assert ("silent-gap-in-a-rewind" in s.broken()) == falls_short


@pytest.mark.parametrize(("topic", "is_wrong"), [(0, False), (STAR, True)])
def test_overdue_for_the_wildcard_names_no_topic_that_the_desk_has_had(s: Story, topic: int, is_wrong: bool) -> None:
    s.cuts.append((2, 15))
    s.delay(2, 15)
    s.tell(12.5, LOSS, topic, a=10, b=NO_END, c=NONE, flag=OVERDUE)
    assert ("overdue-untold" in s.broken()) == is_wrong
