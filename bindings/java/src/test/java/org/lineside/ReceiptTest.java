package org.lineside;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class ReceiptTest extends OnPrivateBus {
    @Test
    void theReceiptCanBeHadAfterATryBlock() throws Exception {
        Publisher south = Publisher.open("south", CONFIG.with("close_linger", "3s"));
        try (south) {
            south.declare("signal.18").publish(new byte[1]);
            receive(1);
        }
        assertEquals(new Receipt(1, 0, 0, "1 confirmed, 0 lost, 0 unheard"), south.closeWithReceipt());
        assertTrue(south.closeWithReceipt().isClean());
    }
}
