import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import org.lineside.Event;
import org.lineside.Message;
import org.lineside.Publisher;
import org.lineside.Subscriber;
import org.lineside.Topic;

/** See peer.rs. */
public class Peer {
    public static void main(String[] arguments) throws Exception {
        if (arguments[0].equals("publish")) {
            publish(arguments[1]);
            return;
        }
        try (Subscriber subscriber = Subscriber.open()) {
            boolean rewinds = System.getenv("PEER_REWINDS") != null;
            subscriber.subscribe(rewinds ? "yard.up" : "yard.*");
            System.out.println("ready");
            if (rewinds) {
                rewind(subscriber);
            }
            subscriber.run(event -> System.out.println(source(event) + " " + describe(event) + dawdle(event)));
        }
    }

    private static void rewind(Subscriber subscriber) throws Exception {
        boolean[] isDue = {false};
        while (!isDue[0]) {
            subscriber.poll(
                    Duration.ofSeconds(1), event -> isDue[0] |= event instanceof Message it && it.payloadBytes().length > 0);
        }
        subscriber.subscribe("yard.down", Duration.ofSeconds(300));
    }

    private static void publish(String name) throws Exception {
        try (Publisher publisher = Publisher.open(name)) {
            List<Topic> topics = publisher.declareStream("yard", List.of("yard.up", "yard.down"));
            System.out.println(publisher.epoch());
            BufferedReader input = new BufferedReader(new InputStreamReader(System.in));
            int count = 0;
            for (String line; (line = input.readLine()) != null; count++) {
                topics.get(count % 2).publish(HexFormat.of().parseHex(line));
            }
        }
    }

    private static String source(Event event) {
        return event instanceof Event.FromPublisher it ? it.publisher() + " " + it.epoch() : "-";
    }

    private static String dawdle(Event event) {
        String delay = System.getenv("PEER_DELAY_MS");
        if (delay == null || !(event instanceof Message message)) {
            return "";
        }
        try {
            Thread.sleep(Long.parseLong(delay));
        } catch (InterruptedException never) {
            throw new AssertionError(never);
        }
        return " " + message.age().toMillis();
    }

    private static String describe(Event event) {
        if (event instanceof Message it) {
            String payload = HexFormat.of().formatHex(it.payloadBytes());
            return String.join(" ", "message", it.stream(), unsigned(it.seq()), it.topic(), payload);
        }
        if (event instanceof Event.Loss it) {
            String last = it.last().isPresent() ? unsigned(it.last().getAsLong()) : "open";
            String cause = it.cause().name().toLowerCase(Locale.ROOT);
            String topic = it.topic().map(name -> " " + name).orElse("");
            return String.join(" ", "loss", it.stream(), unsigned(it.first()), last, cause) + topic;
        }
        if (event instanceof Event.Behind it) {
            return "Behind " + it.topic() + " " + it.lag().toMillis();
        }
        if (event instanceof Event.Current it) {
            return "Current " + it.topic();
        }
        if (event instanceof Event.Blackout it) {
            return "Blackout " + it.length().toMillis();
        }
        if (event instanceof Event.Deaf it) {
            return "Deaf " + it.cause().name().toLowerCase(Locale.ROOT);
        }
        if (event instanceof Event.PathDown it) {
            return "PathDown " + it.interfaceName() + " " + it.cause().name().toLowerCase(Locale.ROOT);
        }
        if (event instanceof Event.PathUp it) {
            return "PathUp " + it.interfaceName();
        }
        return event.getClass().getSimpleName();
    }

    private static String unsigned(long number) {
        return Long.toUnsignedString(number);
    }
}
