package org.lineside;

import java.lang.ref.Reference;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Takes the requests for some topics. {@link Publisher#serve} opens one.
 *
 * <p>Threads may share it, and each request goes to one of them. If it is collected, it takes no more requests, and
 * those that it has handed over can still be answered.
 */
public final class Server implements AutoCloseable {
    private final Handle handle;

    Server(long address) {
        handle = new Handle(address, Native::closeServer, new ReentrantLock());
        handle.closeWith(this, Native::letServerGo);
    }

    /**
     * {@return the next request, if one comes in time} Act on it at once, or look at its {@linkplain Request#timeLeft
     * time left} first.
     *
     * @param timeout the longest that this waits
     * @throws IllegalStateException if this or its publisher has been closed
     * @throws InterruptedException if the wait is interrupted
     */
    public Optional<Request> receive(Duration timeout) throws InterruptedException {
        long nanos = TimeUnit.NANOSECONDS.convert(timeout);
        long began = System.nanoTime();
        for (long left = nanos; ; ) {
            long share = handle.call(Native::shareServer);
            long request = Native.receiveRequest(share, Math.min(left, Handle.LONGEST_WAIT_NANOS));
            Reference.reachabilityFence(this);
            if (request != 0) {
                return Optional.of(new Request(request));
            }
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
            if (nanos <= 0 || (left = nanos - (System.nanoTime() - began)) <= 0) {
                return Optional.empty();
            }
        }
    }

    /** Refuses the requests that wait, and stays for up to a second while those that were handed over get their replies. */
    @Override
    public void close() {
        handle.close();
    }
}
