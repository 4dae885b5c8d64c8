package org.lineside;

import java.io.IOException;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.concurrent.locks.ReentrantLock;

/** What a {@link Watcher} and a {@link LiveMap} have in common. Any thread may call these methods. */
public abstract sealed class Watching implements AutoCloseable permits Watcher, LiveMap {
    final Handle handle;

    /** False if there was no memory for the last updates, which then come again. The handle guards it. */
    private boolean hasReadLast;

    Watching(boolean isMap, Config config) throws IOException {
        long address = Native.openWatching(isMap, config.file, config.settings);
        // The lock is fair, or a thread that polls without pause would shut the others out.
        handle = new Handle(address, Native::closeWatching, new ReentrantLock(true));
        handle.closeWith(this);
    }

    /**
     * Watches the topics that match and keep state.
     *
     * @param pattern in which {@code *} stands for one token, and a final {@code >} for one or more
     * @param expected if any, the only publishers whose keys it takes, and without which it is not complete; nothing
     *     else can tell of one that is already dead
     * @return the watch's id
     */
    public final long watch(String pattern, String... expected) {
        Objects.requireNonNull(pattern);
        String[] names = List.of(expected).toArray(String[]::new);
        return handle.call(address -> Native.watch(address, pattern, names));
    }

    /**
     * Ends a watch.
     *
     * @param watch its id
     * @return whether it existed
     */
    public final boolean unwatch(long watch) {
        return handle.call(address -> Native.unwatch(address, watch));
    }

    /**
     * Deletes the keys of a publisher that has closed or is silent, so that watches can be complete without it.
     *
     * @param publisher its name
     */
    public final void forget(String publisher) {
        Objects.requireNonNull(publisher);
        long address = handle.acquire();
        try {
            Native.forget(address, publisher);
        } finally {
            handle.release();
        }
    }

    /**
     * {@return whether a watch is complete and fresh}
     *
     * @param watch its id
     * @throws NoSuchElementException if there is no such watch
     */
    public final WatchStatus status(long watch) {
        return StateReader.readAll(handle.call(address -> Native.status(address, watch)), StateReader::status).stream()
                .findFirst()
                .orElseThrow(() -> new NoSuchElementException("no watch has id " + watch));
    }

    /** Leaves the bus. It may be repeated. */
    @Override
    public final void close() {
        handle.close();
    }

    final List<Update> takeUpdates(long timeoutNanos) throws IOException {
        long address = handle.acquire();
        try {
            boolean hadRead = hasReadLast;
            hasReadLast = false;
            List<Update> updates = StateReader.readAll(Native.updates(address, timeoutNanos, hadRead), StateReader::update);
            hasReadLast = true;
            return updates;
        } finally {
            handle.release();
        }
    }
}
