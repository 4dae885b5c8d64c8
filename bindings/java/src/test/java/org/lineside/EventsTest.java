package org.lineside;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class EventsTest extends OnPrivateBus {
    @Test
    void whatAHandlerKeepsStillSaysTheSameAfterLaterPolls() throws Exception {
        Map<String, ByteBuffer> payloads = new HashMap<>();
        Map<String, Message> messages = new HashMap<>();
        for (String topic : List.of("signal.danger", "signal.clear!")) {
            publisher.declare(topic).publish(topic.getBytes(UTF_8));
            while (!messages.containsKey(topic)) {
                subscriber.poll(LONG, event -> {
                    if (event instanceof Message message) {
                        payloads.put(message.topic(), message.payload());
                        messages.put(message.topic(), message);
                    }
                });
            }
        }
        payloads.forEach((topic, payload) -> assertEquals(topic, UTF_8.decode(payload).toString()));
        messages.forEach((topic, message) -> assertEquals(topic, UTF_8.decode(message.payload()).toString()));
    }

    @Test
    void theOrdinaryPayloadOfABorrowedMessageMayBeKeptToo() throws Exception {
        List<ByteBuffer> kept = new ArrayList<>();
        for (byte count = 1; count <= 3; count++) {
            signal.publish(new byte[] {count});
            while (kept.size() < count) {
                subscriber.pollBorrowed(LONG, event -> {
                    if (event instanceof Message message) {
                        kept.add(message.payload());
                    }
                });
            }
        }
        assertEquals(List.of(1, 2, 3), kept.stream().map(payload -> (int) payload.get()).toList());
    }

    @Test
    void anEpochComesFirstAndABorrowedMessageIsTakenBack() throws Exception {
        signal.publish(new byte[] {7});
        List<Event> kept = new ArrayList<>();
        while (kept.size() < 2) {
            subscriber.pollBorrowed(LONG, kept::add);
            kept.removeIf(event -> !(event instanceof Event.NewEpoch || event instanceof Message));
        }
        assertEquals(new Event.NewEpoch("north", publisher.epoch()), kept.get(0));
        assertThrows(IllegalStateException.class, ((Message) kept.get(1))::payload);
        assertTrue(subscriber.counters().get("socket_datagrams_received") > 0);
        assertTrue(publisher.counters().get("socket_datagrams_sent") > 0);
    }

    @Test
    void anyBufferOfAnySizeIsAPayload() throws Exception {
        byte[] largest = new byte[Publisher.MAX_MESSAGE_BYTES];
        new Random(1).nextBytes(largest);
        ByteBuffer direct = ByteBuffer.allocateDirect(3).put(new byte[] {4, 5, 6}).position(1);
        signal.publish(new byte[0]);
        signal.publish(ByteBuffer.wrap(new byte[] {0, 1, 2, 3}).slice(1, 3).position(1));
        signal.publish(direct);
        signal.publish(largest);
        assertFalse(direct.hasRemaining());
        Object[] received = receive(4).stream().map(Message::payloadBytes).toArray();
        assertArrayEquals(new Object[] {new byte[0], new byte[] {2, 3}, new byte[] {5, 6}, largest}, received);
    }

    @Test
    void topicsOfOneStreamShareItsNumbers() throws Exception {
        List<Topic> topics = publisher.declareStream("yard", List.of("signal.1", "signal.2"));
        topics.get(1).publish(new byte[0]);
        topics.get(0).publish(new byte[0]);
        List<String> seen = receive(2).stream().map(it -> it.stream() + " " + it.seq() + " " + it.topic()).toList();
        assertEquals(List.of("yard 1 signal.2", "yard 2 signal.1"), seen);
    }

    @Test
    void rewindReachesThePast() throws Exception {
        publisher.declare("track.4").publish(new byte[] {9});
        assertTrue(subscriber.unsubscribe(subscription));
        assertFalse(subscriber.unsubscribe(subscription));
        subscriber.subscribe("track.*", LONG);
        assertArrayEquals(new byte[] {9}, receive(1).get(0).payloadBytes());
    }

    @Test
    void aHandlerThatThrowsLosesNoOtherEvent() throws Exception {
        for (int count = 0; count < 100; count++) {
            signal.publish(new byte[0]);
        }
        assertThrows(ArithmeticException.class, () -> subscriber.run(event -> {
            if (event instanceof Message message && message.seq() == 3) {
                throw new ArithmeticException();
            }
        }));
        assertEquals(4, receive(97).get(0).seq());
    }

    @Test
    void twinsAreReported() throws Exception {
        try (Publisher twin = Publisher.open("north", CONFIG)) {
            twin.declare("signal.18").publish(new byte[0]);
            signal.publish(new byte[0]);
            List<Event> events = new ArrayList<>();
            while (!publisher.hasTwin() || events.stream().noneMatch(Event.NameConflict.class::isInstance)) {
                subscriber.poll(Duration.ofMillis(10), events::add);
            }
        }
    }

    @Test
    void nothingIsAllocatedForABorrowedMessage() throws Exception {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        ByteBuffer payload = ByteBuffer.allocateDirect(200);
        long[] newest = {0};
        Consumer<Event> handler = event -> {
            if (event instanceof Message message && message.topic().equals("signal.17") && message.ageNanos() > 0) {
                newest[0] = message.borrowPayload().getLong();
            }
        };
        long allocated = 0;
        for (long seq = 1; seq <= 60_000; seq++) {
            // The first messages bring an epoch, names and newly loaded classes.
            if (seq == 10_001) {
                allocated -= threads.getCurrentThreadAllocatedBytes();
            }
            signal.publish(payload.clear().putLong(0, seq));
            while (seq % 100 == 0 && newest[0] < seq) {
                subscriber.pollBorrowed(LONG, handler);
            }
        }
        allocated += threads.getCurrentThreadAllocatedBytes();
        assertTrue(allocated < 50_000, allocated + " bytes for 50,000 messages, and no object is smaller than 16");
    }
}
