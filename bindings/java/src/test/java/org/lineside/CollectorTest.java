package org.lineside;

import static org.junit.jupiter.api.Assertions.assertFalse;

import java.lang.ref.WeakReference;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CollectorTest extends OnPrivateBus {
    @Test
    void aPublisherThatHasBeenCollectedStillGivesItsState() throws Exception {
        // It cannot be closed, so it has a bus to itself.
        Config apart = CONFIG.with("bus", "collected");
        Publisher layout = Publisher.open("layout", apart);
        layout.declareState("layout").put("N17", new byte[1]);
        layout.markComplete();
        WeakReference<Publisher> weak = new WeakReference<>(layout);
        for (layout = null; !weak.refersTo(null); Thread.sleep(200)) {
            System.gc();
        }
        try (LiveMap live = LiveMap.open(apart)) {
            live.awaitComplete(live.watch("layout", "layout"), Duration.ofSeconds(30));
            assertFalse(live.entries("layout").isEmpty());
        }
    }
}
