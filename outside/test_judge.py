"""Holds the judge against made-up records, so it needs gcc and pytest but no root, no network and no build of the bus.

Each test writes what a perfect bus would have handed to one desk, and then spoils it."""

import collections
import subprocess as sp
from collections.abc import Callable
from pathlib import Path

import pytest
from exercise import judge_exercise
from judge import *
from scenes import LOAD, PLOT

T0, STAR, ALL, EXPIRED, GONE, OVERTAKEN, LAGGING, OVERLOADED = 10**12, 0xFFFF, 255, 1, 2, 5, 14, 15
Event = collections.namedtuple("Event", "t kind epoch topic seq x y flag", defaults=[0] * 6)


def ns(t: float) -> int:
    return T0 + round(t * 1e9)


class Story:
    """The publisher p0 has one topic, with ten messages a second. Its life n has the epoch n."""

    def __init__(self, home: Path, checker: Path) -> None:
        self.home, self.checker, self.c = home, checker, LOAD | PLOT | dict(desks=1, pubs=1, loss=0, end=30)
        self.lives: list[Node] = []
        self.faults: dict[str, list[Fault]] = collections.defaultdict(list)
        self.events, self.killed, self.has_peers = [Event(0.1, SUB, topic=ALL, x=ns(0.1))], NEVER, False

    def write(self, name: str, life: int, times: list[float], events: list[Event]) -> Node:
        head = HEAD.pack(0, life, life, *(t and ns(t) for t in times), len(events))
        body = (REC.pack(ns(e.t), e.epoch, e.x, e.y, e.seq, e.topic, e.kind, e.flag) for e in events)
        (self.home / name).write_bytes(head + b"".join(body))
        return Node(str(self.home / name), T0)

    def life(self, start: float, stop: float, how: str = "close") -> None:
        n, times = len(self.lives) + 1, [start + i / 10 for i in range(1, round((stop - start) * 10))]
        sent = [Event(t, MESSAGE, n, 0, seq, ns(t), ns(t)) for seq, t in enumerate(times, 1)]
        done = stop + WINDOW if how == "close" else 0
        self.lives.append(self.write(f"p0.{n}", n, [start, start, stop, done], [Event(start, DECLARE), *sent]))
        self.tell(start + 0.01, NEW_EPOCH, n)
        self.events += [e._replace(t=e.t + 0.001) for e in sent] + [Event(stop + 0.01, CLOSED, n)] * bool(done)

    def tell(self, *fields: float, **named: int) -> None:
        self.events.append(Event(*fields, **named))

    def leave_open(self, t: float, topic: int = STAR, seq: int = 1) -> None:
        self.tell(t, LOSS, 1, topic, seq, MASK, flag=GONE)

    def fault(self, node: str, what: str, start: float, stop: float, allowance: float = 1) -> None:
        self.faults[node].append(Fault(what, start, start, stop, stop, stop + allowance))

    def alter(self, start: float, stop: float, change: Callable[[Event], list[Event]]) -> None:
        self.events = [x for e in self.events for x in (change(e) if e.kind == MESSAGE and start < e.t < stop else [e])]

    def skip(self, start: float, stop: float) -> None:
        self.alter(start, stop, lambda _: [])

    def delay(self, start: float, stop: float) -> None:
        self.alter(start, stop, lambda e: [e._replace(t=stop)])

    def desk(self) -> Node:
        polls = [Event(n / 50, POLL, x=ns((n - 1) / 50)) for n in range(6, 33 * 50)]
        events = sorted((e for e in self.events + polls if e.t < self.killed), key=lambda e: e.t)
        d = self.write("d0.1", 1, [0.05, 0.05, *[33 * (self.killed == NEVER)] * 2], events)
        d.ending = min(d.ending, self.killed)
        return d

    def broken(self) -> set[str]:
        world = World(self.c, T0, self.lives, self.faults, 1.5, self.checker)
        world.noise, world.lan_faults = 0, collections.defaultdict(list)
        has_detour = overlaps(self.faults["d0"], 0, NEVER, DETOURS)
        return set(world.judge(self.desk(), has_detour, has_peers=self.has_peers)["breaches"])

    def proves_enough(self, due: float = 1, **plot: object) -> bool:
        starts, b = collections.defaultdict(lambda: due), Breaches()
        judge_exercise(self.c | plot, self.lives, [self.desk()], starts, b)
        return not b


