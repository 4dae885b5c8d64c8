import java.nio.charset.StandardCharsets;
import org.lineside.Publisher;
import org.lineside.Topic;

/** Publishes a signal's aspect once a second, ten times. */
public class Publish {
    public static void main(String[] arguments) throws Exception {
        try (Publisher publisher = Publisher.open("signals-north")) {
            Topic signal = publisher.declare("signal.north.017");
            for (int second = 0; second < 10; second++) {
                signal.publish((second % 2 == 0 ? "clear" : "danger").getBytes(StandardCharsets.UTF_8));
                Thread.sleep(1000);
            }
        }
    }
}
