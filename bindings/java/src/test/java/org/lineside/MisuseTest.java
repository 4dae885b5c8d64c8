package org.lineside;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class MisuseTest extends OnPrivateBus {
    @Test
    void aRefusedMessageUsesUpNoNumber() {
        assertThrows(IllegalArgumentException.class, () -> signal.publish(new byte[Publisher.MAX_MESSAGE_BYTES + 1]));
        assertThrows(IndexOutOfBoundsException.class, () -> signal.publish(new byte[4], 2, 3));
        assertEquals(1, signal.publish(new byte[0]));
    }

    @Test
    void aLookUpRefusesABadTopicOrPattern() throws Exception {
        try (LiveMap map = LiveMap.open(CONFIG)) {
            assertThrows(IllegalArgumentException.class, () -> map.get("signal.*", "N17"));
            assertThrows(IllegalArgumentException.class, () -> map.entries("signal*"));
            assertThrows(IllegalArgumentException.class, () -> subscriber.freshness("signal.>.9"));
        }
    }

    @Test
    void mistakesAreNamed() {
        Exception topic = assertThrows(IllegalArgumentException.class, () -> publisher.declare("signal.*"));
        assertTrue(topic.getMessage().contains("signal.*"), topic.getMessage());
        Exception key = assertThrows(IllegalArgumentException.class, () -> Subscriber.open(CONFIG.with("windw", "1s")));
        assertTrue(key.getMessage().contains("windw"), key.getMessage());
        assertThrows(NullPointerException.class, () -> subscriber.subscribe(null));
    }

    @Test
    void aFullWindowHasItsOwnException() throws Exception {
        try (Publisher small = Publisher.open("south", CONFIG.with("window", "5m").with("window_bytes", "8MiB"))) {
            Topic topic = small.declare("track.4");
            assertThrows(WindowFullException.class, () -> {
                for (int count = 0; count < 9; count++) {
                    topic.publish(new byte[Publisher.MAX_MESSAGE_BYTES]);
                }
            });
        }
    }

    @Test
    void closingUnderAnotherThreadIsSafe() throws Exception {
        FutureTask<Object> publishing = inAnotherThread(() -> assertThrows(IllegalStateException.class, () -> {
            while (true) {
                signal.publish(new byte[8]);
                Thread.yield();
            }
        }));
        receive(1);
        FutureTask<Object> polling = inAnotherThread(() -> {
            subscriber.run(event -> {});
            return subscriber.poll(LONG, event -> {});
        });
        subscriber.subscribe("track.>");
        subscriber.close();
        publisher.close();
        assertEquals(-1, polling.get());
        publishing.get();
        assertThrows(IllegalStateException.class, () -> subscriber.subscribe("track.>"));
    }

    @Test
    void aCloseThatStaysToRepairHoldsUpNoOtherCall() throws Exception {
        // On a bus of its own, since it outlives the test.
        Config apart = CONFIG.with("bus", "lingering").with("close_linger", "1h");
        subscriber.close();
        subscriber = Subscriber.open(apart);
        subscriber.subscribe("signal.>");
        Publisher south = Publisher.open("south", apart);
        Topic topic = south.declare("signal.18");
        topic.publish(new byte[0]);
        receive(1);
        Thread closing = new Thread(south::close);
        closing.setDaemon(true);
        closing.start();
        boolean[] hasClosed = {false};
        while (!hasClosed[0]) {
            subscriber.poll(LONG, event -> hasClosed[0] |= event instanceof Event.Closed);
        }
        assertTimeoutPreemptively(
                Duration.ofSeconds(30), () -> assertThrows(IllegalStateException.class, () -> topic.publish(new byte[0])));
        assertTrue(closing.isAlive());
    }

    @Test
    void anInterruptEndsAWait() throws Exception {
        subscriber.unsubscribe(subscription);
        Thread waiting = Thread.currentThread();
        inAnotherThread(() -> {
            Thread.sleep(50);
            waiting.interrupt();
            return null;
        });
        assertThrows(InterruptedException.class, () -> subscriber.run(event -> {}));
    }

    @Test
    void aHandlerMayCloseButNotPoll() throws Exception {
        signal.publish(new byte[0]);
        subscriber.run(event -> {
            assertThrows(IllegalStateException.class, () -> subscriber.poll(LONG, inner -> {}));
            subscriber.close();
        });
    }

    private static FutureTask<Object> inAnotherThread(Callable<Object> work) {
        FutureTask<Object> task = new FutureTask<>(work);
        new Thread(task).start();
        return task;
    }
}