@pytest.fixture(scope="session")
def checker(tmp_path_factory: pytest.TempPathFactory) -> Path:
    path = tmp_path_factory.mktemp("judge") / "check"
    sp.run(["gcc", Path(__file__).with_name("check.c"), "-o", path], check=True)
    return path


@pytest.fixture
def s(tmp_path: Path, checker: Path) -> Story:
    return Story(tmp_path, checker)


@pytest.mark.parametrize(
    ("rules", "spoil"),
    [
        ("gap", lambda s: s.skip(5, 5.1)),
        ("tail", lambda s: s.skip(29.8, 30)),
        ("tail-unnamed", lambda s: s.skip(0, 30)),
        ("order", lambda s: s.alter(5, 5.1, lambda e: [e, e])),
        ("content", lambda s: s.alter(5, 5.1, lambda e: [e._replace(flag=1)])),
        ("phantom", lambda s: s.tell(5, MESSAGE, 7)),
        ("age-young", lambda s: s.alter(5, 5.1, lambda e: [e._replace(y=e.y + 20_000)])),
        ("age-old", lambda s: s.alter(5, 5.1, lambda e: [e._replace(y=e.y - 60_000_000)])),
        ("early-loss healthy-lost", lambda s: s.alter(5, 5.1, lambda e: [e._replace(kind=LOSS, x=e.seq, flag=1)])),
        ("healthy-late behind-untold old-unwarned", lambda s: s.delay(5, 5.4)),
        ("stall", lambda s: s.delay(5, 15.7)),
        ("lag-small", lambda s: (s.delay(5, 5.2), s.tell(5.1, FRESH, flag=1))),
        ("unasked", lambda s: s.tell(5, UNSUB, x=ns(5))),
        ("epoch", lambda s: s.tell(5, NEW_EPOCH, 1)),
        ("epoch", lambda s: s.tell(5, CLOSED, 1)),
        ("epoch", lambda s: s.leave_open(5)),
        ("end-untold", lambda s: s.events.pop()),
        ("false-conflict", lambda s: s.tell(5, CONFLICT, 1)),
        ("behind-false current-untold", lambda s: s.tell(5, BEHIND)),
        ("behind-false", lambda s: (s.tell(5, BEHIND, topic=STAR), s.tell(5.1, CURRENT, topic=STAR))),
        ("out-of-turn", lambda s: s.tell(5, CURRENT)),
        ("silent-false back-late", lambda s: s.tell(5, SILENT, 1)),
        ("deaf-false", lambda s: s.tell(5, DEAF)),
        ("silent-untold deaf-untold behind-unknowable", lambda s: s.fault("d0", "cut", 5, 6)),
        ("unicast-untold", lambda s: s.fault("d0", "nomc", 5, 7)),
        ("multicast-untold", lambda s: s.tell(5, UNICAST, 1)),
        ("blackout-false", lambda s: s.tell(9, BLACKOUT, y=5 * 10**9)),
        ("path-false", lambda s: s.tell(5, PATH_DOWN, 1)),
        ("poll-late", lambda s: s.tell(5, OVERDUE, x=ns(4.8))),
    ],
)
def test_a_spoilt_record_breaks_its_rule(s: Story, rules: str, spoil: Callable[[Story], object]) -> None:
    s.life(0.5, 30)
    assert not s.broken()
    spoil(s)
    assert s.broken() >= set(rules.split())


def test_a_message_may_not_be_skipped_just_before_its_topic_is_dropped(s: Story) -> None:
    s.life(0.5, 30)
    s.tell(5.15, UNSUB, x=ns(5.15))
    s.skip(5.15, 30)
    assert not s.broken()
    s.skip(5, 5.1)
    assert s.broken() == {"gap"}


