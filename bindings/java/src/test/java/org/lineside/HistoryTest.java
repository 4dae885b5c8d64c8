package org.lineside;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryTest extends OnPrivateBus {
    private static int nextLength(DurableSubscriber desk) throws Exception {
        while (true) {
            Event event = desk.next(LONG).orElseThrow();
            assertFalse(event instanceof Event.Loss, event::toString);
            if (event instanceof Message message) {
                return message.payload().remaining();
            }
        }
    }

    @Test
    void aDeskGoesOnFromItsFileOrItsText(@TempDir Path folder) throws Exception {
        Config config = CONFIG.with("bus", "history").with("history_dir", folder.toString());
        Start saved = Start.now().unlessSavedIn(folder.resolve("desk.bookmark"));
        try (Publisher timetable = Publisher.open("timetable", config)) {
            String bookmark;
            try (DurableSubscriber desk = DurableSubscriber.open(config, saved, "timetable.>")) {
                for (int length : new int[] {1, 1 << 20, 3}) {
                    timetable.declare("timetable.north").publish(new byte[length]);
                }
                assertEquals(new HistoryProgress(3, 3, 0, 0), timetable.syncHistory(LONG));
                assertEquals(1, nextLength(desk));
                desk.save();
                assertEquals(1 << 20, nextLength(desk));
                bookmark = desk.bookmark();
            }
            Start[] starts = {Start.at(Instant.EPOCH), saved, Start.after(bookmark)};
            int[] lengths = {1, 1 << 20, 3};
            for (int index = 0; index < starts.length; index++) {
                try (DurableSubscriber desk = DurableSubscriber.open(config, starts[index], "timetable.>")) {
                    assertEquals(lengths[index], nextLength(desk));
                }
            }
            assertThrows(IllegalArgumentException.class, () -> DurableSubscriber.open(config, saved, "signal.>"));
        }
        assertThrows(IllegalArgumentException.class, () -> DurableSubscriber.open(config, Start.after("x"), "a"));
        assertThrows(IllegalArgumentException.class, () -> publisher.syncHistory(LONG));
    }
}
