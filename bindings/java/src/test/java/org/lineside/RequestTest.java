package org.lineside;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

/** Request and reply. */
class RequestTest extends OnPrivateBus {
    private static <T> FutureTask<T> meanwhile(Callable<T> work) {
        FutureTask<T> task = new FutureTask<>(work);
        new Thread(task).start();
        return task;
    }

    @Test
    void aRequestGetsEachKindOfAnswer() throws Exception {
        byte[] longest = new byte[Caller.MAX_REQUEST_BYTES];
        new Random(1).nextBytes(longest);
        String topic = "route." + "é".repeat(90);
        try (Caller caller = Caller.open(CONFIG)) {
            Answer nobody = caller.request(topic, longest, Duration.ofMillis(10));
            assertEquals(new Answer.NotDelivered(Answer.Reason.NO_SERVER), nobody);
            try (Server server = publisher.serve("alarm.ack", "route.*")) {
                FutureTask<Answer> first = meanwhile(() -> caller.request(topic, longest, LONG));
                Request request = server.receive(LONG).orElseThrow();
                assertEquals(topic, request.topic());
                assertTrue(request.caller().getAddress().isLoopbackAddress() && !request.timeLeft().isZero());

                FutureTask<Answer> second = meanwhile(() -> caller.request("alarm.ack", new byte[0], LONG));
                server.receive(LONG).orElseThrow().close();
                assertEquals(new Answer.Unknown(), second.get());

                assertThrows(IllegalArgumentException.class, () -> request.reply(new byte[longest.length + 1]));
                request.reply(request.payload());
                Answer.Reply reply = (Answer.Reply) first.get();
                assertArrayEquals(longest, reply.payload());
                assertEquals("north", reply.publisher());
                assertEquals(publisher.epoch(), reply.epoch());
                assertThrows(IllegalStateException.class, () -> request.reply(longest));
            }
        }
    }

    @Test
    void aRequestCanBeAnsweredAfterItsServerHasBeenCollected() throws Exception {
        try (Caller caller = Caller.open(CONFIG)) {
            Server server = publisher.serve("route.north");
            FutureTask<Answer> answer = meanwhile(() -> caller.request("route.north", new byte[0], LONG));
            Request request = server.receive(LONG).orElseThrow();
            WeakReference<Server> forgotten = new WeakReference<>(server);
            server = null;
            while (forgotten.get() != null) {
                System.gc();
            }
            // Longer than a close waits for replies.
            Thread.sleep(2000);
            request.reply(new byte[] {17});
            assertArrayEquals(new byte[] {17}, ((Answer.Reply) answer.get()).payload());
        }
    }

    @Test
    void misuseIsRefusedAndWaitsEnd() throws Exception {
        Caller caller = Caller.open(CONFIG);
        assertThrows(IllegalArgumentException.class, () -> caller.request("a.*", new byte[0], LONG));
        assertThrows(IllegalArgumentException.class, () -> caller.request("a", new byte[65537], LONG));
        assertThrows(IllegalArgumentException.class, () -> publisher.serve());
        Thread.currentThread().interrupt();
        assertThrows(InterruptedException.class, () -> caller.request("a", new byte[0], LONG));
        caller.close();
        assertThrows(IllegalStateException.class, () -> caller.request("a", new byte[0], LONG));
        try (Server server = publisher.serve("a")) {
            assertTrue(server.receive(Duration.ZERO).isEmpty());
            publisher.close();
            assertThrows(IllegalStateException.class, () -> server.receive(LONG));
        }
    }
}
