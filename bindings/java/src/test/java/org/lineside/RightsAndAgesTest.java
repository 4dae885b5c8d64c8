package org.lineside;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RightsAndAgesTest extends OnPrivateBus {
    @Test
    void aRefusedPublisherIsNamedToASubscriberAndAWatcher(@TempDir Path directory) throws Exception {
        Path list = Files.writeString(directory.resolve("list"), "rules = [{ pattern = 'td', names = ['south'] }]");
        Config listed = CONFIG.with("publishers_file", list.toString());
        try (Subscriber desk = Subscriber.open(listed);
                Watcher watcher = Watcher.open(listed)) {
            desk.subscribe("td");
            long watch = watcher.watch("td");
            publisher.declareState("td").put("K", new byte[1]);
            publisher.markComplete();
            awaitWithoutMessages(desk, new Event.Refused("north", publisher.epoch(), "127.0.0.1", "td"));
            List<Update> seen = new ArrayList<>();
            while (!seen.contains(new Update.Offender(watch, "north", "127.0.0.1", "td"))) {
                watcher.poll(LONG, seen::add);
            }
            assertTrue(seen.stream().noneMatch(Update.Put.class::isInstance));
        }
    }

    @Test
    void aMessageThatWaitsBeyondMaxAgeIsANotice() throws Exception {
        assertThrows(IllegalArgumentException.class, () -> subscriber.subscribeWithin("a", Duration.ofSeconds(-1)));
        subscriber.subscribeWithin("position", Duration.ofMillis(50));
        publisher.declare("position").publish(new byte[1]);
        publisher.flush();
        Thread.sleep(200);
        awaitWithoutMessages(
                subscriber,
                new Event.Loss("north", publisher.epoch(), "position", 1, OptionalLong.of(1), Event.Cause.TOO_OLD));
    }

    @Test
    void aPublisherRefusesATopicOutsideItsScope() throws Exception {
        try (Publisher timetable = Publisher.open("timetable", CONFIG.with("scope", "timetable.>,alarm"))) {
            timetable.declare("timetable.today");
            Exception refusal = assertThrows(IllegalArgumentException.class, () -> timetable.declare("signal.17"));
            assertTrue(refusal.getMessage().contains("scope"));
        }
    }

    private static void awaitWithoutMessages(Subscriber desk, Event notice) throws Exception {
        List<Event> seen = new ArrayList<>();
        while (!seen.contains(notice)) {
            desk.poll(LONG, seen::add);
            assertTrue(seen.stream().noneMatch(Message.class::isInstance));
        }
    }
}
