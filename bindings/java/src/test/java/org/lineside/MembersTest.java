package org.lineside;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MembersTest extends OnPrivateBus {
    @Test
    void membersAreMergedAndOneThatLosesItsSourceIsALostSpare() throws Exception {
        try (Publisher a = Publisher.openMember("feed", "a", LONG, CONFIG);
                Publisher b = Publisher.openMember("feed", "b", LONG, CONFIG)) {
            assertThrows(IllegalArgumentException.class, () -> a.declare("signal.9").publish(new byte[1]));
            a.declare("signal.9").publishNumbered(7, new byte[1]);
            b.declare("signal.9").publishNumbered(7, new byte[1]);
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
}
