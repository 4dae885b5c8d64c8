"""Judges a feed of several members (docs/availability.md). Every publisher of such a scene is a member of the feed p0."""

import collections
import itertools
from collections.abc import Callable

from judge import *

SPARE_LOST, SPARE_BACK, DISAGREEMENT = range(35, 38)
MEMBER_LOST, MEMBER_BACK, MEMBER_DIFFERS = range(51, 54)
NO_MEMBER = 9
ALIVE_WITHIN = 0.5  # as in client.c
TOPICS = 8  # which take the source's numbers in turn


def numbers_of(topic: int, after: int, through: int) -> range:
    """Those of a topic's events in a range of the source."""
    return range(after + 1 + (topic - after) % TOPICS, through + 1, TOPICS)


class Feed(World):
    """What the members really published, and when each was live."""

    def read_history(self) -> None:
        # By topic and number: when it was first published, when first by a member with no fault, and each version of it.
        self.first: dict[tuple[int, int], float] = {}
        self.sure: dict[tuple[int, int], float] = {}
        self.versions: dict[tuple[int, int], set] = collections.defaultdict(set)
        for l in self.lives:
            for t, value, returned, y, number, topic, kind, _ in l.records():
                if kind == MESSAGE:
                    k, t = (topic, number), l.sec(t)
                    self.first[k] = min(t, self.first.get(k, NEVER))
                    self.versions[k].add((y, value * bool(self.c["keys"])))
                    if returned and self.is_live(l, t - 0.25, t + 0.25):
                        self.sure[k] = min(l.sec(returned), self.sure.get(k, NEVER))
        self.digests: dict[tuple[int, int], int] = collections.defaultdict(int)
        maps: dict[int, dict] = collections.defaultdict(dict)
        for topic, number in sorted(self.first):
            change = apply(maps[topic], *min(self.versions[topic, number]))
            self.digests[topic, number] = self.digests[topic, number - TOPICS] ^ change

    def is_live(self, l: Node, a: float, z: float) -> bool:
        """Whether it certainly was, throughout."""
        is_troubled = any(f.start < z and a < f.settled for f in self.faults[f"p{l.id}"])
        return l.opened + 0.5 < a and z < min(l.ending, self.c["end"]) and not is_troubled

    def is_gone(self, member: int, a: float, z: float) -> bool:
        lives = [l for l in self.lives if l.id == member and l.began < z]
        faults = self.faults[f"p{member}"]
        return (
            bool(lives)
            and all(l.ending < a for l in lives)
            or covers(faults, a, z, ("cut", "mute", "stop", "unsourced"))
            or covers(faults, a - ALIVE_WITHIN, z, ("hang",))
        )

    def judge(self, d: Node, *_: bool) -> dict:
        b, own, records = Breaches(), self.faults[f"d{d.id}"], d.records()

        def is_calm(a: float, z: float) -> bool:
            return d.opened + 1.5 < a and not any(f.start < z and a < f.settled for f in own)

        if self.c["keys"]:
            handed = self.judge_pictures(d, records, b)
        else:
            handed = self.judge_numbers(d, records, b)
        waits = sorted(t - self.sure[k] for k, t in handed.items() if k in self.sure and is_calm(self.sure[k], t)) or [
            0
        ]
        if waits[-1] > 0.25:
            b.add("healthy-late", f"one took {waits[-1] * 1e3:.0f} ms, though a member was live")
        self.judge_warnings(d, records, is_calm, b)
        self.judge_spares(d, records, is_calm, b)
        p999, longest = waits[len(waits) * 999 // 1000] * 1e3, waits[-1] * 1e3
        return dict(got=len(handed), lost=0, expired=0, stale_until=0, p999=p999, max=longest, breaches=b)

    def judge_numbers(self, d: Node, records: list[tuple], b: Breaches) -> dict[tuple[int, int], float]:
        reached, handed, disputed = collections.Counter(), {}, set()
        for t, _, x, _, number, topic, kind, flag in records:
            where = f"p0.{topic} #{number} at {d.sec(t):.3f}"
            if kind == DISAGREEMENT:
                disputed.add((topic, number))
            if kind == LOSS and x == MASK:
                if any(self.is_live(l, d.sec(t) - 1, d.sec(t)) for l in self.lives):
                    b.add("epoch", f"an open notice at {d.sec(t):.3f}, while a member is live")
            elif kind in (MESSAGE, LOSS):
                last = number if kind == MESSAGE else x
                if number <= reached[topic]:
                    b.add("order", f"{where} follows #{reached[topic]}")
                elif topic < TOPICS and numbers_of(topic, reached[topic], number - 1):
                    b.add("gap", f"{where} follows #{reached[topic]}")
                if kind == MESSAGE and (flag or (topic, number) not in self.first):
                    b.add("content", where)
                # A notice is of the feed's numbers, so it is needless if a live member had all of them, or any of the topic's.
                named = [((n - 1) % TOPICS, n) for n in range(number, min(last, number + 10**6) + 1)] * (kind == LOSS)
                had = [k for k in named if k in self.sure]
                if had and (had == named or any(k[0] == topic for k in had)):
                    b.add("needless-loss", f"{where} is named, though a live member had it")
                if kind == LOSS and flag != NO_MEMBER and not any(k in self.first for k in named):
                    b.add("phantom", f"{where} has the cause {flag}, though no member published it")
                if kind == MESSAGE:
                    handed[topic, number] = d.sec(t)
                reached[topic] = max(last, reached[topic])
        for topic, number in self.sure:
            if number > reached[topic]:
                b.add("tail", f"p0.{topic} #{number}: no message and no notice")
        differing = {k for k, versions in self.versions.items() if len(versions) > 1}
        for topic, number in disputed - differing:
            b.add("disagreement-false", f"p0.{topic} #{number}")
        for topic, number in differing - disputed:
            b.add("disagreement-untold", f"p0.{topic} #{number}")
        return handed

    def judge_pictures(self, d: Node, records: list[tuple], b: Breaches) -> dict[tuple[int, int], float]:
        maps, digests, reached, handed = collections.defaultdict(dict), collections.Counter(), collections.Counter(), {}
        for t, _, value, key, number, topic, kind, flag in records:
            where = f"p0.{topic} change {number} at {d.sec(t):.3f}"
            if kind == MEMBER_DIFFERS:
                b.add("disagreement-false", where)
            if kind in (PUT, DELETE):
                digests[topic] ^= apply(maps[topic], key, value)
            if kind == IN_STEP or (kind in (PUT, DELETE) and number):
                last = max(numbers_of(topic, max(0, number - TOPICS), number), default=0)
                if flag or digests[topic] != self.digests[topic, last]:
                    b.add("state-wrong", f"{where}: the map is not the source's")
                if number < reached[topic]:
                    b.add("state-order", f"{where} goes back from {reached[topic]}")
                handed |= {(topic, n): d.sec(t) for n in numbers_of(topic, reached[topic], number)}
                reached[topic] = max(number, reached[topic])
        for topic, number in self.sure.keys() - handed.keys():
            b.add("state-late", f"p0.{topic} never reached change {number}")
        return handed

    def judge_warnings(
        self, d: Node, records: list[tuple], is_calm: Callable[[float, float], bool], b: Breaches
    ) -> None:
        """A topic is current while any member is, and no longer."""
        warned, topics, members = set(), {topic for topic, _ in self.first}, {l.id for l in self.lives}
        for t, _, began, _, _, topic, kind, _ in records:
            t = d.sec(t)
            if kind in (BEHIND, STALE):
                warned.add(topic)
                if is_calm(t - 1, t) and any(self.is_live(l, t - 1, t) for l in self.lives):
                    b.add("behind-false", f"topic {topic} at {t:.3f}, while a member is live")
            elif kind in (CURRENT, IS_FRESH):
                warned.discard(topic)
            elif kind == POLL and t < self.c["end"] and 0xFFFF not in warned:
                live = topics - warned
                if live and all(self.is_gone(member, d.sec(began) - 0.3, t) for member in members):
                    b.add("behind-untold", f"p0.{min(live)} passes for live at {t:.3f}, and no member is")

    def judge_spares(self, d: Node, records: list[tuple], is_calm: Callable[[float, float], bool], b: Breaches) -> None:
        kinds = {SPARE_LOST: True, MEMBER_LOST: True, SPARE_BACK: False, MEMBER_BACK: False}
        notices = [(d.sec(r[0]), r[5], kinds[r[6]]) for r in records if r[6] in kinds]
        for member, tick in itertools.product({l.id for l in self.lives}, range(int(self.c["end"] * 40))):
            now = tick / 40
            is_lost = [lost for t, who, lost in notices if who == member and t <= now][-1:] == [True]
            live = {l.id for l in self.lives if self.is_live(l, now - 1, now) and is_calm(now - 1, now)}
            if is_lost and member in live:
                b.add("spare-false", f"member {member} is called lost at {now:.3f}, and has been live for a second")
            if not is_lost and live - {member} and self.is_gone(member, now - 1, now):
                b.add("spare-untold", f"member {member} has been gone for a second at {now:.3f}")
