package org.lineside;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

/** A publisher that cannot keep up. */
class BackPressureTest extends OnPrivateBus {
    private static final byte[] MESSAGE = new byte[100_000];

    @Test
    void aCallThatMayNotWaitTakesNothingAndOneThatMayTakesTheNextNumber() throws IOException {
        try (Publisher bulk = Publisher.open("bulk", CONFIG.with("max_rate", "4MB"))) {
            Topic topic = bulk.declare("bulk.file");
            ByteBuffer buffer = ByteBuffer.wrap(MESSAGE);
            long published = 0;
            while (topic.tryPublish(buffer.clear()) != Publisher.BUSY) {
                assertTrue(++published < 1000);
            }
            assertEquals(0, buffer.position());
            assertEquals(published + 1, topic.publish(buffer));
            StateTopic state = bulk.declareState("bulk.state");
            assertEquals(1, state.put("k", MESSAGE));
            assertEquals(2, state.delete("k"));
        }
    }

    @Test
    void anInterruptEndsAWaitAndStaysSet() throws IOException {
        try (Publisher bulk = Publisher.open("bulk", CONFIG.with("max_rate", "4MB"))) {
            Topic topic = bulk.declare("bulk.file");
            Thread.currentThread().interrupt();
            assertThrows(UncheckedIOException.class, () -> {
                for (int count = 0; count < 1000; count++) {
                    topic.publish(MESSAGE);
                }
            });
            assertTrue(Thread.interrupted());
        }
    }
}
