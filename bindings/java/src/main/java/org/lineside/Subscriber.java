package org.lineside;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;

/**
 * Receives one ordered sequence of messages and notices.
 *
 * <p>While the program is away, or stopped by its collector, a native thread reads on. Events wait for a window, and
 * after that become loss notices. One thread at a
 * time may poll, and any may subscribe, unsubscribe or close, as may the handler.
 */
public final class Subscriber implements AutoCloseable {
    private final Handle handle;
    private final AtomicBoolean isPolling = new AtomicBoolean();
    private final Batch batch = new Batch();

    private Subscriber(long address) {
        // The lock is fair, or a thread that polls without pause would shut the others out.
        handle = new Handle(address, Native::closeSubscriber, new ReentrantLock(true));
        handle.closeWith(this);
    }

    /**
     * {@return a subscriber that has joined the bus, with the {@linkplain Config#usual usual settings}}
     *
     * @throws IOException if the sockets cannot be set up
     */
    public static Subscriber open() throws IOException {
        return open(Config.usual());
    }

    /**
     * {@return a subscriber that has joined the bus}
     *
     * @param config the settings
     * @throws IOException if the sockets cannot be set up
     */
    public static Subscriber open(Config config) throws IOException {
        return new Subscriber(Native.openSubscriber(config.file, config.settings));
    }

    /**
     * Asks for everything published from now on, by any publisher, on the matching topics.
     *
     * @param pattern in which {@code *} stands for one token, and a final {@code >} for one or more
     * @return an id for {@link #unsubscribe}
     */
    public long subscribe(String pattern) {
        return subscribe(pattern, Duration.ZERO);
    }

    /**
     * Like {@link #subscribe(String)}, but starts in the past, as far as the publishers' windows reach.
     *
     * @param pattern the topics
     * @param rewind how long ago to start
     * @return an id for {@link #unsubscribe}
     */
    public long subscribe(String pattern, Duration rewind) {
        Objects.requireNonNull(pattern);
        if (rewind.isNegative()) {
            throw new IllegalArgumentException("cannot rewind by " + rewind);
        }
        return handle.call(address -> Native.subscribe(address, pattern, TimeUnit.NANOSECONDS.convert(rewind)));
    }

    /**
     * Like {@link #subscribe(String)}, for the present rather than the past. What cannot come within {@code maxAge} is
     * named in a loss, as {@link Event.Cause#TOO_OLD}, and is not fetched. Of the subscriptions that select a topic, the
     * most patient counts.
     *
     * @param pattern the topics
     * @param maxAge how old a message may be when it is handed over, at least 10 ms
     * @return an id for {@link #unsubscribe}
     */
    public long subscribeWithin(String pattern, Duration maxAge) {
        Objects.requireNonNull(pattern);
        return handle.call(address -> Native.subscribeWithin(address, pattern, TimeUnit.NANOSECONDS.convert(maxAge)));
    }

    /**
     * Ends a subscription. A batch that has been begun is still finished.
     *
     * <p>Delivery stops here. A topic that was behind gets one open loss, as {@link Event.Cause#UNSUBSCRIBED}, for what
     * was still to come.
     *
     * @param subscription what {@code subscribe} returned
     * @return whether it existed
     */
    public boolean unsubscribe(long subscription) {
        return handle.call(address -> Native.unsubscribe(address, subscription));
    }

    /**
     * Gives the events that wait to a handler, on this thread, for up to a second.
     *
     * <p>If the handler turns slow, {@link Event.Behind} is put in before the first message that is too old.
     * If it throws, that event counts as handled, and the next poll begins with the one after it.
     *
     * @param timeout how long to wait for the first event
     * @param handler takes each event, and may keep it
     * @return how many there were: 0 if the time ran out, and -1 if the subscriber has been closed
     * @throws IOException if the sockets fail
     * @throws InterruptedException if the thread is interrupted, in which case no event is lost
     */
    public int poll(Duration timeout, Consumer<? super Event> handler) throws IOException, InterruptedException {
        return poll(timeout, true, handler);
    }