def test_a_desk_that_is_killed_was_owed_the_tail_of_a_closed_epoch(s: Story) -> None:
    s.life(0.5, 5)
    s.killed = 9
    assert not s.broken()
    s.skip(4.85, 5)
    assert s.broken() == {"tail"}


def test_a_desk_that_is_killed_was_owed_what_had_become_late(s: Story) -> None:
    s.life(0.5, 30)
    s.killed, s.c["prompt"] = 19, True
    s.skip(18.8, 19)
    assert not s.broken()
    s.skip(17.8, 19)
    assert s.broken() >= {"healthy-late", "unrepaired"}


@pytest.mark.parametrize(("rewind", "notices", "is_wrong"), [(3, 1, False), (3, 2, True), (0.5, 1, True), (0, 1, True)])
def test_only_a_rewind_to_a_crash_repeats_its_notice(s: Story, rewind: float, notices: int, is_wrong: bool) -> None:
    s.life(0.5, 5, "crash")
    s.life(6, 30)
    s.leave_open(6.005)
    s.leave_open(6.005, 0, 45)
    s.tell(7, SUB, topic=0, seq=1, x=ns(7), y=round(rewind * 1e9))
    for _ in range(notices):
        s.leave_open(7.01, 0, 45)
    assert bool(s.broken() & {"epoch", "order"}) == is_wrong


@pytest.mark.parametrize(
    ("open_from", "rewind", "is_wrong"),
    [(45, 3, False), (44, 3, True), (45, 0, True), (0, 3, True)],
)
def test_an_open_notice_overtakes_only_what_came_before_it(
    s: Story, open_from: int, rewind: float, is_wrong: bool
) -> None:
    s.events = [Event(4.95, SUB, topic=ALL, x=ns(4.95))]
    s.life(0.5, 5, "crash")
    s.skip(0, 5)
    s.life(6, 30)
    s.leave_open(6.005)
    if open_from:
        s.leave_open(6.005, 0, open_from)
    s.tell(7, SUB, topic=0, seq=1, x=ns(7), y=round(rewind * 1e9))
    s.tell(7.01, LOSS, 1, 0, 1, 44, flag=OVERTAKEN)
    assert ("order" in s.broken()) == is_wrong


@pytest.mark.parametrize(
    ("expired_at", "is_wrong"),
    [([12, 16, 20, 24], False), ([20, 24], True), ([12], True), ([12, 24], True), ([], True)],
)
def test_a_backlog_is_given_up_only_after_a_whole_window_of_losses(
    s: Story, expired_at: list[float], is_wrong: bool
) -> None:
    s.life(0.5, 30)
    s.skip(0, 24.95)
    for seq, t in enumerate(expired_at, 1):
        s.tell(t, LOSS, 1, 0, seq, seq, flag=EXPIRED)
    s.tell(24.95, LOSS, 1, 0, len(expired_at) + 1, 244, flag=OVERLOADED)
    assert ("early-loss" in s.broken()) == is_wrong


def test_a_desk_that_is_killed_a_window_after_a_crash_was_owed_its_notices(s: Story) -> None:
    s.life(0.5, 5, "crash")
    s.skip(4.85, 5)
    s.killed = 15
    assert not s.broken() & {"unfinished", "end-untold"}
    s.killed = 17
    assert s.broken() >= {"unfinished", "end-untold"}


@pytest.mark.parametrize(("cut", "is_wrong"), [((4, 15.5), False), ((20, 21), True), ((4, 8), True)])
def test_a_close_that_could_be_heard_gets_no_open_notice(s: Story, cut: tuple, is_wrong: bool) -> None:
    s.life(0.5, 5)
    s.events.pop()
    s.fault("d0", "cut", *cut)
    s.leave_open(15)
    assert ("open-after-close" in s.broken()) == is_wrong


