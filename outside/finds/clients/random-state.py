#!/usr/bin/env python3
"""Python and Java desks begin and end watches and dawdle at random, under the faults of random_faults.py. Each picture
that they call in step, fresh, live or complete is checked against the publishers' own."""

import bisect
import collections
import os
import random
import select
import time
from time import monotonic as now
from types import SimpleNamespace

from random_faults import DURATION, FAULTS, NEVER, SEED, Judge, matches, open_log, play, read_log
from rig import main, say

PATTERNS = ["s.>", "s.a.*", "s.b.*", "s.*.0", "s.*.5", "s.a.1", "s.b.6", "s.a.7", "s.b.3"]
CALM_S = 6
# The promised 275 ms, and an allowance for the time until a process reads its clock.
TOO_OLD_S = 0.33


def feed(name, life, folder):
    import lineside

    dice, log = random.Random(f"{SEED}{name}{life}"), open_log(f"{folder}/pub-{name}-{life}")
    publisher, number, topics = lineside.Publisher(name, **({"alive_within": 0.3} if name == "b" else {})), 0, set()
    log("open", now(), int(publisher.epoch), name)

    def change(topic):
        nonlocal number
        number, key = number + 1, f"k{dice.randrange(6)}"
        topics.add(topic)
        if value := None if dice.random() < 0.2 else f"{life}:{number}":
            seq = publisher.put(topic, key, value.encode() + b" " * dice.choice([0, 0, 0, 50, 3000]))
        else:
            seq = publisher.delete(topic, key)
        log("change", now(), topic, key, value, seq)

    def hang(stale_from):
        log("hang", stale_from)
        time.sleep(dice.uniform(0.5, 3))
        log("wake", now())

    for _ in range(dice.randrange(30)):
        change(f"s.{name}.{dice.randrange(8)}")
    time.sleep(dice.choice([0, 0, 0.5]))
    log("complete", now())
    publisher.mark_complete()
    while (order := select.select([0], [], [], 0.004)[0] and os.read(0, 1)) != b"c":
        if order == b"h":
            hang(now() + 0.3)
        if order == b"g":
            publisher.source_gone()
            hang(now() - 0.2)
        change(f"s.{name}.{min(7, int(dice.expovariate(0.9)))}")
        if dice.random() < 0.004:
            topics.remove(topic := dice.choice(sorted(topics)))
            log("retiring", now(), topic)
            publisher.retire(topic)
            log("retired", now(), topic)
    log("end", now())
    publisher.close()


def desk(name, kind, folder):
    import lineside

    dice, log = random.Random(f"{SEED}{name}"), open_log(f"{folder}/desk-{name}")
    watcher = lineside.LiveMap() if kind == "map" else lineside.Watcher()
    watches, end, due = {}, now() + DURATION + CALM_S, 0

    def watch(pattern, names):
        before, which = now(), watcher.watch(pattern, expect=names)
        watches[which] = pattern, names
        log("watch", before, which, pattern, names)

    def unwatch(which):
        watcher.unwatch(which)
        log("unwatch", now(), which)
        return watches.pop(which)

    def act(draw):
        if (draw < 0.45 and len(watches) < 3) or not watches:
            watch(dice.choice(PATTERNS), dice.choice([[], [], ["a"], ["b"], ["a", "b"]]))
        elif draw < 0.6 and dice.random() < 0.5:
            watch(*watches[former := dice.choice([*watches])])
            unwatch(former)
        elif draw < 0.6:
            watch(*unwatch(dice.choice([*watches])))
        elif draw < 0.85:
            unwatch(dice.choice([*watches]))
        else:
            watcher.forget(publisher := dice.choice("ab"))
            log("forget", now(), publisher)

    def look(which, pattern):
        before, first, entries, last = now(), watcher.status(which), watcher.entries(pattern), watcher.status(which)
        entries = [(it.publisher, it.topic, it.key, it.value.decode().strip(), it.is_live) for it in entries]
        log(
            "look",
            before,
            which,
            all(it.is_complete and it.is_fresh for it in (first, last)),
            first.publishers,
            entries,
        )

    while now() < end:
        is_calm = now() > end - CALM_S
        if now() > due and not is_calm:
            due = now() + dice.choice([0, 0.02, 0.1, 0.3, 1, 2])
            act(dice.random())
        before = now()
        updates = watcher.changes(0) if kind == "map" else watcher.poll(0, limit=dice.choice([None, None, 3, 50]))
        for it in updates:
            fields = [getattr(it, field, None) for field in ("watch", "publisher", "topic", "key", "seq", "cause")]
            value = getattr(it, "value", b"").decode().strip()
            log("update", now(), type(it).__name__, *fields, int(getattr(it, "epoch", 0)), value)
        if kind == "map" or not updates:
            log("drawn", before)
        for which, (pattern, _) in watches.items() if kind == "map" else ():
            look(which, pattern)
        time.sleep(dice.uniform(0.3, 2) if dice.random() < 0.004 and not is_calm else 0.015)
    say("done")


