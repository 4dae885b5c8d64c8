import java.nio.charset.StandardCharsets;
import org.lineside.Message;
import org.lineside.Subscriber;

/** Prints the aspects of every signal 017, and every notice about their publishers. */
public class Subscribe {
    public static void main(String[] arguments) throws Exception {
        try (Subscriber subscriber = Subscriber.open()) {
            subscriber.subscribe("signal.*.017");
            subscriber.run(event -> {
                if (event instanceof Message message) {
                    System.out.println(message.topic() + ": " + StandardCharsets.UTF_8.decode(message.payload()));
                } else {
                    System.err.println(event);
                }
            });
        }
    }
}
