import java.nio.ByteBuffer;
import java.time.Duration;
import org.lineside.Event;
import org.lineside.Message;
import org.lineside.Subscriber;

/** See desk.rs. With -Dborrow=true it allocates nothing. */
public class Desk {
    private static long messages, losses, sum;

    public static void main(String[] topics) throws Exception {
        try (Subscriber subscriber = Subscriber.open()) {
            for (String topic : topics) {
                subscriber.subscribe(topic);
            }
            System.out.println("ready");
            if (Boolean.getBoolean("borrow")) {
                for (Duration aWhile = Duration.ofHours(1); ; ) {
                    subscriber.pollBorrowed(aWhile, Desk::take);
                }
            }
            subscriber.run(Desk::take);
        }
    }

    private static void take(Event event) {
        if (event instanceof Message message) {
            ByteBuffer payload = message.borrowPayload();
            sum += message.topic().length() + Byte.toUnsignedInt(payload.get(payload.limit() - 1));
            if (++messages % 100_000 == 0) {
                System.out.println(messages + " " + losses + " " + sum);
            }
        } else if (event instanceof Event.Loss) {
            losses++;
        }
    }
}