JAVA = r"""
import java.io.*;
import java.nio.charset.StandardCharsets;
import java.time.*;
import java.util.*;
import org.lineside.*;

public class Desk {
    static final String[] PATTERNS = {"s.>", "s.a.*", "s.b.*", "s.*.0", "s.*.5"};
    static final List<Long> ids = new ArrayList<>();
    static PrintWriter file;
    static Random dice;
    static Watcher watcher;
    static double end;

    static double now() { return System.nanoTime() / 1e9; }

    static void log(Object... fields) {
        file.println(Arrays.stream(fields).map(it -> it instanceof String ? "\"" + it + "\"" : "" + it).toList());
    }

    static void note(String kind, Update.Origin of, String key, long seq, String cause, String value) {
        Object epoch = new java.math.BigInteger("" + of.epoch(), 16);
        log("update", now(), kind, of.watch(), of.publisher(), of.topic(), key, seq < 0 ? null : seq, cause, epoch, value);
    }

    static void watch() {
        String pattern = PATTERNS[dice.nextInt(5)];
        double before = now();
        long id = watcher.watch(pattern);
        ids.add(id);
        log("watch", before, id, pattern, List.of());
    }

    static void take(Update update) {
        if (update instanceof Update.Put it) {
            String value = StandardCharsets.UTF_8.decode(it.value()).toString().trim();
            note("Put", it.origin(), it.key(), it.seq().orElse(-1), "", value);
        }
        if (update instanceof Update.OutOfDate it) {
            note("OutOfDate", it.origin(), "", -1, it.cause().toString().toLowerCase(), "");
        }
        if (update instanceof Update.Delete it) note("Delete", it.origin(), it.key(), it.seq().orElse(-1), "", "");
        if (update instanceof Update.InStep it) note("InStep", it.origin(), "", it.seq(), "", "");
        if (update instanceof Update.Removed it) note("Removed", it.origin(), "", -1, "", "");
        if (update instanceof Update.Stale it) note("Stale", it.origin(), "", -1, "", "");
        if (update instanceof Update.Fresh it) note("Fresh", it.origin(), "", -1, "", "");
        if (now() > end - 6) return;
        double draw = dice.nextDouble();
        if (draw < 0.001) {
            java.util.concurrent.locks.LockSupport.parkNanos(dice.nextInt(1_500_000_000));
        } else if (draw < 0.003) {
            throw new ArithmeticException();
        } else if (draw < 0.006) {
            watch();
            if (ids.size() > 2) {
                long id = ids.remove(dice.nextInt(2));
                watcher.unwatch(id);
                log("unwatch", now(), id);
            }
        }
    }

    public static void main(String[] arguments) throws Exception {
        file = new PrintWriter(arguments[0]);
        end = now() + Double.parseDouble(arguments[1]) + 5;
        dice = new Random(Long.parseLong(arguments[2]));
        watcher = Watcher.open();
        watch();
        for (double before = now(); before < end; before = now()) {
            try {
                if (watcher.poll(Duration.ZERO, Desk::take) == 0) {
                    log("drawn", before);
                    Thread.sleep(15);
                }
            } catch (ArithmeticException onPurpose) {
                // The next poll must have the rest.
            }
        }
        file.close();
        System.out.println("done");
    }
}
"""


class Truth:
    def __init__(self, folder):
        self.lives = {}
        # By publisher and value: its epoch, and when it was overwritten.
        self.values = {}
        # By epoch, topic and number. A reused name has two pictures at the number where it begins.
        self.pictures = collections.defaultdict(list)
        # By epoch and topic: each time at which the keys changed, and what they became.
        self.histories = collections.defaultdict(list)
        for path in folder.glob("pub-*"):
            self.read_life(path)

    def add_picture(self, place, keys, until):
        self.pictures[place].append(SimpleNamespace(keys=keys, until=until, is_last=False))
        return self.pictures[place][-1]

    def read_life(self, path):
        life, latest = SimpleNamespace(end=NEVER, complete=NEVER, hangs=[]), {}
        for kind, when, *fields in read_log(path):
            if kind == "open":
                epoch, life.name = fields
                life.opened, self.lives[epoch] = when, life
            elif kind == "change":
                topic, key, value, seq = fields
                former = latest.get(topic) or self.add_picture((epoch, topic, seq - 1), {}, when)
                former.until, keys = when, dict(former.keys)
                if key in keys:
                    self.values[life.name, keys.pop(key)] = epoch, when
                if value:
                    keys[key], self.values[life.name, value] = value, (epoch, NEVER)
                latest[topic] = self.add_picture((epoch, topic, seq), keys, NEVER)
                self.histories[epoch, topic].append((when, keys))
            elif kind == "retiring":
                latest[fields[0]].is_last = True
            elif kind == "retired":
                former = latest.pop(fields[0])
                former.until = when
                self.values |= {(life.name, value): (epoch, when) for value in former.keys.values()}
                self.histories[epoch, fields[0]].append((when, {}))
            elif kind == "hang":
                life.hangs.append([when, NEVER])
            elif kind == "wake":
                life.hangs[-1][1] = when
            else:
                setattr(life, kind, when)

    def why_old(self, epoch, until, when):
        life = self.lives[epoch]
        if when - until > TOO_OLD_S:
            return "overwritten"
        if when - life.end > TOO_OLD_S:
            return "dead"
        return "hung" if any(start + TOO_OLD_S < when < end - 0.1 for start, end in life.hangs) else None

    def covered(self, watch, start, end):
        """Each life and topic of a watch that had begun at the start, with the keys that it had until the end."""
        pattern, names = watch
        for (epoch, topic), history in self.histories.items():
            if matches(pattern, topic) and (not names or self.lives[epoch].name in names):
                first, last = (bisect.bisect(history, when, key=lambda it: it[0]) for when in (start, end))
                if first:
                    yield self.lives[epoch], topic, [set(keys) for _, keys in history[first - 1 : last]]


