#!/usr/bin/env python3
"""Python and Java desks subscribe, unsubscribe and dawdle at random, under the faults of random_faults.py. What they got
is checked against what was published. REWIND gives some subscriptions a rewind, in seconds."""

import asyncio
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

PATTERNS = ["s.>", "s.a.*", "s.b.*", "s.*.0", "s.*.5", "s.a.1", "s.b.6", "s.a.2", "s.b.3"]
REWIND = float(os.environ.get("REWIND", "0"))
CALM_S = 7
# `behind_after`, and an allowance for the time until the desk reads its clock.
TOO_OLD_S = 0.33


def feed(name, life, folder):
    import lineside

    dice, publisher = random.Random(f"{SEED}{name}{life}"), lineside.Publisher(name)
    log, number, topics = open_log(f"{folder}/pub-{name}-{life}"), 0, set()
    log("open", now(), int(publisher.epoch))
    while not select.select([0], [], [], 0.004)[0]:
        for _ in range(dice.choice([1, 1, 1, 1, 8])):
            index, number = min(7, int(dice.expovariate(0.7))), number + 1
            topic = f"s.{name}.{index}"
            stream = "odd" if index % 2 else topic
            if topic not in topics and index % 2:
                publisher.declare_stream(stream, [topic])
            topics.add(topic)
            size = dice.choice([0, 0, 50, 300, 3000]) if dice.random() > 0.002 else dice.randrange(1_040_000)
            before = now()
            seq = publisher.publish(topic, f"{number} {size} ".encode().ljust(20) + bytes([number % 251]) * size)
            log("message", now(), before, topic, stream, seq, number)
        if dice.random() < 0.006:
            topics.remove(topic := dice.choice(sorted(topics)))
            publisher.retire(topic)
            log("retire", now(), topic)
    publisher.close()


def desk(name, kind, folder):
    import lineside

    dice, log = random.Random(f"{SEED}{name}"), open_log(f"{folder}/desk-{name}")
    subscriber, ids, end, due = lineside.Subscriber(), [], now() + DURATION + CALM_S, 0

    def act():
        nonlocal due
        if random.random() < 0.1:
            topic, before = f"s.{random.choice('ab')}.{random.randrange(8)}", now()
            freshness = subscriber.freshness(topic)
            log("freshness", before, topic, freshness and freshness.lag.total_seconds())
        if not due <= now() <= end - CALM_S:
            return
        due, draw, before = now() + dice.choice([0, 0, 0.02, 0.1, 0.3, 1, 2]), dice.random(), now()
        if (draw < 0.45 and len(ids) < 3) or not ids:
            pattern, rewind = dice.choice(PATTERNS), dice.choice([0, 0, REWIND])
            ids.append(subscriber.subscribe(pattern, rewind=rewind))
            log("subscribe", before, now(), ids[-1], pattern, rewind)
        elif draw < 0.85:
            ids.remove(which := dice.choice(ids))
            subscriber.unsubscribe(which)
            log("unsubscribe", before, now(), which)
        else:
            time.sleep(dice.uniform(0, 1.5))

    def take(it):
        when, epoch = now(), int(getattr(it, "epoch", 0))
        if isinstance(it, lineside.Message):
            number, size = map(int, it.payload[:20].split())
            is_whole = it.payload[20:] == bytes([number % 251]) * size
            log("message", when, epoch, it.topic, it.stream, it.seq, number, is_whole, it.age.total_seconds())
        elif isinstance(it, lineside.Loss):
            log("Loss", when, epoch, it.stream, it.first, it.last, it.topic)
        else:
            log(type(it).__name__, when, epoch, getattr(it, "topic", None))
        act()

    async def take_and_be_cancelled():
        while now() < end:
            try:
                async with asyncio.timeout(dice.uniform(0, 0.1)):
                    async for event in subscriber:
                        take(event)
            except TimeoutError:
                act()

    if kind == "async":
        asyncio.run(take_and_be_cancelled())
    while now() < end:
        select.select([subscriber], [], [], 0.05)
        for event in subscriber.poll(0, limit=dice.choice([None, 1, 30])):
            take(event)
        act()
    say("done")


