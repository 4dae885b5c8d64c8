package org.lineside;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;

/**
 * A subscriber that can stop, and go on later from where it was.
 *
 * <p>It reads what it has missed from the publishers' histories, and then joins their live messages. Each message after
 * its bookmark comes once and in order, or is named in an {@link Event.Loss}. Its topics are {@link Event.Behind} until
 * it has caught up. One thread at a time may take events, and any may close it.
 */
public final class DurableSubscriber implements AutoCloseable {
    private final Handle handle;
    private final Batch batch = new Batch();

    /** An event has left the native library, and there was no memory for it here. */
    private boolean isOwed;

    private DurableSubscriber(long address) {
        handle = new Handle(address, NativeHistory::close, new ReentrantLock(true));
        handle.closeWith(this);
    }

    /**
     * {@return a subscriber that has joined the bus}
     *
     * @param config the settings
     * @param start where it begins
     * @param patterns the topics. A bookmark must be of the same ones
     * @throws IOException if the sockets cannot be set up
     * @throws IllegalArgumentException if a bookmark is damaged or is for other patterns. Its file is left as it is
     */
    public static DurableSubscriber open(Config config, Start start, String... patterns) throws IOException {
        String[] checked = List.of(patterns).toArray(String[]::new);
        return new DurableSubscriber(NativeHistory.open(
                checked, start.file, start.bookmark, start.sinceMillis, config.file, config.settings));
    }

    /**
     * {@return the next event, or nothing if the time ran out}
     *
     * @param timeout how long to wait for it
     * @throws IOException if the sockets fail
     * @throws InterruptedException if the thread is interrupted, in which case no event is lost
     * @throws IllegalStateException if it has been closed
     */
    public Optional<Event> next(Duration timeout) throws IOException, InterruptedException {
        long began = System.nanoTime();
        long timeoutNanos = Math.max(0, TimeUnit.NANOSECONDS.convert(timeout));
        for (long left = timeoutNanos; ; ) {
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
            long address = handle.acquire();
            try {
                if (batch.hasNext() || fetch(address, handle.partOfWait(left))) {
                    Event event = batch.next(true);
                    isOwed = false;
                    return Optional.of(event);
                }
            } finally {
                handle.releaseAfterWait();
            }
            left = timeoutNanos - (System.nanoTime() - began);
            if (left <= 0) {
                return Optional.empty();
            }
        }
    }

    /**
     * {@return the place just after the last event, as one line of text} Store it together with whatever the events have
     * changed, and each message then takes effect exactly once.
     */
    public String bookmark() {
        return handle.call(address -> NativeHistory.bookmark(whenNothingIsOwed(address)));
    }

    /**
     * Replaces the bookmark in its {@linkplain Start#unlessSavedIn file}, and waits for the disk. After a crash, the
     * events since the last call come again.
     *
     * @throws IOException if the file cannot be written
     */
    public void save() throws IOException {
        long address = handle.acquire();
        try {
            NativeHistory.save(whenNothingIsOwed(address));
        } finally {
            handle.release();
        }
    }

    /** Leaves the bus. It saves nothing, and may be repeated. */
    @Override
    public void close() {
        handle.close();
    }

    private boolean fetch(long address, long timeoutNanos) throws IOException {
        int size = NativeHistory.nextEvent(address, timeoutNanos, batch.space());
        isOwed = size > 0;
        if (size > batch.space().length) {
            batch.reserve(size);
            NativeHistory.nextEvent(address, 0, batch.space());
        }
        batch.begin(size);
        return isOwed;
    }

    private long whenNothingIsOwed(long address) {
        if (isOwed) {
            throw new IllegalStateException("the last call of next ran out of memory; take its event first");
        }
        return address;
    }
}
