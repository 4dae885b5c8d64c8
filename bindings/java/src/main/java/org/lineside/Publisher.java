package org.lineside;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;

/**
 * Publishes messages, and keeps them repairable for the length of its window.
 *
 * <p>Heartbeats and repairs come from a native thread that the collector never pauses, and the window is outside the
 * heap. Threads may share a publisher. It stays on the bus until it is closed, whether or not the program still refers
 * to it. Close it before the program ends, or subscribers will take it to have crashed.
 */
public final class Publisher implements AutoCloseable {
    /** The longest message, in bytes. */
    public static final int MAX_MESSAGE_BYTES = 1 << 20;

    /** What a call that does not wait returns in place of a number, when it would have had to. */
    public static final long BUSY = 0;

    private static final long PAUSE_NANOS = 500_000;

    private final Handle handle;
    private final Epoch epoch;
    private volatile Receipt receipt;
    /** For buffers that show no array. The handle guards it. */
    private byte[] scratch = {};

    private Publisher(long address) {
        handle = new Handle(address, closing -> receipt = Receipt.parse(Native.closePublisher(closing)), new ReentrantLock());
        epoch = new Epoch(handle.call(Native::epoch));
    }

    /**
     * {@return a new epoch of a publisher, with the {@linkplain Config#usual usual settings}}
     *
     * @param name which no other live process on the bus should use
     * @throws IOException if the sockets cannot be set up
     */
    public static Publisher open(String name) throws IOException {
        return open(name, Config.usual());
    }

    /**
     * {@return a new epoch of a publisher}
     *
     * @param name which no other live process on the bus should use
     * @param config the settings
     * @throws IOException if the sockets cannot be set up
     */
    public static Publisher open(String name, Config config) throws IOException {
        return new Publisher(Native.openPublisher(Objects.requireNonNull(name), config.file, config.settings));
    }

    /**
     * {@return a new epoch of a publisher that promises signs of life}
     *
     * @param name which no other live process on the bus should use
     * @param aliveWithin its topics are stale unless it publishes or calls {@link #alive} so often: 100 ms to a day
     * @param config the settings
     * @throws IOException if the sockets cannot be set up
     */
    public static Publisher open(String name, Duration aliveWithin, Config config) throws IOException {
        return openAs(name, null, 0, aliveWithin, config);
    }

    /**
     * {@return one of several publishers of the same source, which desks see as one} It numbers all that it publishes,
     * in one sequence for all the feed's topics.
     *
     * @param feed the name that they share
     * @param member its own name among them
     * @param run at least 1, and the same at all members. It must rise whenever the source's numbers begin again, its
     *     log is rewritten, or the program changes what it publishes
     * @param aliveWithin it is not live unless it is level with its source so often, and calls {@link #alive} then: 100
     *     ms to a day
     * @param config the settings
     * @throws IOException if the sockets cannot be set up
     */
    public static Publisher openMember(String feed, String member, long run, Duration aliveWithin, Config config)
            throws IOException {
        return openAs(feed, Objects.requireNonNull(member), run, aliveWithin, config);
    }

    private static Publisher openAs(String name, String member, long run, Duration time, Config config)
            throws IOException {
        Objects.requireNonNull(name);
        return new Publisher(Native.openPublisherAs(name, member, run, time.toNanos(), config.file, config.settings));
    }

    /**
     * {@return a topic that is a stream of its own} It may be declared again.
     *
     * @param topic dotted tokens, such as {@code "signal.north.017"}
     */
    public Topic declare(String topic) {
        Objects.requireNonNull(topic);
        return new Topic(this, topic, handle.call(address -> Native.declare(address, topic)));
    }

    /**
     * {@return a server, which takes requests from {@linkplain Caller callers}} It has a native thread, and takes one of
     * {@code unicast_ports}. It closes when this publisher does. That of a member takes requests only while the member is
     * level with its source.
     *
     * @param patterns which topics it serves. They need not be declared
     * @throws IOException if the sockets cannot be set up
     */
    public Server serve(String... patterns) throws IOException {
        String joined = String.join(" ", List.of(patterns));
        long address = handle.acquire();
        try {
            return new Server(Native.serve(address, joined));
        } finally {
            handle.release();
        }
    }

    /**
     * {@return topics that form one stream, so that their messages keep their order against each other}
     *
     * @param stream the name by which losses are reported
     * @param topics none of which may belong to another stream
     */
    public List<Topic> declareStream(String stream, List<String> topics) {
        Objects.requireNonNull(stream);
        String[] names = List.copyOf(topics).toArray(String[]::new);
        int[] ids = new int[names.length];
        long address = handle.acquire();
        try {
            Native.declareStream(address, stream, names, ids);
        } finally {
            handle.release();
        }
        return IntStream.range(0, ids.length).mapToObj(index -> new Topic(this, names[index], ids[index])).toList();
    }

    /**
     * {@return a topic that keeps state} No desk is given any of this publisher's state until {@link #markComplete}.
     *
     * @param topic dotted tokens, such as {@code "signal.north"}
     */
    public StateTopic declareState(String topic) {
        Objects.requireNonNull(topic);
        return new StateTopic(this, topic, handle.call(address -> Native.declareState(address, topic)));
    }

    /** Says that what has been put so far is the whole state. Call it once, and at once if there is nothing to load. */
    public void markComplete() {
        long address = handle.acquire();
        try {
            Native.markComplete(address);
        } finally {
            handle.release();
        }
    }

    /**
     * For a member: its source has nothing to publish from the last number up to and including this one.
     *
     * @param number no lower than the last
     */
    public void skipTo(long number) {
        long address = handle.acquire();
        try {
            Native.skipTo(address, number);
        } finally {
            handle.release();
        }
    }

