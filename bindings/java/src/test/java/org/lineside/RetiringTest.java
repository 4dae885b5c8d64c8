package org.lineside;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetiringTest extends OnPrivateBus {
    @Test
    void retiredTopicsEndAfterTheirLastMessagesAndTheOthersKeepTheirNames() throws Exception {
        try (Publisher trains = Publisher.open("trains", CONFIG)) {
            List<String> expected = new ArrayList<>(), seen = new ArrayList<>();
            for (int n = 0; n < 20; n++) {
                List<Topic> topics = trains.declareStream("signal", List.of("signal.stays", "signal." + n));
                topics.forEach(topic -> topic.publish(new byte[1]));
                topics.get(1).retire();
                assertThrows(IllegalArgumentException.class, () -> topics.get(1).publish(new byte[1]));
                expected.addAll(List.of("signal.stays", "signal." + n, "retired signal." + n));
            }
            while (seen.size() < expected.size()) {
                subscriber.poll(LONG, event -> {
                    if (event instanceof Message message) {
                        seen.add(message.topic());
                    } else if (event instanceof Event.Retired retired) {
                        seen.add("retired " + retired.topic());
                    }
                });
            }
            assertEquals(expected, seen);
        }
    }
}
