import java.nio.charset.StandardCharsets;
import org.lineside.Event;
import org.lineside.Message;
import org.lineside.Subscriber;

/** Prints the aspects of every signal 017, and every notice, with a warning whenever one may be stale. */
public class Subscribe {
    public static void main(String[] arguments) throws Exception {
        try (Subscriber subscriber = Subscriber.open()) {
            subscriber.subscribe("signal.*.017");
            subscriber.run(event -> {
                if (event instanceof Message message) {
                    System.out.println(message.topic() + ": " + StandardCharsets.UTF_8.decode(message.payload()));
                } else if (event instanceof Event.Behind behind) {
                    System.err.println(behind.topic() + " may be stale");
                } else if (event instanceof Event.Current current) {
                    System.err.println(current.topic() + " is live again");
                } else {
                    System.err.println(event);
                }
            });
        }
    }
}
