package org.lineside;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Gives the present state of the topics that it watches, then {@link Update.Synced}, then every change.
 *
 * <p>Like a {@link Subscriber} it has a thread that reads on, and is polled by one thread at a time. To look things up, or to
 * skip values that are already overwritten, use a {@link LiveMap}.
 */
public final class Watcher extends Watching {
    private final AtomicBoolean isPolling = new AtomicBoolean();

    private Watcher(Config config) throws IOException {
        super(false, config);
    }

    /**
     * {@return a watcher that has joined the bus, with the {@linkplain Config#usual usual settings}}
     *
     * @throws IOException if the sockets cannot be set up
     */
    public static Watcher open() throws IOException {
        return open(Config.usual());
    }

    /**
     * {@return a watcher that has joined the bus}
     *
     * @param config the settings
     * @throws IOException if the sockets cannot be set up
     */
    public static Watcher open(Config config) throws IOException {
        return new Watcher(config);
    }

    /**
     * Gives the updates that wait to a handler, on this thread, for up to a second.
     *
     * <p>If the handler turns slow, {@link Update.Stale} is put in before the first change that is too old.
     * If it throws, that update counts as handled, and the next poll begins with the one after it.
     *
     * @param timeout how long to wait for the first update
     * @param handler takes each update, and may keep it
     * @return how many there were: 0 if the time ran out, and -1 if the watcher has been closed
     * @throws IOException if the sockets fail
     * @throws InterruptedException if the thread is interrupted, in which case no update is lost
     */
    public int poll(Duration timeout, Consumer<? super Update> handler) throws IOException, InterruptedException {
        Objects.requireNonNull(handler);
        if (!isPolling.compareAndSet(false, true)) {
            throw new IllegalStateException("another call is already polling this watcher");
        }
        try {
            Update update = awaitUpdate(Math.max(0, TimeUnit.NANOSECONDS.convert(timeout)));
            int count = 0;
            for (long began = System.nanoTime(); update != null; count++) {
                handler.accept(update);
                update = Handle.mayGoOn(began) ? next(-1) : null;
            }
            return count > 0 || handle.isOpen() ? count : -1;
        } finally {
            isPolling.set(false);
        }
    }

    /**
     * Polls until the watcher is closed.
     *
     * @param handler as for {@link #poll}
     * @throws IOException if the sockets fail
     * @throws InterruptedException if the thread is interrupted, in which case no update is lost
     */
    public void run(Consumer<? super Update> handler) throws IOException, InterruptedException {
        while (handle.isOpen()) {
            poll(Duration.ofHours(1), handler);
        }
    }

    private Update awaitUpdate(long timeoutNanos) throws IOException, InterruptedException {
        long began = System.nanoTime();
        long left = timeoutNanos;
        Update update = null;
        while (left >= 0 && update == null && handle.isOpen()) {
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
            update = next(left);
            left = timeoutNanos - (System.nanoTime() - began) - 1;
        }
        return update;
    }

    /** The batch's next update, or null. Unless the timeout is negative, it may begin a new batch. */
    private Update next(long timeoutNanos) throws IOException {
        long address;
        try {
            address = handle.acquire();
        } catch (Handle.ClosedException closedMeanwhile) {
            return null;
        }
        try {
            List<Update> updates = takeUpdates(handle.partOfWait(timeoutNanos));
            return updates.isEmpty() ? null : updates.get(0);
        } finally {
            handle.releaseAfterWait();
        }
    }
}