@pytest.mark.parametrize(
    ("is_prompt", "faults", "is_wrong"),
    [
        (False, [("cut", 4.9, 16)], False),
        (False, [("cut", 5.2, 13.6)], True),
        (False, [("stop", 4, 15)], True),
        (True, [("stop", 4, 10), ("cut", 10, 16)], False),
        (True, [("lossy", 4, 10), ("cut", 10, 16)], True),
        (True, [("slow", 4, 10), ("cut", 10, 16)], True),
    ],
)
def test_a_living_epoch_is_left_open_only_after_a_window_unheard(
    s: Story, is_prompt: bool, faults: list[tuple], is_wrong: bool
) -> None:
    s.life(0.5, 30)
    s.c["prompt"] = is_prompt
    for fault in faults:
        s.fault("d0", *fault)
    s.leave_open(15)
    assert ("epoch" in s.broken()) == is_wrong


def test_a_desk_that_wants_only_known_names_gets_no_notice_for_unknown_ones(s: Story) -> None:
    s.life(0.5, 5, "crash")
    s.leave_open(15)
    assert "unasked" not in s.broken()
    s.events[0] = s.events[0]._replace(topic=0)
    assert "unasked" in s.broken()


def test_the_notice_for_unknown_names_comes_again_only_for_a_new_subscription(s: Story) -> None:
    s.life(0.5, 5, "crash")
    s.leave_open(15)
    s.tell(16, SUB, topic=9, seq=1, x=ns(16))
    s.leave_open(16.1)
    assert "order" not in s.broken()
    s.leave_open(17)
    assert "order" in s.broken()


@pytest.mark.parametrize(("since", "notices", "is_wrong"), [(14.999, 2, False), (14.999, 3, True), (14.9, 2, True)])
def test_a_notice_for_unknown_names_that_waited_at_a_subscription_may_come_again(
    s: Story, since: float, notices: int, is_wrong: bool
) -> None:
    s.life(0.5, 5, "crash")
    s.tell(since, SUB, topic=9, seq=1, x=ns(since))
    for _ in range(notices):
        s.leave_open(15)
    assert ("order" in s.broken()) == is_wrong


@pytest.mark.parametrize(("current_at", "is_wrong"), [(15.01, False), (14, True)])
def test_the_first_notice_for_unknown_names_ends_their_lag(s: Story, current_at: float, is_wrong: bool) -> None:
    s.life(0.5, 5, "crash")
    s.skip(0, 5)
    s.tell(0.6, BEHIND, topic=STAR)
    s.tell(current_at, CURRENT, topic=STAR)
    s.leave_open(15)
    s.tell(16, SUB, topic=9, seq=1, x=ns(16))
    s.leave_open(16.1)
    assert ("behind-untold" in s.broken()) == is_wrong


@pytest.mark.parametrize(("t", "is_wrong"), [(5, True), (21, False)])
def test_a_twin_excuses_nothing_before_its_birth(s: Story, t: float, is_wrong: bool) -> None:
    s.life(0.5, 30)
    s.life(20, 30)
    s.leave_open(t)
    assert ("epoch" in s.broken()) == is_wrong


def test_a_twin_that_was_taken_for_dead_owes_everything_once_it_is_back(s: Story) -> None:
    s.life(0.5, 30)
    s.life(20, 30)
    s.leave_open(20.55, topic=0, seq=201)
    assert s.broken() == {"conflict-untold"}
    s.alter(25, 25.1, lambda e: [e] * (e.epoch == 2))
    s.alter(27, 27.4, lambda e: [e._replace(t=27.4) if e.epoch == 1 else e])
    assert s.broken() >= {"gap", "healthy-late", "behind-untold"}


@pytest.mark.parametrize(
    ("is_slow", "has_paused", "told", "is_wrong"),
    [
        (True, True, [(8, 8)], False),
        (False, True, [(8, 8)], True),
        (True, False, [(8, 8)], True),
        (True, True, [(8, 8.5)], True),
        (True, True, [(8, 8), (8.5, 8.5)], True),
        (True, True, [(5.5, 6), (8, 8)], True),
    ],
)
def test_only_a_slow_application_hears_late_of_a_silence_and_only_once(
    s: Story, is_slow: bool, has_paused: bool, told: list[tuple], is_wrong: bool
) -> None:
    s.life(0.5, 30)
    if is_slow:
        s.fault("d0", "slow", 4, 9)
    if has_paused:
        s.fault("p0", "stop", 5, 6)
    s.delay(5, 8.6)
    for silent_at, back_at in told:
        s.tell(silent_at, SILENT, 1)
        s.tell(back_at, BACK, 1)
    assert ("silent-false" in s.broken()) == is_wrong


