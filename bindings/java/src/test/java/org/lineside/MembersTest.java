package org.lineside;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MembersTest extends OnPrivateBus {
    @Test
    void membersAreMergedAndOneThatLosesItsSourceIsALostSpare() throws Exception {
        try (Publisher a = Publisher.openMember("feed", "a", 1, LONG, CONFIG);
                Publisher b = Publisher.openMember("feed", "b", 1, LONG, CONFIG)) {
            assertThrows(IllegalArgumentException.class, () -> a.declare("signal.9").publish(new byte[1]));
            a.declare("signal.9").publishNumbered(7, new byte[1]);
            b.declare("signal.9").publishNumbered(7, new byte[1]);
            b.alive();
            a.alive();
            a.sourceGone();
            List<String> seen = new ArrayList<>();
            while (seen.size() < 2) {
                subscriber.poll(LONG, event -> {
                    if (event instanceof Message message) {
                        seen.add(message.publisher() + " " + message.seq());
                    } else if (event instanceof Event.SpareLost lost) {
                        seen.add(lost.publisher());
                    }
                });
            }
            assertEquals(List.of("feed 7", "feed/a"), seen.stream().sorted().toList());
        }
    }

    @Test
    void membersThatDifferAboutAMessageRaiseADisagreement() throws Exception {
        try (Publisher a = Publisher.openMember("feed", "a", 1, LONG, CONFIG);
                Publisher b = Publisher.openMember("feed", "b", 1, LONG, CONFIG)) {
            // A desk fetches no copy of what it has had. So it must have met b's topic, to compare what b publishes.
            List<Object> seen = new ArrayList<>();
            for (Publisher member : List.of(b, a, b)) {
                int before = seen.size();
                member.declare("signal.9").publishNumbered(Math.min(before + 1, 2), new byte[] {(byte) before});
                while (seen.size() == before) {
                    subscriber.poll(LONG, event -> {
                        if (event instanceof Message message) {
                            seen.add(message.seq());
                        } else if (event instanceof Event.Disagreement) {
                            seen.add(event);
                        }
                    });
                }
            }
            assertEquals(List.of(1L, 2L, new Event.Disagreement("feed/b", b.epoch(), "signal.9", 2)), seen);
        }
    }

    @Test
    void aWatcherIsToldOfAMemberThatDiffersGoesAndReturns() throws Exception {
        try (Publisher a = Publisher.openMember("box", "a", 1, LONG, CONFIG);
                Publisher b = Publisher.openMember("box", "b", 1, LONG, CONFIG);
                Watcher watcher = Watcher.open(CONFIG)) {
            a.declareState("td").putNumbered(5, "K", new byte[] {1});
            b.declareState("td").putNumbered(5, "K", new byte[] {2});
            b.alive();
            a.alive();
            a.markComplete();
            b.markComplete();
            long watch = watcher.watch("td", "box");
            List<Update> seen = new ArrayList<>();
            while (!seen.contains(new Update.MemberDiffers(watch, "box/a", "td", 5))
                    && !seen.contains(new Update.MemberDiffers(watch, "box/b", "td", 5))) {
                watcher.poll(LONG, seen::add);
            }
            b.sourceGone();
            while (!seen.contains(new Update.MemberLost(watch, "box/b"))) {
                watcher.poll(LONG, seen::add);
            }
            b.alive();
            while (!seen.contains(new Update.MemberBack(watch, "box/b"))) {
                watcher.poll(LONG, seen::add);
            }
        }
    }

    @Test
    void skippedNumbersAreNoLossAndAFinishedRunIsClosed() throws Exception {
        try (Publisher a = Publisher.openMember("feed", "a", 7, LONG, CONFIG)) {
            Topic signal = a.declare("signal.9");
            a.resumeAfter(0);
            assertThrows(IllegalArgumentException.class, () -> a.skipTo(-1));
            a.skipTo(1023);
            signal.publishNumbered(1024, new byte[1]);
            assertThrows(IllegalArgumentException.class, signal::retire);
            signal.retireNumbered(1025);
            a.alive();
            a.finish();
            List<String> seen = new ArrayList<>();
            while (!seen.contains("closed")) {
                subscriber.poll(LONG, event -> {
                    if (event instanceof Message message) {
                        seen.add(message.epoch().bits() + " " + message.seq());
                    } else if (event instanceof Event.Retired || event instanceof Event.Loss) {
                        seen.add(event.getClass().getSimpleName());
                    } else if (event instanceof Event.Closed closed && closed.publisher().equals("feed")) {
                        seen.add("closed");
                    }
                });
            }
            assertEquals(List.of("7 1024", "Retired", "closed"), seen);
        }
    }
}
