package org.lineside;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Takes the requests for some topics. {@link Publisher#serve} opens one.
 *
 * <p>Threads may share it, and each request goes to one of them.
 */
public final class Server implements AutoCloseable {
    private final Handle handle;

    Server(long address) {
        handle = new Handle(address, Native::closeServer, new ReentrantLock());
        handle.closeWith(this);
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
