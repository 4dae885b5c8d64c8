package org.lineside;

import java.lang.ref.Cleaner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;

/** The address of a Rust object, lent to one call at a time, so that no misuse from Java can corrupt memory. */
final class Handle {
    private static final Cleaner CLEANER = Cleaner.create();

    /** A long wait is made of short ones, between which other threads may call, close or interrupt. */
    static final long LONGEST_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** A thread that has had to wait for the poller may have many more calls to make. */
    private static final long SHARED_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final ReentrantLock lock;
    private final LongConsumer closer;
    private final CompletableFuture<Void> closed = new CompletableFuture<>();
    private volatile long address;
    private long sharedUntil = System.nanoTime();

    Handle(long address, LongConsumer closer, ReentrantLock lock) {
        this.address = address;
        this.closer = closer;
        this.lock = lock;
    }

    /** Also closes it once its owner is unreachable, which a variable that is in scope does not prevent. */
    void closeWith(Object owner) {
        closeWith(owner, closer);
    }

    /** The same, with another way to release it than a {@link #close} has. */
    void closeWith(Object owner, LongConsumer releaser) {
        CLEANER.register(owner, () -> closeForgotten(releaser));
    }

    /** Must be followed by {@link #release}, unless it throws. */
    long acquire() {
        lock.lock();
        if (address == 0) {
            lock.unlock();
            throw new ClosedException();
        }
        return address;
    }

    void release() {
        lock.unlock();
    }

    /** How much of a timeout a poller, which has acquired this, may spend in one native call. */
    long partOfWait(long timeoutNanos) {
        if (timeoutNanos <= SHARED_WAIT_NANOS) {
            return timeoutNanos;
        }
        return Math.min(timeoutNanos, System.nanoTime() - sharedUntil < 0 ? SHARED_WAIT_NANOS : LONGEST_WAIT_NANOS);
    }

    /** The poller's {@link #release}. */
    void releaseAfterWait() {
        if (lock.hasQueuedThreads()) {
            sharedUntil = System.nanoTime() + LONGEST_WAIT_NANOS;
        }
        release();
    }

    /** For calls that are too rare for a lambda's allocation to matter. */
    <T> T call(LongFunction<T> call) {
        long acquired = acquire();
        try {
            return call.apply(acquired);
        } finally {
            release();
        }
    }

    boolean isOpen() {
        return address != 0;
    }

    /** A publisher's takes seconds. Other calls fail at once meanwhile, and a second close waits for the first. */
    void close() {
        close(closer);
    }

    private void close(LongConsumer releaser) {
        lock.lock();
        long closing = address;
        address = 0;
        lock.unlock();
        if (closing == 0) {
            closed.join();
            return;
        }
        try {
            releaser.accept(closing);
        } finally {
            closed.complete(null);
        }
    }

    /** The cleaner has one thread for all. */
    private void closeForgotten(LongConsumer releaser) {
        if (isOpen()) {
            new Thread(() -> close(releaser), "lineside-close").start();
        }
    }

    static final class ClosedException extends IllegalStateException {
        private static final long serialVersionUID = 1;

        ClosedException() {
            super("this publisher, subscriber, watcher, map, caller, server or request is closed");
        }
    }

    /** A poll that began at this {@link System#nanoTime} ends after a second, so that a slow screen is still drawn. */
    static boolean mayGoOn(long pollBegan) {
        return System.nanoTime() - pollBegan < 1_000_000_000 && !Thread.currentThread().isInterrupted();
    }
}
