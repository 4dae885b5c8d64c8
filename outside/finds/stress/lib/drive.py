"""Deals faults to a loaded cluster, and judges its records.

    python3 lib/drive.py RELEASE_DIR INCLUDE_DIR SEED [seconds=45] [rate=60000] [net=plain,key,lans,peers] [feeds=2] [overlap=0] [rest=5] [churn=3]

There are six sources of 340 Zipf topics each, the last `feeds` of them with two members, and eleven desks. Every host loses 1%.
Source 0 and the first three desks have no fault. Members of a feed fail together only with overlap=1. rest=0 deals no faults."""

import random
import sys

sys.dont_write_bytecode = True
from bed import *

draw, options = random.Random(int(sys.argv[3])), dict(it.split("=") for it in sys.argv[4:])
option = lambda name, default: type(default)(options.get(name, default))
SECONDS, RATE, NET, FEEDS, REST, CHURN = (
    option("seconds", 45),
    option("rate", 60000),
    option("net", "plain"),
    option("feeds", 2),
    option("rest", 5.0),
    option("churn", 3.0),
)
SOURCES, TOPICS, MORE = option("sources", 6), option("topics", 330), option("more", 0)


def deal(
    bed: Bed,
    clients: list[Client],
    harms: str,
    rest: float,
    gap: float = 0,
    longest: float = 13,
    together: bool = False,
) -> None:
    t = 2
    for it in clients:
        it.homes = (
            [it.host, bed.host(publishes=True)]
            if MORE and isinstance(it, Publisher) and harms != "lan0" and harms != "lan1"
            else []
        )
    while rest:
        t += gap + draw.uniform(0.05, rest)
        seconds = max(
            0.01,
            draw.uniform(
                *draw.choice(
                    [
                        it
                        for it in [(-0.1, 0.7), (-0.1, 0.7), (1, 8), (1, 8), (10, 13)]
                        if it[1] <= min(longest, option("longest", 13.0))
                    ]
                )
            ),
        )
        client, kind = draw.choice(clients), draw.choice(harms.split())
        if t > SECONDS - 4:
            return
        if t + seconds < SECONDS - 2:
            restart = (
                {}
                if kind not in ("kill", "close")
                else dict(rewind=draw.choice([0, 3]))
                if isinstance(client, Desk)
                else dict(back=draw.choice([0, 0, 300] + [3000] * MORE))
            )
            if MORE and restart and isinstance(client, Publisher):
                restart["host"] = draw.choice(client.homes)
            for it in [it for it in clients if draw.random() < 0.8] if together else [client]:
                bed.fault(it, kind, t, seconds / 10 if kind == "skip" else seconds, **restart)
            t += seconds


def pattern() -> tuple[int, int]:
    """Popular topics are wanted most."""
    return draw.choice([*range(SOURCES + option("twin", 0)), ANY_SOURCE]), min(
        TOPICS - 1, int(TOPICS ** draw.random()) - 1
    )


def churn(bed: Bed, desk: Desk) -> None:
    """Topics are dropped, taken up again, and added."""
    dropped = []

    def change(roll: float, choice: float, new: tuple[int, int], rewind: float) -> None:
        if desk.process and roll < 0.5 and desk.held:
            slot = sorted(desk.held)[-1 if roll < 0.15 else int(choice * len(desk.held))]
            dropped.append(desk.held[slot]), desk.unsubscribe(slot)
        elif desk.process:
            desk.subscribe(
                dropped.pop() if roll < 0.8 and dropped else (new[0] % SOURCES, ANY_NUMBER) if roll > 0.99 else new,
                rewind,
            )

    for n in range(int((SECONDS - 3) * CHURN)):
        bed.at(
            2 + (n + draw.random()) / CHURN,
            lambda a=(draw.random(), draw.random(), pattern(), draw.choice([0, 0, 0, 0.5, 3])): change(*a),
        )


