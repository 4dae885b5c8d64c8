package org.lineside;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class StateTest extends OnPrivateBus {
    private static final byte[] CLEAR = {1};

    @Test
    void aRefusedPutChangesNothing() throws Exception {
        try (Publisher small = Publisher.open("south", CONFIG.with("state_bytes", "1KiB"));
                LiveMap live = LiveMap.open(CONFIG)) {
            StateTopic points = small.declareState("points.south");
            points.put("Weiche \uD83D\uDE86", CLEAR);
            assertThrows(StateFullException.class, () -> points.put("Weiche \uD83D\uDE86", new byte[2000]));
            assertThrows(IllegalArgumentException.class, () -> points.put("", CLEAR));
            assertThrows(IllegalArgumentException.class, () -> points.put("Weiche \uD83D", CLEAR));
            assertThrows(IllegalArgumentException.class, () -> live.get("points.south", "Weiche \uD83D"));
            assertThrows(NullPointerException.class, () -> points.put("P1", null));
            long watch = live.watch("points.>", "south");
            Exception early = assertThrows(TimeoutException.class, () -> live.awaitComplete(watch, Duration.ofMillis(300)));
            assertTrue(early.getMessage().contains("south"));
            small.markComplete();
            live.awaitComplete(watch, LONG);
            assertEquals(ByteBuffer.wrap(CLEAR), live.get("points.south", "Weiche \uD83D\uDE86").orElseThrow().value());
            assertEquals(Optional.empty(), live.get("points.south", "P1"));
            assertTrue(live.unwatch(watch));
            assertThrows(NoSuchElementException.class, () -> live.status(watch));
        }
    }

    @Test
    void aStrayPublisherIsLeftOutOfAWatchThatNamesAnotherAndDisputedInOneThatDoesNot() throws Exception {
        try (Publisher stray = Publisher.open("desk-17", CONFIG);
                LiveMap named = LiveMap.open(CONFIG);
                LiveMap live = LiveMap.open(CONFIG)) {
            publisher.declareState("signal.north").put("N17", new byte[] {0});
            publisher.markComplete();
            stray.declareState("signal.north").put("N17", CLEAR);
            stray.markComplete();
            named.awaitComplete(named.watch("signal.>", "north"), LONG);
            live.watch("signal.>");
            while (live.entries(">").stream().filter(it -> it.isDisputed() && !it.isLive()).count() < 2) {
                Thread.sleep(1);
            }
            assertEquals(List.of("north"), named.entries(">").stream().map(Entry::publisher).toList());
        }
    }

    @Test
    void anInterruptEndsALoopOverAMapThatAlwaysHasChanges() throws Exception {
        publisher.declareState("signal.north").put("N17", CLEAR);
        publisher.markComplete();
        try (LiveMap live = LiveMap.open(CONFIG)) {
            live.awaitComplete(live.watch("signal.>", "north"), LONG);
            Thread.currentThread().interrupt();
            assertThrows(InterruptedException.class, () -> live.changes(LONG));
        } finally {
            Thread.interrupted();
        }
    }

    @Test
    void aSlowReaderGetsOnlyTheLatestValue() throws Exception {
        StateTopic trains = publisher.declareState("train.north");
        publisher.markComplete();
        try (LiveMap live = LiveMap.open(CONFIG)) {
            live.awaitComplete(live.watch("train.>", "north"), LONG);
            for (byte metres = 0; metres < 100; metres++) {
                trains.put("1A23", new byte[] {metres});
            }
            while (live.get("train.north", "1A23").filter(it -> it.value().get() == 99).isEmpty()) {
                Thread.sleep(1);
            }
            List<Update> puts = live.changes(LONG).stream().filter(Update.Put.class::isInstance).toList();
            assertEquals(List.of((byte) 99), puts.stream().map(it -> ((Update.Put) it).value().get()).toList());
        }
    }

    @Test
    void aWatcherThatTurnsSlowIsToldBeforeItsNextUpdate() throws Exception {
        StateTopic trains = publisher.declareState("train.north");
        publisher.markComplete();
        for (boolean changesWatches : new boolean[] {false, true}) {
            try (Watcher watcher = Watcher.open(CONFIG)) {
                until(watcher, new Update.Synced(watcher.watch("train.>", "north"), List.of("north")));
                for (byte metres = 0; metres < 100; metres++) {
                    trains.put("1A23", new byte[] {metres});
                }
                int[] count = {0};
                boolean[] isStale = {false};
                while (count[0] < 100) {
                    watcher.poll(LONG, update -> {
                        if (update instanceof Update.Stale || update instanceof Update.Fresh) {
                            isStale[0] = update instanceof Update.Stale;
                        } else if (update instanceof Update.Put put) {
                            assertTrue(isStale[0] || count[0] < 3, put::toString);
                            assertEquals(count[0]++, put.value().get());
                            if (count[0] == 3) {
                                assertTrue(!changesWatches || watcher.unwatch(watcher.watch("another")));
                                assertDoesNotThrow(() -> Thread.sleep(300));
                            }
                        }
                    });
                }
            }
        }
    }

    @Test
    void aClosedPublishersKeysStayUntilItIsForgotten() throws Exception {
        publisher.declareState("points.north").put("P1", CLEAR);
        publisher.markComplete();
        try (Watcher watcher = Watcher.open(CONFIG)) {
            long watch = watcher.watch("points.>", "north");
            Update.Origin origin = new Update.Origin(watch, "north", publisher.epoch(), "points.north");
            Update put = new Update.Put(origin, "P1", ByteBuffer.wrap(CLEAR), OptionalLong.empty());
            assertTrue(until(watcher, new Update.Synced(watch, List.of("north"))).contains(put));
            publisher.close();
            until(watcher, new Update.OutOfDate(origin, Event.Cause.PUBLISHER_GONE));
            assertEquals(List.of("north"), watcher.status(watch).waitingFor());
            watcher.forget("north");
            Update delete = new Update.Delete(origin, "P1", OptionalLong.empty());
            assertTrue(until(watcher, new Update.Removed(origin)).contains(delete));
        }
    }

    private static List<Update> until(Watcher watcher, Update wanted) throws Exception {
        List<Update> updates = new ArrayList<>();
        while (!updates.contains(wanted)) {
            watcher.poll(LONG, updates::add);
        }
        return updates;
    }
}
