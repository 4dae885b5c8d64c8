"""Deals faults to a loaded bus, and judges its records.

    python3 lib/drive.py RELEASE_DIR INCLUDE_DIR SEED [OPTION=VALUE...]

Source 0 and the first three desks have no fault. The options are the fields of `Options`."""

import dataclasses
import random
import sys

sys.dont_write_bytecode = True
from bed import *


@dataclasses.dataclass
class Options:
    seconds: int = 45
    net: str = "plain"  # Any of key, lans and peers, with commas between.
    loss: float = 1.0  # At every host, in per cent.

    sources: int = 6
    feeds: int = 2  # How many of the sources have members.
    members: int = 2
    rate: int = 60000  # Messages a second from all sources, without trains.
    topics: int = 330  # Of each source.
    states: int = 10  # Topics of state, of each source.
    trains: int = 20  # Messages a second on each topic that is retired within seconds. With 0 there are none.
    spread: float = 0.0  # The plain publishers start within this many seconds.
    runs: int = 0  # With 1, each feed begins a second run.
    twin: int = 0  # With 1, two publishers have one name.

    desks: int = 0  # Small desks, beside the usual eleven.
    fickle: int = 0  # More desks that keep changing their subscriptions.
    watchers: int = 0  # More watchers, of one source each.
    churn: float = 3.0  # Changes of subscription a second.

    harms: str = "kill,kill,close,pause,cut,cut,deaf,mute,flap,hang,lossy"  # Of publishers.
    rest: float = 5.0  # The longest wait for a publisher's next fault. With 0 there are no faults.
    every: int = 1  # Only one plain publisher in so many has faults.
    overlap: int = 0  # With 1, the members of a feed may fail together.
    brief: int = 0  # So many sources, from 1 on, fail every second or so. The small desks want all their topics.
    crowd: int = 0  # With 1, desks fail together.
    refusals: int = 0  # With 1, desks have a `publishers_file` that refuses one member at a time. It excludes `overlap`.
    more: int = 0  # With 1, hosts move or are half cut off, members skip, watches are renewed and keys rotate.


draw = random.Random(int(sys.argv[3]))
the = Options(**{k: type(getattr(Options, k))(v) for k, v in (it.split("=") for it in sys.argv[4:])})
LENGTHS = [(-0.1, 0.7), (-0.1, 0.7), (1, 8), (1, 8), (10, 13)]


def deal(
    bed: Bed,
    clients: list[Client],
    harms: str,
    rest: float,
    gap: float = 0,
    longest: float = 13,
    together: bool = False,
    t: float = 2,
    until: float = the.seconds,
) -> None:
    """Gives these clients one fault after another."""
    # A listed host with no publisher would keep a desk with `peers` waiting, so nobody moves beside one.
    moves = the.more and "peers" not in the.net and not harms.startswith("lan")
    homes = {it: [it.host, bed.host(publishes=True)] for it in clients if moves and isinstance(it, Publisher)}
    while rest:
        t += gap + draw.uniform(0.05, rest)
        seconds = max(0.01, draw.uniform(*draw.choice([it for it in LENGTHS if it[1] <= longest])))
        client, kind = draw.choice(clients), draw.choice(harms.split())
        if t > until - 4:
            return
        if t + seconds >= until - 2:
            continue
        restart = {}
        if kind in ("kill", "close") and isinstance(client, Desk):
            restart = dict(rewind=draw.choice([0, 3]))
        elif kind in ("kill", "close"):
            restart = dict(back=draw.choice([0, 0, 300] + [3000] * the.more))
            if client in homes:
                restart["host"] = draw.choice(homes[client])
        for it in [it for it in clients if draw.random() < 0.8] if together else [client]:
            bed.fault(it, kind, t, seconds / 10 if kind == "skip" else seconds, **restart)
        t += seconds


def pattern() -> tuple[int, int]:
    """Popular topics are wanted most."""
    source = draw.choice([*range(the.sources + the.twin), ANY_SOURCE])
    return source, min(the.topics - 1, int(the.topics ** draw.random()) - 1)


def churn(bed: Bed, desk: Desk) -> None:
    """Topics are dropped, taken up again, and added."""
    dropped = []

    def change(roll: float, choice: float, new: tuple[int, int], rewind: float) -> None:
        if not desk.process:
            return
        if roll < 0.5 and desk.held:
            slot = sorted(desk.held)[-1 if roll < 0.15 else int(choice * len(desk.held))]
            dropped.append(desk.held[slot])
            desk.unsubscribe(slot)
        elif roll < 0.8 and dropped:
            desk.subscribe(dropped.pop(), rewind)
        else:
            desk.subscribe((new[0] % the.sources, ANY_NUMBER) if roll > 0.99 else new, rewind)

    for n in range(int((the.seconds - 3) * the.churn)):
        t = 2 + (n + draw.random()) / the.churn
        bed.at(t, lambda a=(draw.random(), draw.random(), pattern(), draw.choice([0, 0, 0, 0.5, 3])): change(*a))