    /**
     * For a member: it reads on from the event after this number, and knows nothing of any that it has passed over. It
     * vouches for nothing until this call, or its first number, has given it a position.
     *
     * @param number no lower than the last
     */
    public void resumeAfter(long number) {
        long address = handle.acquire();
        try {
            Native.resumeAfter(address, number);
        } finally {
            handle.release();
        }
    }

    /** For a member: its run has no more events. Close it afterwards. A close alone ends only this member. */
    public void finish() {
        long address = handle.acquire();
        try {
            Native.finish(address);
        } finally {
            handle.release();
        }
    }

    /** Says that all that the source has given is published. Call it from the thread that reads the source. */
    public void alive() {
        long address = handle.acquire();
        try {
            Native.alive(address);
        } finally {
            handle.release();
        }
    }

    /** Makes its topics stale at once, until it next calls {@link #alive} or, if it is no member, publishes. */
    public void sourceGone() {
        long address = handle.acquire();
        try {
            Native.sourceGone(address);
        } finally {
            handle.release();
        }
    }

    /** Sends what has been published. It is never needed, but at the end of a burst it saves a little latency. */
    public void flush() {
        long address = handle.acquire();
        try {
            Native.flush(address);
        } finally {
            handle.release();
        }
    }

    /**
     * For a publisher with a {@code history_dir}: waits until all that has been published is on disk, the time is up or
     * the thread is interrupted. The interrupt stays set.
     * It is never needed, since the history is synced every 50 ms. Call it before telling a source that it may forget
     * something, and compare {@code onDisk} with {@code published}.
     *
     * @param timeout how long to wait. With zero it only looks
     * @return how far the history has got
     */
    public HistoryProgress syncHistory(Duration timeout) {
        long timeoutNanos = TimeUnit.NANOSECONDS.convert(timeout);
        long[] found = new long[4];
        NativeHistory.syncHistory(handle.call(NativeHistory::historyOf), timeoutNanos, found);
        return new HistoryProgress(found[0], found[1], found[2], found[3]);
    }

    /** {@return the epoch that subscribers see in this publisher's events} */
    public Epoch epoch() {
        return epoch;
    }

    /** {@return whether another live process has ever been heard using this name} */
    public boolean hasTwin() {
        return handle.call(Native::hasTwin);
    }

    /** {@return what has happened so far, under the names that {@code lineside stat} uses} */
    public Map<String, Long> counters() {
        return Native.parseCounters(handle.call(Native::publisherCounters));
    }

    /**
     * Ends every stream exactly, and stays to repair the last messages until they have left the window, or for
     * {@code close_linger}. It may be repeated.
     *
     * @throws IllegalStateException if the kernel refused to send, so that messages may never have left this host
     */
    @Override
    public void close() {
        handle.close();
    }

    /**
     * {@return what the desks have reported, after a {@linkplain #close close}} It closes the publisher first, if that is
     * still open. So it may be called in place of {@code close}, or after a {@code try} block that has called it.
     *
     * @throws IllegalStateException if the kernel refused to send, so that messages may never have left this host
     */
    public Receipt closeWithReceipt() {
        close();
        if (receipt == null) {
            throw new IllegalStateException("an earlier close failed, so there is no receipt");
        }
        return receipt;
    }

    /** Waits a moment before a call that was {@link #BUSY} is made again. */
    static void pause() {
        LockSupport.parkNanos(PAUSE_NANOS);
        if (Thread.currentThread().isInterrupted()) {
            throw new UncheckedIOException(new InterruptedIOException("interrupted while waiting for the link"));
        }
    }

    long publish(int topic, byte[] bytes, int offset, int length) {
        requireFits(length);
        long address = handle.acquire();
        try {
            return Native.publish(address, topic, bytes, offset, length);
        } finally {
            handle.release();
        }
    }

    void retire(int topic) {
        long address = handle.acquire();
        try {
            Native.retire(address, topic);
        } finally {
            handle.release();
        }
    }

    void retireNumbered(int topic, long number) {
        long address = handle.acquire();
        try {
            Native.retireNumbered(address, topic, number);
        } finally {
            handle.release();
        }
    }

    /** A null value deletes the key. */
    long change(int topic, String key, byte[] value) {
        requireFits(value == null ? 0 : value.length);
        long address = handle.acquire();
        try {
            return Native.change(address, topic, key, value);
        } finally {
            handle.release();
        }
    }

    long publishThroughScratch(int topic, ByteBuffer buffer) {
        int length = requireFits(buffer.remaining());
        long address = handle.acquire();
        try {
            if (scratch.length < length) {
                scratch = new byte[2 * length];
            }
            buffer.get(buffer.position(), scratch, 0, length);
            return Native.publish(address, topic, scratch, 0, length);
        } finally {
            handle.release();
        }
    }

    /** The library would refuse it too, but only after it had been copied. */
    private static int requireFits(int length) {
        if (length > MAX_MESSAGE_BYTES) {
            throw new IllegalArgumentException(length + " bytes are over the limit of " + MAX_MESSAGE_BYTES);
        }
        return length;
    }

    boolean tryNumbered(int topic, long number, String key, byte[] bytes) {
        long address = handle.acquire();
        try {
            return Native.sendNumbered(address, topic, number, key, bytes) != BUSY;
        } finally {
            handle.release();
        }
    }

    void numbered(int topic, long number, String key, byte[] bytes) {
        while (!tryNumbered(topic, number, key, bytes)) {
            pause();
        }
    }
}