class StateJudge(Judge):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.watches, self.streams, self.forgotten, self.is_map = {}, {}, set(), "map" in self.path.name

    def on_watch(self, which, pattern, names):
        self.watches[which] = pattern, names

    def on_unwatch(self, which):
        del self.watches[which]
        self.streams = {place: stream for place, stream in self.streams.items() if place[0] != which}

    def on_forget(self, publisher):
        self.forgotten.add(publisher)

    def on_update(self, kind, which, publisher, topic, key, seq, cause, epoch, value):
        if which not in self.watches:
            self.wrong("update after unwatch")
            return
        if kind == "Synced" and any(at[0] == which and it.at and not it.in_step for at, it in self.streams.items()):
            self.wrong("Synced while not in step")
        if not topic:
            return
        new = SimpleNamespace(keys={}, in_step=False, is_stale=False, at=None, picture=None)
        stream = self.streams.setdefault((which, publisher, topic), new)
        if kind in ("Put", "Delete"):
            stream.keys.pop(key, None)
            stream.keys |= {key: value} if kind == "Put" else {}
            if seq is None and stream.in_step and not self.is_map:
                self.wrong("change with no number while in step")
            if seq is not None and (not stream.in_step or stream.at != (epoch, seq - 1)):
                self.wrong("gap", stream.at)
        if seq is not None:
            self.move(stream, epoch, topic, seq)
        if kind == "OutOfDate":
            must_be_last = cause == "retired" and not self.is_map and stream.in_step and stream.picture
            if must_be_last and not any(it.is_last for it in self.truth.pictures[stream.at[0], topic, stream.at[1]]):
                self.wrong("retired before its last change", stream.at)
            stream.in_step = False
        if kind in ("Stale", "Fresh"):
            stream.is_stale = kind == "Stale"
        if kind == "Removed" and self.streams.pop((which, publisher, topic)).keys:
            self.wrong("Removed with keys left")

    def move(self, stream, epoch, topic, seq):
        lives, pictures = self.truth.lives, self.truth.pictures[epoch, topic, seq]
        if stream.at and (lives[epoch].opened, seq) < (lives[stream.at[0]].opened, stream.at[1]):
            self.wrong("went back", stream.at)
        stream.at, stream.in_step = (epoch, seq), True
        stream.picture = next((it for it in reversed(pictures) if it.keys == stream.keys), None)
        if pictures and not stream.picture:
            self.wrong("wrong picture", dict(stream.keys))
        if self.time < lives[epoch].complete:
            self.wrong("given before mark_complete")

    def on_drawn(self):
        for place, it in self.streams.items():
            is_fresh = it.in_step and not it.is_stale and it.picture
            if is_fresh and (why := self.truth.why_old(it.at[0], it.picture.until, self.time)):
                self.wrong(f"fresh though {why}", place)

    def on_look(self, which, is_complete, publishers, entries):
        for publisher, topic, key, value, is_live in entries:
            known = self.truth.values.get((publisher, value))
            if is_live and known and (why := self.truth.why_old(*known, self.time)):
                self.wrong(f"live though {why}", topic, key)
        if not is_complete:
            return
        for life, topic, key_sets in self.truth.covered(self.watches[which], self.time - TOO_OLD_S, self.time + 0.1):
            is_forgotten = life.name in self.forgotten and life.name not in publishers
            lacking = set.intersection(*key_sets) - {it[2] for it in entries if it[1] == topic}
            if lacking and not is_forgotten and life.complete + TOO_OLD_S < self.time < life.end:
                self.wrong("complete with keys lacking", self.watches[which], publishers, topic, lacking)

    def finish(self):
        for which, watch in self.watches.items():
            for life, topic, key_sets in self.truth.covered(watch, self.time - 1.5, NEVER):
                stream = self.streams.get((which, life.name, topic))
                if life.end == NEVER and all(key_sets) and not (stream and stream.in_step and not stream.is_stale):
                    self.wrong("never recovered", watch, topic)
        for place, stream in self.streams.items():
            if not stream.at or self.truth.lives[stream.at[0]].end < NEVER:
                self.wrong("left over from a dead life", place)


def scene(rig):
    kinds, faults = ("map", "map", "watcher"), [*FAULTS, "hang", "gone"]
    return play(rig, publisher=feed, desk=desk, kinds=kinds, java=JAVA, faults=faults, truth=Truth, judge=StateJudge)


if __name__ == "__main__":
    main(scene)
