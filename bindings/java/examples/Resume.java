import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.time.Duration;
import org.lineside.Config;
import org.lineside.DurableSubscriber;
import org.lineside.Event;
import org.lineside.Message;
import org.lineside.Start;

/** Prints every change to the timetable. Each run goes on from the bookmark that the last one saved. */
public class Resume {
    public static void main(String[] arguments) throws Exception {
        Start start = Start.now().unlessSavedIn(Path.of("desk.bookmark"));
        try (DurableSubscriber desk = DurableSubscriber.open(Config.usual(), start, "timetable.>")) {
            while (true) {
                Event event = desk.next(Duration.ofSeconds(1)).orElse(null);
                if (event == null) continue;
                if (event instanceof Message it) System.out.println(it.topic() + ": " + UTF_8.decode(it.payload()));
                else System.err.println(event);
                desk.save(); // This waits for the disk, so a busy desk should save only a few times a second.
            }
        }
    }
}