JAVA = r"""
import java.io.*;
import java.time.*;
import java.util.*;
import org.lineside.*;

public class Desk {
    static final String[] PATTERNS = {"s.>", "s.a.*", "s.b.*", "s.*.0", "s.*.5", "s.a.1", "s.b.3"};
    static final List<Long> ids = new ArrayList<>();
    static PrintWriter file;
    static Random dice;
    static Subscriber subscriber;
    static double due, end;

    static double now() { return System.nanoTime() / 1e9; }

    static void log(Object... fields) {
        file.println(Arrays.stream(fields).map(it -> it instanceof String ? "\"" + it + "\"" : "" + it).toList());
    }

    static void act() {
        if (Math.random() < 0.1) {
            String topic = "s." + (Math.random() < 0.5 ? "a." : "b.") + (int) (Math.random() * 8);
            log("freshness", now(), topic, subscriber.freshness(topic).map(it -> it.lag().toNanos() / 1e9).orElse(null));
        }
        if (now() < due || now() > end - 7.5) return;
        due = now() + new double[] {0, 0, 0.02, 0.1, 0.3, 1, 2}[dice.nextInt(7)];
        double draw = dice.nextDouble(), before = now();
        if (draw < 0.45 && ids.size() < 3 || ids.isEmpty()) {
            String pattern = PATTERNS[dice.nextInt(7)];
            double rewind = dice.nextInt(3) == 0 ? REWIND : 0;
            long id = subscriber.subscribe(pattern, Duration.ofMillis((long) (rewind * 1000)));
            ids.add(id);
            log("subscribe", before, now(), id, pattern, rewind);
        } else if (draw < 0.85) {
            long id = ids.remove(dice.nextInt(ids.size()));
            subscriber.unsubscribe(id);
            log("unsubscribe", before, now(), id);
        } else {
            java.util.concurrent.locks.LockSupport.parkNanos(dice.nextInt(1_500_000_000));
        }
    }

    static void take(Event event) {
        double when = now();
        Object epoch = event instanceof Event.FromPublisher it ? new java.math.BigInteger("" + it.epoch(), 16) : 0;
        if (event instanceof Message it) {
            byte[] bytes = it.payloadBytes();
            String[] head = new String(bytes, 0, 20).split(" ");
            int number = Integer.parseInt(head[0]);
            boolean isWhole = bytes.length == 20 + Integer.parseInt(head[1]);
            for (int i = 20; i < bytes.length; i++) isWhole &= bytes[i] == (byte) (number % 251);
            log("message", when, epoch, it.topic(), it.stream(), it.seq(), number, isWhole, it.ageNanos() / 1e9);
        } else if (event instanceof Event.Loss it) {
            Long last = it.last().isPresent() ? it.last().getAsLong() : null;
            log("Loss", when, epoch, it.stream(), it.first(), last, it.topic().orElse(null));
        } else {
            String topic = event instanceof Event.Behind behind ? behind.topic()
                : event instanceof Event.Current current ? current.topic()
                : event instanceof Event.Retired retired ? retired.topic() : null;
            log(event.getClass().getSimpleName(), when, epoch, topic);
        }
        act();
        if (dice.nextDouble() < 0.003) throw new ArithmeticException();
    }

    public static void main(String[] arguments) throws Exception {
        file = new PrintWriter(arguments[0]);
        end = now() + Double.parseDouble(arguments[1]) + 7;
        dice = new Random(Long.parseLong(arguments[2]));
        subscriber = Subscriber.open();
        while (now() < end) {
            act();
            try {
                subscriber.pollBorrowed(Duration.ofMillis(50), Desk::take);
            } catch (ArithmeticException onPurpose) {
                // The next poll must have the rest.
            }
        }
        file.close();
        System.out.println("done");
    }
}
""".replace("REWIND", str(REWIND))

Sent = collections.namedtuple("Sent", "after before topic stream seq number generation")


def truth(folder):
    """Every message, by its epoch and its number within that."""
    sent = {}
    for path in folder.glob("pub-*"):
        generations = collections.Counter()
        for kind, when, *fields in read_log(path):
            if kind == "open":
                epoch = fields[0]
            elif kind == "message":
                sent[epoch, fields[-1]] = Sent(when, *fields, generations[fields[1]])
            elif kind == "retire":
                generations[fields[0]] += 1
    return sent