@pytest.mark.parametrize(("handed_over_until", "is_wrong"), [(5, False), (7.5, True)])
def test_a_late_silent_comes_before_later_messages(s: Story, handed_over_until: float, is_wrong: bool) -> None:
    s.life(0.5, 30)
    s.fault("d0", "slow", 4, 9)
    s.fault("p0", "stop", 5, 6)
    s.delay(handed_over_until, 8.6)
    s.tell(8, SILENT, 1)
    s.tell(8, BACK, 1)
    assert ("silent-false" in s.broken()) == is_wrong


@pytest.mark.parametrize(
    ("topic", "since", "is_wrong"),
    [(0, 5, False), (STAR, 5, True), (STAR, 0.5, False)],
)
def test_behind_on_the_wildcard_excuses_no_topic_that_the_desk_has_had(
    s: Story, topic: int, since: float, is_wrong: bool
) -> None:
    s.life(0.5, 30)
    s.fault("d0", "cut", since, 7)
    s.delay(since, 7)
    s.tell(since + 0.2, BEHIND, topic=topic)
    if since < 1:
        s.tell(6.999, BEHIND)
    s.tell(7.01, CURRENT, topic=topic)
    rules = {"old-unwarned", "behind-untold", "behind-unknowable"}
    assert s.broken() & rules == (rules if is_wrong else set())


@pytest.mark.parametrize("is_told_again", [True, False])
def test_an_overdue_notice_lapses_once_its_stream_is_within_the_window_again(s: Story, is_told_again: bool) -> None:
    s.life(0.5, 30)
    for start, seq, is_told in (2, 15, True), (15, 145, is_told_again):
        s.fault("d0", "cut", start, start + 5)
        s.delay(start, start + 12)
        if is_told:
            s.tell(start + 10.5, LOSS, 1, 0, seq, MASK, flag=LAGGING)
    assert ("stall" in s.broken()) != is_told_again


@pytest.mark.parametrize("has_its_own", [True, False])
def test_an_overdue_notice_for_the_wildcard_gives_way_to_the_streams_own(s: Story, has_its_own: bool) -> None:
    s.life(0.5, 30)
    s.fault("d0", "cut", 0.5, 9)
    s.alter(0, 18, lambda e: [e._replace(t=12 if e.seq == 1 else 18)])
    s.tell(11, LOSS, 1, STAR, 1, MASK, flag=LAGGING)
    if has_its_own:
        s.tell(12.5, LOSS, 1, 0, 2, MASK, flag=LAGGING)
    assert ("stall" in s.broken()) != has_its_own


@pytest.mark.parametrize(("t", "is_soon"), [(8.45, True), (9.5, False)])
@pytest.mark.parametrize(
    ("fault", "hides"),
    [(("nomc", 5, 40), True), (("flap", 5, 6), True), (("flap", 2, 3), False), (("cut", 5, 6), False)],
)
def test_a_pause_hides_publishers_only_from_a_desk_that_has_lost_its_groups(
    s: Story, fault: tuple, hides: bool, t: float, is_soon: bool
) -> None:
    s.life(0.5, 30)
    s.fault("d0", "stop", 4, 8)
    s.fault("d0", *fault)
    s.tell(t, SILENT, 1)
    assert ("silent-false" in s.broken()) != (hides and is_soon)


@pytest.mark.parametrize(("since", "has_star", "is_wrong"), [(5.5, True, False), (5.5, False, True), (4, True, True)])
def test_the_notice_for_unknown_names_serves_only_a_subscription_after_the_crash(
    s: Story, since: float, has_star: bool, is_wrong: bool
) -> None:
    s.events = [Event(since, SUB, topic=0, x=ns(since))]
    s.life(0.5, 5, "crash")
    s.skip(0, 5)
    s.events[-1] = s.events[-1]._replace(t=5.8)  # its announcement
    s.life(6, 30)
    if has_star:
        s.leave_open(6.005)
    assert ("no-open-notice" in s.broken()) == is_wrong


