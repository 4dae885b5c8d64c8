"""Shows that each rule fires, by spoiling good records."""

import copy
import struct

from judge import *
from members import DISAGREEMENT, MEMBER_BACK, MEMBER_DIFFERS, MEMBER_LOST, NO_MEMBER, SPARE_BACK, SPARE_LOST

UNSUBSCRIBED, LAGGING = 13, 14


def doctor(world, d, scratch):
    """Spoils a good record, that of desk 0 in a selftest, in one way at a time. Returns the number tried, and the ways that went unnoticed."""
    good = d.records()
    T, EPOCH, X, _Y, SEQ, TOPIC, KIND, FLAG = range(8)

    def edit(r, **k):
        return tuple(k.get(name, v) for name, v in zip("t epoch x y seq topic kind flag".split(), r))

    def where(kind, after=0):
        return [i for i, r in enumerate(good) if r[KIND] == kind and d.sec(r[T]) > after]

    def put(i, *rs):
        return good[:i] + list(rs) + good[i + 1 :]

    def without(*kinds):
        return [r for r in good if r[KIND] not in kinds]

    def notice(i, kind, epoch=0, topic=0):
        return put(i, good[i], (good[i][T], epoch, 0, 0, 0, topic, kind, 0))

    def counter(r, name, value):
        return r[T], 0, value, 0, 0, COUNTERS.index(name), COUNTER, 0

    def forged(node, records):
        head = open(node.path, "rb").read(HEAD.size - 8)
        open(scratch, "wb").write(head + struct.pack("Q", len(records)) + b"".join(REC.pack(*e) for e in records))
        return changed(Node(scratch, node.t0), every=0)

    def star(r):
        return edit(r, kind=LOSS, topic=0xFFFF, x=2**64 - 1, flag=2)

    def changed(it, **k):
        it = copy.copy(it)
        vars(it).update(k)
        return it

    def ghost(life):  # one that died before the desk began
        open(scratch + ".life", "wb").write(HEAD.pack(life.id, 0, 7, *[world.t0 - 10**9] * 3, 0, 0))
        return scratch + ".life"

    def delay(i, ns):
        return sorted(
            (
                edit(e, t=max(e[T], good[i][T] + ns))
                if n >= i and e[KIND] == MESSAGE and e[TOPIC] == good[i][TOPIC]
                else e
                for n, e in enumerate(good)
            ),
            key=lambda e: e[T],
        )

    if world.c["members"]:
        i = where(PUT if world.c["keys"] else MESSAGE, 3.5)[0]
        r, hung = good[i], world.t0 + 9_200_000_000
        cases = [
            ("spare-untold", without(SPARE_LOST, MEMBER_LOST)),
            ("spare-false", without(SPARE_BACK, MEMBER_BACK)),
            ("behind-untold", [*without(BEHIND, STALE), (hung, 0, hung, 0, 0, 0, POLL, 0)]),
            ("behind-false", notice(i, STALE if world.c["keys"] else BEHIND)),
            ("healthy-late", put(i, edit(r, t=r[T] + 300_000_000))),
            ("disagreement-false", notice(i, MEMBER_DIFFERS if world.c["keys"] else DISAGREEMENT)),
        ]
        if world.c["keys"]:
            cases += [
                ("state-wrong", put(i)),
                ("state-order", put(i, r, edit(r, kind=IN_STEP, seq=r[SEQ] - 1))),
                ("state-late", good[:i]),
            ]
        else:
            cases += [
                ("gap", put(i)),
                ("order", put(i, r, r)),
                ("content", put(i, edit(r, flag=1))),
                ("needless-loss", put(i, edit(r, kind=LOSS, x=r[SEQ], flag=NO_MEMBER))),
                ("phantom", put(i, edit(r, kind=LOSS, seq=10**6, x=10**6, flag=1))),
                ("epoch", put(i, r, star(r))),
                ("tail", good[:i]),
                ("disagreement-untold", without(DISAGREEMENT)),
            ]
    elif world.c["keys"]:
        i = next(i for i in where(PUT, 2) if good[i][SEQ])
        r = good[i]
        first, calm = where(PUT)[0], where(PUT, 8)[0]  # lateness counts only once a map has been in step for a while
        sync = good[where(SYNCED)[0]]
        cases = [
            ("state-order", put(i)),
            ("state-order", put(i, r, r)),
            ("state-wrong", put(i, edit(r, x=r[X] + 1))),
            ("content", put(i, edit(r, flag=1))),
            ("state-wrong", put(first)),
            ("state-wrong", put(first, good[first], edit(good[first], y=999))),
            ("stale-untold", without(STALE)),
            ("synced-false", put(first, good[first], sync)),
            ("state-late", [e for e in good if e[TOPIC] != r[TOPIC] or e[KIND] == POLL]),
            ("state-late", without(SYNCED)),
            ("state-removed", put(i, r, edit(r, kind=REMOVED))),
            (
                "live-after-end",
                [e for e in good if e[KIND] not in (STALE, OUT_OF_DATE) or d.sec(e[T]) < world.c["end"]],
            ),
            ("synced-false", [e for e in good if e[TOPIC] != r[TOPIC] or e[KIND] in (POLL, SYNCED)]),
            ("lookup-wrong", put(i, r, (r[T], 0, r[T], 7, 1, r[TOPIC], LOOKUP, 0))),
            (
                "fresh-untold",
                [
                    e
                    for e in notice(where(PUT, 1.2)[0], STALE, topic=r[TOPIC])
                    if e[KIND] not in (IS_FRESH, STALE) or e[KIND] == STALE and not e[EPOCH]
                ],
            ),
            ("healthy-late", put(calm, edit(good[calm], t=good[calm][T] + 300_000_000))),
            ("synced-twins", good, changed(world.lives[0], epoch=7, life=0)),
        ]
    elif (
        world.c["selftest"] == "clean"
    ):  # nothing is lost at random, p1 has a twin from 5 s, and the desk is cut off at 7 s
        i = next(i for i in where(MESSAGE, 3) if good[i][TOPIC] == 0)
        r, sub = good[i], next(i for i in where(SUB) if good[i][TOPIC] == 255)
        early = next(e for e in good if e[KIND] == MESSAGE and e[TOPIC] == 0 and e[X] > r[X] - 200_000_000)
        later = r[T] + 1_500_000_000
        cases = [
            ("behind-false", notice(i, BEHIND)),
            ("conflict-untold", without(CONFLICT)),
            ("ends-late", put(i, edit(good[sub], kind=UNSUB, t=r[T] - 1, x=r[T] - 1), r)),
            ("unasked", put(i, edit(r, kind=LOSS, x=2**64 - 1, flag=UNSUBSCRIBED), r)),
            ("early-loss", put(i, edit(r, kind=LOSS, x=2**64 - 1, flag=LAGGING), r)),
            (
                "drop-false",
                [
                    *good[:i],
                    edit(good[sub], kind=UNSUB, t=r[T] - 1, x=r[T] - 1),
                    edit(r, kind=LOSS, x=2**64 - 1, flag=UNSUBSCRIBED),
                ],
            ),
            (
                "starts-early",
                [e for e in good[:i] if e[KIND] not in (SUB, MESSAGE)]
                + [edit(good[sub], t=r[T] - 1, x=r[T] - 1), edit(early, t=r[T])],
            ),
            ("unrepaired", good[:i] + [edit(r, t=later + 9_000_000_000, kind=LOSS, x=r[SEQ], flag=1)]),
            ("behind-unknowable", without(BEHIND)),
            ("old-unwarned", delay(i, 600_000_000)),
            ("unasked", notice(i, BEHIND, topic=5 << 8)),
            ("lag-small", [edit(e, flag=1) if e[KIND] == FRESH else e for e in good]),
            ("lag-small", [edit(e, flag=0) if e[KIND] == FRESH else e for e in good]),
            ("epoch", notice(sub, SILENT, r[EPOCH])),
            ("epoch", notice(len(good) - 1, BACK, r[EPOCH])),
            ("phantom", put(i, edit(r, kind=LOSS, x=r[SEQ] + 100, flag=1))),
            ("deaf-false", [edit(e, flag=OTHER_KEY) if e[KIND] == DEAF else e for e in good]),
            *(("out-of-turn", notice(i, kind, r[EPOCH] * (kind == BACK))) for kind in (CURRENT, BACK, HEARING)),
            *(("out-of-turn", put(k := where(kind, 6)[0], good[k], good[k])) for kind in (BEHIND, SILENT, DEAF)),
        ]
    elif world.c["selftest"] == "lans":
        down, i = where(PATH_DOWN)[0], where(MESSAGE, 3.5)[0]
        cases = [
            ("path-untold", without(PATH_DOWN)),
            ("path-untold", sorted(put(down, edit(good[down], t=good[down][T] + 800_000_000)), key=lambda e: e[T])),
            ("path-false", without(PATH_UP)),
            ("path-false", put(down, edit(good[down], flag=good[down][FLAG] ^ 16))),
            ("path-cause", [edit(e, flag=e[FLAG] & 16 | INBOUND) if e[KIND] == PATH_DOWN else e for e in good]),
            ("path-repaired", put(i, good[i], counter(good[i], "naks_sent", 10**6))),
            ("gap", put(i)),
            ("order", put(i, good[i], good[i])),
            ("healthy-late", delay(i, 600_000_000)),
        ]
    elif (
        world.c["selftest"] == "ends"
    ):  # p0 crashes, p1 is unheard for over a window and resumes, and p2 opens and closes, all in the desk's cut
        dead, resumed, closed = (l.epoch for l in world.lives)
        i = next(i for i in where(MESSAGE, 13) if good[i][EPOCH] == resumed)
        r = good[i]

        def skipping(until):
            return [
                e
                for e in good
                if not (
                    e[TOPIC] == r[TOPIC]
                    and e[KIND] <= LOSS
                    and 13 < d.sec(e[T]) < until
                    and (e[KIND] == MESSAGE or not e[X] >> 63)
                )
            ]

        cases = [
            ("end-untold", [e for e in good if e[EPOCH] != dead or e[KIND] != LOSS]),
            ("note:tail-only-silent", [e for e in good if e[EPOCH] != dead or e[KIND] != LOSS]),
            ("order", put(i, r, r)),
            ("gap", skipping(15.5)),
            ("needless-loss", skipping(NEVER)),
            ("note:life-unseen", [e for e in good if e[EPOCH] != closed]),
            ("named-only", [e for e in good if e[EPOCH] != closed] + [edit(star(r), epoch=closed)]),
            ("back-late", [e for e in good if e[KIND] not in (BACK, NEW_EPOCH) or d.sec(e[T]) < 13]),
            ("behind-untold", without(BEHIND)),
        ]
    else:
        M = where(MESSAGE)
        i = next(i for i in where(MESSAGE, 2.5) if good[i][TOPIC] >> 8 == 1)
        r = good[i]
        j = next(j for j in M if j > i and good[j][TOPIC] == r[TOPIC])
        new = where(NEW_EPOCH)[-1]
        old = max(x for x in M if x < new and good[x][TOPIC] >> 8 == 0)
        second = next(x for x in M if good[x][EPOCH] == good[new][EPOCH])
        sub = next(x for x in where(SUB) if good[x][TOPIC] == r[TOPIC])
        expire = lambda e: edit(e, kind=LOSS, x=e[SEQ], flag=1)
        cases = [
            ("gap", put(i)),
            ("order", put(i, r, r)),
            ("order", good[:i] + [good[j]] + good[i + 1 : j] + [r] + good[j + 1 :]),
            ("content", put(i, edit(r, flag=1))),
            ("content", put(i, edit(r, x=r[X] + 1))),
            ("early-loss", put(i, expire(r))),
            ("needless-loss", put(M[-1], edit(good[M[-1]], kind=LOSS, x=good[M[-1]][SEQ], flag=2))),
            ("phantom", put(i, r, edit(r, epoch=7))),
            ("tail", put(M[-1])),
            ("no-open-notice", without(LOSS)),
            (
                "no-open-notice",
                [(good[0][T], 0, good[0][T], 0, 998, 63, SUB, 0)]
                + [e for e in good if e[KIND] != LOSS or e[TOPIC] != 0xFFFF],
            ),
            ("epoch", put(new)),
            ("epoch", good[:old] + good[old + 1 : second + 1] + [good[old]] + good[second + 1 :]),
            ("life-untold", [e for e in good if e[EPOCH] != r[EPOCH]]),
            ("tail-unnamed", [e for e in good if e[TOPIC] != r[TOPIC] or e[KIND] != MESSAGE]),
            ("age-young", put(i, edit(r, y=r[X] + 20_000_000))),
            ("age-old", put(i, edit(r, y=r[X] - 200_000_000))),
            ("unasked", put(sub)),
            ("slow-recovery", delay(i, 600_000_000)),
            ("behind-untold", delay(i, 600_000_000)),
            ("behind-untold", without(BEHIND)),
            ("current-untold", notice(i, BEHIND, topic=r[TOPIC])),
            ("lag-small", [edit(e, x=0) if e[KIND] == FRESH else e for e in good]),
            ("silent-untold", without(SILENT)),
            ("back-late", without(BACK)),
            ("silent-false", notice(i, SILENT, r[EPOCH])),
            ("deaf-untold", without(DEAF)),
            ("deaf-false", notice(i, DEAF)),
            ("false-conflict", notice(i, CONFLICT, r[EPOCH])),
            ("epoch", notice(i, CLOSED, r[EPOCH])),
            (
                "recording-believed",
                put(i, r, edit(star(r), epoch=7)),
                changed(world.lives[0], path=ghost(world.lives[0])),
            ),
            ("end-untold", without(CLOSED)),
            ("current-untold", notice(i, BEHIND, topic=0xFFFF)),
            ("behind-unadmitted", [e for e in good if e[EPOCH] != r[EPOCH] and e[KIND] != BEHIND]),
            ("epoch", put(i, r, star(r))),
            ("tail", put(M[-1], star(good[M[-1]]))),
            ("order", put(j, good[j], edit(r, kind=LOSS, x=r[SEQ], flag=5))),
            (
                "gap",
                good[:i] + good[i + 1 : j + 1] + [edit(r, t=good[j][T], kind=LOSS, x=r[SEQ], flag=5)] + good[j + 1 :],
            ),
        ]
        cases += [
            ("format-false", notice(i, OTHER_FORMAT)),
            ("blackout-false", good[:1] + [(good[0][T], 0, 0, 0, 0, 0, BLACKOUT, 0)] + good[1:]),
            ("blackout-false", put(i, r, (r[T], 0, 0, 60 * 10**9, 0, 0, BLACKOUT, 0))),
            ("poll-late", put(i, r, (r[T], 0, r[T] - 150_000_000, 0, 0, 0, OVERDUE, 0))),
        ]
        k = next(k for k in where(LOSS) if good[k][X] >> 63 and good[k][TOPIC] != 0xFFFF)
        tail = good[k]
        again = edit(tail, t=tail[T] + 3)
        drop = next(
            edit(e, kind=UNSUB, t=tail[T] + 1, x=tail[T] + 1)
            for e in good
            if e[KIND] == SUB and e[TOPIC] == tail[TOPIC]
        )
        anew = (tail[T] + 2, 0, tail[T] + 2, 0, 999, tail[TOPIC], SUB, 0)
        cases += [
            ("order", put(k, tail, *more))
            for more in (
                [again],
                [anew, again],
                [drop, anew, again, again],
                [drop, anew, edit(again, seq=tail[SEQ] + 1)],
                [drop, edit(anew, topic=r[TOPIC]), again],
            )
        ]
    missed, before = [], world.judge(d)["breaches"]
    for n, (rule, records, *more_lives) in enumerate(cases):
        spoiled = changed(world, lives=world.lives + more_lives)
        if spoiled.judge(forged(d, records))["breaches"].get(rule, [0])[0] <= before.get(rule, [0])[0]:
            missed.append(f"{n}:{rule}")
    last = next(l for l in world.lives if l.done != NEVER)
    for rule, stay in ("close-short", 0.5), ("publisher-waited", WINDOW + 1):
        b = Breaches()
        changed(world, lives=[changed(last, done=last.ending + stay)]).judge_closes(b, [])
        if rule not in b:
            missed.append(rule)
    memory = [
        ("unbounded", world.judge_window, counter(good[0], "window_bytes", 4 << 20)),
        ("refused-early", world.judge_window, edit(good[0], kind=REFUSED, y=100)),
        ("unbounded", world.judge_hold, counter(good[0], "held_bytes", 14 << 20)),
    ]
    for rule, judge, record in memory:
        judge(forged(last, [record]), 8 << 20, b := Breaches())
        if rule not in b:
            missed.append(rule)
    return len(cases) + 2 + len(memory), missed