    /**
     * Like {@link #poll}, but allocates nothing for a message: the handler is lent the same {@link Message} object
     * every time, and must not keep it. Read its bytes with {@link Message#borrowPayload}.
     *
     * @param timeout how long to wait for the first event
     * @param handler takes each event, and may keep any but a message
     * @return as for {@link #poll}
     * @throws IOException if the sockets fail
     * @throws InterruptedException if the thread is interrupted, in which case no event is lost
     */
    public int pollBorrowed(Duration timeout, Consumer<? super Event> handler)
            throws IOException, InterruptedException {
        return poll(timeout, false, handler);
    }

    /**
     * Polls until the subscriber is closed.
     *
     * @param handler as for {@link #poll}
     * @throws IOException if the sockets fail
     * @throws InterruptedException if the thread is interrupted, in which case no event is lost
     */
    public void run(Consumer<? super Event> handler) throws IOException, InterruptedException {
        Duration aWhile = Duration.ofHours(1);
        while (handle.isOpen()) {
            poll(aWhile, handler);
        }
    }

    /**
     * Says how live the picture of a topic is. The lag grows while events wait. Any thread may ask, as may the handler.
     *
     * @param pattern a topic, or a pattern for the worst of those that match
     * @return empty if no publisher is known to have such a topic, or none is subscribed to
     */
    public Optional<Freshness> freshness(String pattern) {
        Objects.requireNonNull(pattern);
        long[] found = new long[2];
        boolean isKnown = handle.call(address -> Native.freshness(address, pattern, found));
        return isKnown ? Optional.of(new Freshness(Duration.ofNanos(found[0]), found[1] != 0)) : Optional.empty();
    }

    /** {@return what has happened so far, under the names that {@code lineside stat} uses} */
    public Map<String, Long> counters() {
        return Native.parseCounters(handle.call(Native::subscriberCounters));
    }

    /** Leaves the bus, and ends any {@link #poll} or {@link #run}. It may be repeated. */
    @Override
    public void close() {
        handle.close();
    }

    private int poll(Duration timeout, boolean copies, Consumer<? super Event> handler)
            throws IOException, InterruptedException {
        Objects.requireNonNull(handler);
        if (!isPolling.compareAndSet(false, true)) {
            throw new IllegalStateException("another call is already polling this subscriber");
        }
        try {
            awaitEvent(Math.max(0, TimeUnit.NANOSECONDS.convert(timeout)));
            int count = 0;
            for (long more = waiting(), began = System.nanoTime(); batch.hasNext() && handle.isOpen(); ) {
                handler.accept(batch.next(copies));
                if (count++ < more && Handle.mayGoOn(began)) {
                    receive(0);
                }
            }
            return count > 0 || handle.isOpen() ? count : -1;
        } finally {
            batch.takeBackMessage();
            isPolling.set(false);
        }
    }

    private long waiting() {
        long address;
        try {
            address = handle.acquire();
        } catch (Handle.ClosedException closedMeanwhile) {
            return 0;
        }
        try {
            return Native.eventsWaiting(address);
        } finally {
            handle.release();
        }
    }

    private void awaitEvent(long timeoutNanos) throws IOException, InterruptedException {
        long began = System.nanoTime();
        long left = timeoutNanos;
        while (left >= 0 && !batch.hasNext() && handle.isOpen()) {
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
            receive(left);
            left = timeoutNanos - (System.nanoTime() - began) - 1;
        }
    }

    private void receive(long timeoutNanos) throws IOException {
        long address;
        try {
            address = handle.acquire();
        } catch (Handle.ClosedException closedMeanwhile) {
            return;
        }
        try {
            int size = Native.nextEvent(address, handle.partOfWait(timeoutNanos), batch.space());
            if (size > batch.space().length) {
                batch.reserve(Math.max(size, 2 * batch.space().length));
                Native.nextEvent(address, 0, batch.space());
            }
            batch.begin(size);
        } finally {
            handle.releaseAfterWait();
        }
    }
}