@pytest.mark.parametrize(("rewind", "is_wrong"), [(2.1, False), (1.9, False), (1.7, True), (0, True)])
def test_a_rewind_may_be_told_of_a_crash_that_it_all_but_reaches(s: Story, rewind: float, is_wrong: bool) -> None:
    s.life(-5, -1.9, "crash")
    s.events = [Event(0.1, SUB, topic=ALL, x=ns(0.1), y=round(rewind * 1e9))]
    s.leave_open(1)
    assert ("recording-believed" in s.broken()) == is_wrong


def test_a_twin_is_announced_once(s: Story) -> None:
    s.life(0.5, 30)
    s.life(20, 30)
    s.tell(25, NEW_EPOCH, 1)
    assert "epoch" in s.broken()


def test_an_epoch_that_resumes_is_not_announced_again(s: Story) -> None:
    s.life(0.5, 30)
    s.fault("d0", "cut", 4, 16)
    s.leave_open(15)
    assert "epoch" not in s.broken()
    s.tell(16.1, NEW_EPOCH, 1)
    assert "epoch" in s.broken()


def test_unknown_names_stay_behind_without_multicast_only_if_there_are_no_peers(s: Story) -> None:
    s.life(0.5, 30)
    s.fault("d0", "nomc", 0, 40)
    s.tell(5, BEHIND, topic=STAR)
    assert "current-untold" not in s.broken()
    s.has_peers = True
    assert "current-untold" in s.broken()


@pytest.mark.parametrize(("wait", "is_late"), [(0.7, False), (0.8, True)])
def test_a_desk_without_multicast_has_half_a_second_to_meet_a_new_life(s: Story, wait: float, is_late: bool) -> None:
    s.life(5, 30)
    s.c["prompt"] = True
    s.fault("d0", "nomc", 0, 40)
    s.delay(5, 5 + wait)
    assert ("healthy-late" in s.broken()) == is_late


def test_a_change_to_unicast_in_a_tunnel_excuses_no_delay(s: Story) -> None:
    s.life(0.5, 30)
    s.fault("d0", "tunnel", 0, 40)
    s.tell(5.3, UNICAST, 1)
    assert not s.broken()
    s.delay(5, 5.4)
    assert "healthy-late" in s.broken()


@pytest.mark.parametrize(("t", "is_late"), [(24, False), (26, True)])
def test_a_publishers_pause_excuses_delay_for_a_window_at_most(s: Story, t: float, is_late: bool) -> None:
    s.life(0.5, 30)
    s.fault("p0", "stop", 2, 15, allowance=14)
    s.delay(t, t + 0.4)
    assert ("healthy-late" in s.broken()) == is_late


def test_a_run_must_start_on_time_and_bring_the_notices_that_it_is_for(s: Story) -> None:
    s.life(1.5, 30)
    assert s.proves_enough(brings="closed")
    assert not s.proves_enough(due=0.4)
    assert not s.proves_enough(exercises="repairs_sent")
    assert not s.proves_enough(brings="closed expiry")
    s.tell(15, LOSS, 1, seq=1, x=1, flag=EXPIRED)
    assert s.proves_enough(brings="closed expiry")


def test_a_fault_that_is_aimed_at_a_catch_up_must_find_half_the_desks_in_arrears(s: Story) -> None:
    s.life(0.5, 30)
    sharing = Event(7.9, COUNTER, topic=COUNTERS.index("catch_up_shared"), x=9)
    s.lives.append(s.write("sharer", 2, [0.5, 0.5, 30, 0], [sharing]))
    assert not s.proves_enough(in_catch_up=[8])
    s.delay(5, 9)
    assert s.proves_enough(in_catch_up=[8])
    assert not s.proves_enough(in_catch_up=[8], desks=3)