def add_feed(bed: Bed, source: int, load: dict, harms: str) -> None:
    skips = the.more and source == the.sources - 1
    load = load | dict(sparse=draw.randrange(2))
    if skips:  # A member with state may miss nothing.
        load, harms = load | dict(states=0), harms + " skip skip"
    harms += " refuse refuse refuse-m.{}.> refuse-s.{}.> refuse-*.{}.0" * the.refusals
    runs = [(0.3, the.seconds, {})]
    if the.runs:
        change = round(draw.uniform(12, the.seconds - 12), 3)
        edge = round((change + ORIGIN) * 1000)
        runs = [
            (0.3, change + 1.9, dict(ends=edge, finishes=draw.choice([0, 1, 1]))),
            (change + 0.3, the.seconds, dict(run=2, begins=edge, first=1, back=3000)),
        ]
    hosts = [bed.host(publishes=True) for _ in range(the.members)]
    for start, until, run in runs:
        members = []
        for member, host in enumerate(hosts, 1):
            at, lag = start + draw.uniform(0, 0.3), draw.choice([0, 0, 5, 40] + [150] * the.more)
            name = f"p{source}{' abc'[member]}{run.get('run', '')}"
            members.append(bed.publisher(source, member, at, name, host, lag=lag, **load | run))
        for group in [[it] for it in members] if the.overlap else [members]:
            deal(bed, group, harms, the.rest, gap=0 if the.overlap else 2, t=start + 1.7, until=until)


def add_publishers(bed: Bed) -> None:
    load = dict(rate=the.rate // the.sources, topics=the.topics, states=the.states, surge=1)
    load |= dict(trains=int(the.trains > 0), train_rate=the.trains)
    harms = the.harms.replace(",", " ") + " down halfdeaf halfmute" * the.more
    for source in range(the.sources - the.feeds):
        start = 0.3 + draw.random() * the.spread
        publisher = bed.publisher(source, at=start, **load)
        if 1 <= source <= the.brief:
            deal(bed, [publisher], "kill kill kill close close pause cut deaf mute", 2, longest=0.7, t=start + 1.7)
        else:
            deal(bed, [publisher], harms, the.rest * (source > 0 and source % the.every == 0), t=start + 1.7)
    for source in range(the.sources - the.feeds, the.sources):
        add_feed(bed, source, load, harms)
    if the.twin:
        load |= dict(states=0, trains=0, rate=the.rate // 12)
        deal(bed, [bed.publisher(the.sources, **load)], "cut mute", 8)
        bed.publisher(the.sources, at=draw.uniform(5, the.seconds - 15), name="twin", **load)


def add_desks(bed: Bed) -> None:
    some = lambda: sorted({pattern() for _ in range(150)})
    few = lambda: sorted({(draw.randrange(the.sources), pattern()[1]) for _ in range(30)})
    wild = lambda: [(it, ANY_NUMBER) for it in draw.sample(range(the.sources), 2)]
    peers, with_state = "peers" in the.net, range(the.sources - bool(the.more and the.feeds))
    bed.desk()
    bed.desk("watch", with_state)
    churn(bed, bed.desk(wants=few(), peers=peers))
    faulty = [
        bed.desk(wants=wild(), peers=peers),
        bed.desk(wants=wild()),
        bed.desk(wants=few()),
        bed.desk(wants=few() + wild()[:1]),
        bed.desk(wants=wild(), max_age=draw.choice([0, 0, 500])),
        bed.desk("watch", [], peers=peers),
        bed.desk("map", with_state),
    ]
    bed.desk(wants=some(), host=faulty[1].host)
    fickle = [bed.desk(wants=few(), max_age=draw.choice([0, 0, 0, 1000])) for _ in range(the.fickle)]
    faulty += fickle + [bed.desk("watch", [with_state[-1 - n % len(with_state)]]) for n in range(the.watchers)]
    for n in range(0, the.desks, 4):  # Four share a host, and every third such host has faults.
        host = bed.host()
        brief = [(it + 1, ANY_NUMBER) for it in range(the.brief)]
        small = [bed.desk(wants=few()[::4] + brief, host=host) for _ in range(min(4, the.desks - n))]
        faulty += small[:1] * (n % 12 == 0)
    for group in [faulty] if the.crowd else [[it] for it in faulty]:
        harms = "kill pause pause cut cut deaf mute flap hang slow lossy" + " down halfdeaf halfmute" * the.more
        harms += " nomc" * all("peers" not in it.settings for it in group)
        deal(bed, group, harms, the.rest * (0.7 if the.crowd else 1.5), together=bool(the.crowd))
    for desk in faulty[2:4] + fickle:
        churn(bed, desk)
    for desk in [it for it in faulty if it.kind != "sub"] * the.more:
        for _ in range(12):
            bed.at(draw.uniform(2, the.seconds - 2), desk.watch)


def scene() -> list[str]:
    bed = Bed(lans=1 + ("lans" in the.net), key="key" in the.net, loss=the.loss)
    if the.refusals:
        need(not the.overlap, "two rules for one pattern would let both members in")
        bed.write_list()
    add_publishers(bed)
    add_desks(bed)
    for t, step in [(5, "add"), (21, "promote"), (37, "retire")] * (the.more and "key" in the.net):
        bed.at(t, lambda step=step: bed.keygen("--rotate", step))
    if bed.lans > 1:
        lan = f"lan{draw.randrange(2)}"
        for client in {it.host: it for it in bed.clients.values()}.values():
            deal(bed, [client], lan, the.rest * 3)
    rules = bed.run(the.seconds)
    count = lambda name: sum(rules.get(it, [0])[0] for it in (name, name + "/feed"))
    print(f"{count('publish-waited-or-failed')} published, {count('order')} delivered, {count('change-order')} changes")
    return bed.breaches()


main(scene, limit=the.seconds + 200)