def scene() -> list[str]:
    if option("large", 0):
        os.environ["LARGE"] = "1"
    bed = Bed(lans=1 + ("lans" in NET), key="key" in NET, loss=option("loss", 1.0))
    load = dict(
        rate=RATE // SOURCES,
        topics=TOPICS,
        states=option("states", 10),
        trains=option("trains", 1),
        surge=option("surge", 1),
    )
    harms = (
        option("harms", "kill,kill,close,pause,cut,cut,deaf,mute,flap,hang,lossy").replace(",", " ") + " down" * MORE
    )
    for source in range(SOURCES):
        if source < SOURCES - FEEDS:
            is_brief = source == 1 and option("brief", 0)  # It is killed or closed every second or so.
            deal(
                bed,
                [bed.publisher(source, **load)],
                "kill kill close" if is_brief else harms,
                2 if is_brief else REST * bool(source),
                longest=0.7 if is_brief else 13,
            )
            continue
        members = [
            bed.publisher(source, it, lag=draw.choice([0, 0, 5, 40] + [150] * MORE), **load)
            for it in range(1, 1 + option("members", 2))
        ]
        for group in [[it] for it in members] if option("overlap", 0) else [members]:
            deal(
                bed,
                group,
                harms + " skip skip" * (MORE and not load["states"] and not load["trains"]),
                REST,
                gap=0 if option("overlap", 0) else 2,
            )
    if option("twin", 0):
        deal(bed, [bed.publisher(SOURCES, **load | dict(states=0, trains=0, rate=RATE // 12))], "cut mute", 8)
        bed.publisher(
            SOURCES, at=draw.uniform(5, SECONDS - 15), name="twin", **load | dict(states=0, trains=0, rate=RATE // 12)
        )
    some = lambda: sorted({pattern() for _ in range(150)})
    few = lambda: sorted({(draw.randrange(SOURCES), pattern()[1]) for _ in range(30)})
    wild = lambda: [(it, ANY_NUMBER) for it in draw.sample(range(SOURCES), 2)]
    peers, everyone = "peers" in NET, range(SOURCES)
    bed.desk(), bed.desk("watch", everyone)
    churn(bed, bed.desk(wants=few(), peers=peers))
    faulty = [
        bed.desk(wants=wild(), peers=peers),
        bed.desk(wants=wild()),
        bed.desk(wants=few()),
        bed.desk(wants=few() + wild()[:1]),
        bed.desk(wants=wild(), max_age=draw.choice([0, 0, 500])),
        bed.desk("watch", [], peers=peers),
        bed.desk("map", everyone),
    ]
    bed.desk(wants=some(), host=faulty[1].host)
    faulty += (
        fickle := [bed.desk(wants=few(), max_age=draw.choice([0, 0, 0, 1000])) for _ in range(option("fickle", 0))]
    )
    for group in [faulty] if option("crowd", 0) else [[it] for it in faulty]:
        harms = (
            "kill pause pause cut cut deaf mute flap hang slow lossy"
            + " down" * MORE
            + " nomc" * all("peers" not in it.settings for it in group)
        )
        deal(bed, group, harms, REST * (0.7 if option("crowd", 0) else 1.5), together=option("crowd", 0))
    for desk in faulty[2:4] + fickle:
        churn(bed, desk)
    for desk in [it for it in faulty if it.kind != "sub"] * MORE:
        for _ in range(12):
            bed.at(draw.uniform(2, SECONDS - 2), desk.watch)
    for t, step in [(5, "add"), (21, "promote"), (37, "retire")] * (MORE and "key" in NET):
        bed.at(t, lambda step=step: bed.keygen("--rotate", step))
    if bed.lans > 1:
        lan = f"lan{draw.randrange(2)}"
        for client in {it.host: it for it in bed.clients.values()}.values():
            deal(bed, [client], lan, REST * 3)
    rules = bed.run(SECONDS)
    count = lambda *names: sum(rules.get(it, [0])[0] for it in names)
    print(
        f"{count('publish-waited-or-failed')} published, {count('order', 'order/feed')} delivered, {count('change-order', 'change-order/feed')} changes"
    )
    return bed.breaches()


main(scene, limit=SECONDS + 200)
