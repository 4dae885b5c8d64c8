package org.lineside;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FreshnessTest extends OnPrivateBus {
    @Test
    void agesAndLagsGrowBetweenPolls() throws Exception {
        signal.publish(new byte[0]);
        Thread.sleep(50);
        Message message = receive(1).get(0);
        Duration age = message.age();
        assertTrue(age.toMillis() >= 50 && age.compareTo(LONG) < 0, age::toString);
        // This one waits unread.
        signal.publish(new byte[0]);
        Thread.sleep(300);
        assertTrue(message.age().minus(age).toMillis() >= 300);

        Freshness stale = subscriber.freshness("signal.17").orElseThrow();
        assertTrue(stale.isBehind() && stale.lag().toMillis() >= 300 && stale.lag().compareTo(LONG) < 0, stale::toString);
        while (subscriber.freshness("signal.*").orElseThrow().isBehind()) {
            subscriber.poll(Duration.ofMillis(10), event -> {});
        }
        assertEquals(Optional.empty(), subscriber.freshness("no.such"));
    }

    /** Of calls that come a moment apart, each waited out the poller's 20 ms. The quickest quarter shows that. */
    @Test
    void anotherThreadMayAskOftenBesideAQuietPoller() throws Exception {
        FutureTask<Void> poller = new FutureTask<>(() -> {
            subscriber.run(event -> {});
            return null;
        });
        new Thread(poller).start();
        long[] waits = new long[100];
        for (int call = 0; call < waits.length; call++) {
            Thread.sleep(1);
            long began = System.nanoTime();
            subscriber.freshness("signal.17");
            waits[call] = System.nanoTime() - began;
        }
        subscriber.close();
        poller.get();
        Arrays.sort(waits);
        assertTrue(waits[25] < 10_000_000, Arrays.toString(waits));
    }

    @Test
    void aSlowHandlersPollEndsAfterASecond() throws Exception {
        for (int number = 0; number < 200; number++) {
            signal.publish(new byte[0]);
        }
        for (int handled = 0; handled < 20; ) {
            int count = subscriber.poll(LONG, event -> assertDoesNotThrow(() -> Thread.sleep(100)));
            assertTrue(count <= 10, count + " events in one poll");
            handled += count;
        }
    }

    @Test
    void aHandlerThatTurnsSlowIsToldBeforeItsNextMessage() throws Exception {
        turnSlow(() -> {});
    }

    @Test
    void soIsOneThatHasJustUnsubscribed() throws Exception {
        long another = subscriber.subscribe("another");
        turnSlow(() -> subscriber.unsubscribe(another));
    }

    private void turnSlow(Runnable meanwhile) throws Exception {
        Topic other = publisher.declare("signal.18");
        for (int number = 0; number < 200; number++) {
            (number % 8 == 7 ? other : signal).publish(new byte[] {(byte) number});
        }
        List<Message> messages = new ArrayList<>();
        Set<String> behind = new HashSet<>();
        while (messages.size() < 200) {
            subscriber.poll(LONG, event -> {
                if (event instanceof Event.Behind notice) {
                    behind.add(notice.topic());
                } else if (event instanceof Message message) {
                    assertTrue(messages.size() < 3 || behind.contains(message.topic()), message::toString);
                    messages.add(message);
                    if (messages.size() == 3) {
                        assertDoesNotThrow(() -> Thread.sleep(300));
                        meanwhile.run();
                    }
                }
            });
        }
        assertEquals(200, messages.stream().map(message -> message.topic() + message.seq()).distinct().count());
        assertEquals(25, messages.stream().filter(message -> message.topic().equals("signal.18")).count());
    }

    @Test
    void aSubscriberAloneOnItsBusIsToldSo() throws Exception {
        try (Subscriber alone = Subscriber.open(CONFIG.with("bus", "empty"))) {
            alone.subscribe("signal.>");
            List<Event> events = new ArrayList<>();
            alone.poll(LONG, events::add);
            assertSame(Event.Cause.NO_PUBLISHER, ((Event.Deaf) events.get(0)).cause());
        }
    }

    @Test
    void noSwitchOverEventsCanDoWithoutADefault() {
        Stream.concat(Stream.of(Event.class), Stream.of(Event.class.getClasses()))
                .forEach(type -> assertFalse(type.isSealed() || type.isEnum(), type::getName));
    }
}