class MessageJudge(Judge):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.subscriptions, self.delivered, self.last_of_stream, self.last_of_topic = {}, {}, {}, {}
        self.behind, self.epochs, self.closed, self.retired = set(), set(), set(), set()
        self.losses, self.lags = collections.defaultdict(list), []

    def matching(self, topic):
        return [it for it in self.subscriptions.values() if matches(it.pattern, topic)]

    def on_subscribe(self, after, which, pattern, rewind):
        self.subscriptions[which] = SimpleNamespace(
            pattern=pattern,
            called=self.time,
            earliest=self.time - rewind,
            owed=after - rewind,
            ending=NEVER,
            ended=NEVER,
        )

    def on_unsubscribe(self, after, which):
        self.subscriptions[which].ending, self.subscriptions[which].ended = self.time, after

    def on_freshness(self, topic, lag):
        self.lags.append((self.time, self.line, topic, lag))

    def on_behind(self, _epoch, topic):
        self.behind.add(topic)

    def on_current(self, _epoch, topic):
        self.behind.discard(topic)

    def on_newepoch(self, epoch, _topic):
        if epoch in self.epochs:
            self.wrong("epoch told twice")
        self.epochs.add(epoch)

    def on_closed(self, epoch, _topic):
        self.closed.add(epoch)

    def on_retired(self, epoch, topic):
        self.retired.add((epoch, topic))

    def on_loss(self, epoch, stream, first, last, topic):
        self.losses[epoch, stream].append((first, last or NEVER, topic))

    def on_message(self, epoch, topic, stream, seq, number, is_whole, age):
        if not (sent := self.truth.get((epoch, number))):
            return  # Its publisher was killed before it could log it.
        subscriptions, true_age = self.matching(topic), self.time - sent.after
        living = [it for it in subscriptions if it.ending > self.time]
        last, was_retired = self.last_of_topic.get((epoch, topic)), (epoch, topic) in self.retired
        is_reused = last and last.generation != sent.generation
        is_asked = any(it.earliest - 0.1 < sent.after and sent.before < it.ended + 0.02 for it in subscriptions)
        for kind, is_wrong in {
            "altered": not is_whole or (topic, stream, seq) != (sent.topic, sent.stream, sent.seq),
            "duplicate": (epoch, number) in self.delivered,
            "out of order": self.last_of_stream.get((epoch, stream), 0) > number,
            "before NewEpoch": epoch not in self.epochs,
            "after Closed": epoch in self.closed,
            "Retired of a living topic": last and was_retired and not is_reused,
            "no Retired": is_reused and not was_retired and any(it.called < last.before for it in living),
            "age too young": age < true_age - 0.002,
            "not subscribed to": not is_asked,
            "old with no Behind": true_age > TOO_OLD_S and topic not in self.behind and living,
        }.items():
            if is_wrong:
                self.wrong(kind, sent)
        self.delivered[epoch, number], self.last_of_stream[epoch, stream] = self.time, number
        self.last_of_topic[epoch, topic] = sent
        self.retired.discard((epoch, topic))

    def finish(self):
        self.check_lags()
        self.check_losses()

    def check_lags(self):
        """A topic lags by at least the age of the next message that the desk went on to get."""
        deliveries = collections.defaultdict(list)
        for key, when in self.delivered.items():
            deliveries[self.truth[key].topic].append((when, self.truth[key].after))
        for when, line, topic, lag in self.lags:
            self.time, self.line = when, line
            since = min((it.owed for it in self.matching(topic) if it.called < when < it.ending), default=NEVER)
            index = bisect.bisect(deliveries[topic], (when + 0.001,))
            least = when - next((sent for _, sent in deliveries[topic][index : index + 3000] if sent > since), NEVER)
            if least > (0.3 if lag is None else lag + 0.01):
                self.wrong("no freshness" if lag is None else "lag too small", topic, lag, least)

    def check_losses(self):
        for (epoch, number), sent in self.truth.items():
            self.time = sent.before
            if (epoch, number) in self.delivered or sent.before > self.began + DURATION:
                continue
            if any(it.owed < sent.before and sent.after < it.ending - 0.26 for it in self.matching(sent.topic)):
                self.counts["lost"] += 1
                losses = self.losses[epoch, sent.stream]
                is_named = any(first <= sent.seq <= last and of in (None, sent.topic) for first, last, of in losses)
                if not is_named and not self.losses[epoch, ">"]:
                    self.wrong("lost with no notice", epoch, sent)


def scene(rig):
    kinds = ("async", "async", "poll")
    return play(rig, publisher=feed, desk=desk, kinds=kinds, java=JAVA, faults=FAULTS, truth=truth, judge=MessageJudge)


if __name__ == "__main__":
    main(scene)
