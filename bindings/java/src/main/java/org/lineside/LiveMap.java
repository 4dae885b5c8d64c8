package org.lineside;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * The present state of the topics that it watches. A native thread keeps it up, which the collector never pauses, and
 * threads may share it.
 */
public final class LiveMap extends Watching {
    private static final long LOOK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private LiveMap(Config config) throws IOException {
        super(true, config);
    }

    /**
     * {@return an empty map that has joined the bus, with the {@linkplain Config#usual usual settings}}
     *
     * @throws IOException if the sockets cannot be set up
     */
    public static LiveMap open() throws IOException {
        return open(Config.usual());
    }

    /**
     * {@return an empty map that has joined the bus}
     *
     * @param config the settings
     * @throws IOException if the sockets cannot be set up
     */
    public static LiveMap open(Config config) throws IOException {
        return new LiveMap(config);
    }

    /**
     * Waits until a watch is complete.
     *
     * @param watch its id
     * @param timeout how long to wait
     * @throws TimeoutException which names those it is waiting for
     * @throws InterruptedException if the thread is interrupted
     */
    public void awaitComplete(long watch, Duration timeout) throws TimeoutException, InterruptedException {
        long began = System.nanoTime();
        for (WatchStatus status = status(watch); !status.isComplete(); status = status(watch)) {
            if (!pause(began, timeout)) {
                throw new TimeoutException("still waiting for " + status.waitingFor());
            }
        }
    }

    /**
     * {@return a key's value} Of several publishers' it is that of the one which changed it first, while that is live.
     *
     * @param topic a watched topic
     * @param key the key
     */
    public Optional<Entry> get(String topic, String key) {
        return find(topic, StateTopic.text(key)).stream().findFirst();
    }

    /**
     * {@return every value on the watched topics that match, all from one moment}
     *
     * @param pattern the topics
     */
    public List<Entry> entries(String pattern) {
        return find(pattern, null);
    }

    /**
     * Says what has changed since the last call, with only the latest value of each key, so that a slow screen stays
     * current. A stream's picture is exact at its {@link Update.InStep}.
     *
     * @param timeout how long to wait for any
     * @return none if the time ran out
     * @throws IOException if the sockets fail
     * @throws InterruptedException if the thread is interrupted, in which case no update is lost
     */
    public List<Update> changes(Duration timeout) throws IOException, InterruptedException {
        if (Thread.interrupted()) {
            throw new InterruptedException();
        }
        long began = System.nanoTime();
        List<Update> changes = takeUpdates(0);
        while (changes.isEmpty() && pause(began, timeout)) {
            changes = takeUpdates(0);
        }
        return changes;
    }

    private List<Entry> find(String topic, String key) {
        Objects.requireNonNull(topic);
        return StateReader.readAll(handle.call(address -> Native.entries(address, topic, key)), StateReader::entry);
    }

    /** Waits outside the lock, so that no look-up is held up. Says false if the time has run out. */
    private static boolean pause(long began, Duration timeout) throws InterruptedException {
        long left = Math.max(0, TimeUnit.NANOSECONDS.convert(timeout)) - (System.nanoTime() - began);
        TimeUnit.NANOSECONDS.sleep(Math.min(left, LOOK_INTERVAL_NANOS));
        return left > 0;
    }
}
