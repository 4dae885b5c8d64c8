import java.io.BufferedReader;
import java.io.InputStreamReader;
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
            subscriber.subscribe("yard.*");
            System.out.println("ready");
            subscriber.run(it -> System.out.println(it.publisher() + " " + it.epoch() + " " + describe(it)));
        }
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

    private static String describe(Event event) {
        if (event instanceof Message it) {
            String payload = HexFormat.of().formatHex(it.payloadBytes());
            return String.join(" ", "message", it.stream(), unsigned(it.seq()), it.topic(), payload);
        }
        if (event instanceof Event.Loss it) {
            String last = it.last().isPresent() ? unsigned(it.last().getAsLong()) : "open";
            String cause = it.cause().name().toLowerCase(Locale.ROOT);
            return String.join(" ", "loss", it.stream(), unsigned(it.first()), last, cause);
        }
        return event.getClass().getSimpleName();
    }

    private static String unsigned(long number) {
        return Long.toUnsignedString(number);
    }
}
