import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.lineside.Event;
import org.lineside.Message;
import org.lineside.Publisher;
import org.lineside.Subscriber;
import org.lineside.Topic;
import org.lineside.Update;
import org.lineside.Watcher;

/** Java's part in tests/scenes.rs, which describes it. */
public class Scene {
    public static void main(String[] arguments) throws Exception {
        if (arguments[0].equals("feed")) {
            feed();
        } else if (arguments[0].equals("watcher")) {
            Watcher watcher = Watcher.open();
            long watch = watcher.watch("scene", "feed");
            onOtherThreads(() -> watcher.status(watch), watcher::close);
            watcher.run(Scene::show);
        } else {
            Subscriber subscriber = Subscriber.open();
            if (arguments[0].equals("max_age")) {
                subscriber.subscribeWithin("scene", java.time.Duration.ofMillis(500));
            } else {
                subscriber.subscribe("scene");
            }
            onOtherThreads(subscriber::counters, subscriber::close);
            System.out.println("ready");
            subscriber.run(Scene::show);
        }
        System.out.println("closed");
    }

    static void feed() throws Exception {
        try (Publisher publisher = Publisher.open("feed")) {
            Topic topic = publisher.declare("scene");
            Runnable publish = () -> IntStream.range(0, 250).forEach(sent -> topic.publish(new byte[1]));
            List<Thread> threads = Stream.generate(() -> new Thread(publish)).limit(4).toList();
            threads.forEach(Thread::start);
            for (Thread thread : threads) {
                thread.join();
            }
        }
    }

    static void onOtherThreads(Runnable ask, Runnable close) {
        Thread reader = Thread.currentThread();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            close.run();
            while (reader.isAlive()) {
                LockSupport.parkNanos(1_000_000);
            }
        }));
        Thread asker = new Thread(() -> {
            for (; ; LockSupport.parkNanos(1_000_000)) {
                ask.run();
            }
        });
        asker.setUncaughtExceptionHandler((thread, closed) -> {});
        asker.setDaemon(true);
        asker.start();
    }

    static void show(Object item) {
        if (item instanceof Message it) {
            take(it.seq(), it.payload());
        } else if (item instanceof Update.Put it) {
            take(it.seq().getAsLong(), it.value());
        } else if (item instanceof Event.Loss it) {
            System.out.println("loss " + it.first() + " " + it.last().getAsLong());
        } else if (item instanceof Update.Synced) {
            System.out.println("ready");
        } else if (item instanceof Update.Stale || item instanceof Event.Behind it && it.topic().equals("scene")) {
            System.out.println("grey");
        } else if (item instanceof Update.Fresh || item.equals(new Event.Current("scene"))) {
            System.out.println("live");
        }
    }

    static void take(long seq, ByteBuffer bytes) {
        System.out.println("item " + seq + " " + bytes.remaining());
        try {
            System.in.readNBytes(bytes.get() == 'p' ? 1 : 0);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }
}
