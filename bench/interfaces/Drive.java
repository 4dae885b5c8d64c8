import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import org.lineside.*;

/** The load of drive.rs, through Java. */
public class Drive {
    static int done;

    public static void main(String[] args) throws Exception {
        int count = Integer.parseInt(args[1]);
        byte[][] payloads = new byte[26][Integer.parseInt(args[2])];
        for (int n = 0; n < 26; n++) Arrays.fill(payloads[n], (byte) ('a' + n));
        if (args[0].equals("pub")) {
            try (Publisher publisher = Publisher.open("p0")) {
                Topic topic = publisher.declare("t.0");
                double rate = Double.parseDouble(args[3]);
                for (long began = System.nanoTime(); done < count; Thread.sleep(1)) {
                    double due = Math.min(count, (System.nanoTime() - began) / 1e9 * rate);
                    for (; done < due; done++) topic.publish(payloads[done % 26]);
                }
            }
            return;
        }
        ByteBuffer[] expected = Arrays.stream(payloads).map(ByteBuffer::wrap).toArray(ByteBuffer[]::new);
        Subscriber subscriber = Subscriber.open();
        subscriber.subscribe("t.*");
        while (done < count) {
            subscriber.poll(Duration.ofMillis(20), event -> {
                if (event instanceof Event.Loss
                        || event instanceof Message message && !message.payload().equals(expected[done++ % 26])) {
                    System.err.println("a loss or a wrong message after " + done);
                    System.exit(1);
                }
            });
        }
        Runtime.getRuntime().halt(0);
    }
}
