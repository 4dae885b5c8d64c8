import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.lineside.Message;
import org.lineside.Publisher;
import org.lineside.StateTopic;
import org.lineside.Subscriber;
import org.lineside.Update;
import org.lineside.Watcher;

/** Polls with no room in the heap for the next value, and then with room. It prints what was skipped. */
public class FullHeap {
    static long got;
    static long last;

    public static void main(String[] arguments) throws Exception {
        try (Publisher publisher = Publisher.open("feed");
                Subscriber subscriber = Subscriber.open();
                Watcher watcher = Watcher.open()) {
            StateTopic first = publisher.declareState("first");
            StateTopic second = publisher.declareState("second");
            publisher.markComplete();
            subscriber.subscribe("first");
            for (long watch = watcher.watch("second", "feed"); !watcher.status(watch).isComplete(); ) {
                watcher.poll(Duration.ofMillis(10), FullHeap::count);
            }
            System.out.println(skipped(first, () -> subscriber.poll(Duration.ofSeconds(1), FullHeap::count)));
            System.out.println(skipped(second, () -> watcher.poll(Duration.ofSeconds(1), FullHeap::count)));
        }
    }

    static long skipped(StateTopic topic, Callable<Integer> poll) throws Exception {
        got = last = 0;
        // This loads the classes.
        pollUntil(topic.put("key", new byte[1]), poll);
        topic.put("key", new byte[1_000_000]);
        List<byte[]> ballast = new ArrayList<>(1000);
        try {
            while (true) {
                ballast.add(new byte[900_000]);
            }
        } catch (OutOfMemoryError full) {
            try {
                pollUntil(2, poll);
            } catch (OutOfMemoryError expected) {
                ballast.clear();
            }
        }
        if (!ballast.isEmpty()) {
            throw new AssertionError("the heap had room");
        }
        pollUntil(topic.put("key", new byte[1]), poll);
        return last - got;
    }

    static void pollUntil(long seq, Callable<Integer> poll) throws Exception {
        while (last < seq) {
            poll.call();
        }
    }

    static void count(Object item) {
        if (item instanceof Message || item instanceof Update.Put) {
            last = item instanceof Message it ? it.seq() : ((Update.Put) item).seq().getAsLong();
            got++;
        }
    }
}
