package org.lineside;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Sends requests to the publishers that {@linkplain Publisher#serve serve} them. It is no publisher, and nobody notices
 * its death.
 *
 * <p>Threads may share it. Keep it open, since a new one listens for a quarter of a second before it chooses a server.
 */
public final class Caller implements AutoCloseable {
    /** The longest request, and the longest reply, in bytes. */
    public static final int MAX_REQUEST_BYTES = 1 << 16;

    private final Handle handle;

    private Caller(long address) {
        handle = new Handle(address, Native::closeCaller, new ReentrantLock());
        handle.closeWith(this);
    }

    /**
     * {@return a caller with the {@linkplain Config#usual usual settings}}
     *
     * @throws IOException if the sockets cannot be set up
     */
    public static Caller open() throws IOException {
        return open(Config.usual());
    }

    /**
     * {@return a caller}
     *
     * @param config the settings, as for a subscriber
     * @throws IOException if the sockets cannot be set up
     */
    public static Caller open(Config config) throws IOException {
        return new Caller(Native.openCaller(config.file, config.settings));
    }

    /**
     * {@return what came of a request} It is handed to an application at most once, and not after the timeout.
     *
     * @param topic chooses the server
     * @param payload up to {@link #MAX_REQUEST_BYTES}
     * @param timeout the longest that this waits
     * @throws IllegalArgumentException if the topic is malformed or the payload too long. Nothing was sent
     * @throws InterruptedException if the wait is interrupted. It may still be handed over until its deadline
     */
    public Answer request(String topic, byte[] payload, Duration timeout) throws InterruptedException {
        Objects.requireNonNull(topic);
        Objects.requireNonNull(payload);
        long nanos = TimeUnit.NANOSECONDS.convert(timeout);
        long call = handle.call(address -> Native.startCall(address, topic, payload, nanos));
        try {
            while (true) {
                byte[] answer = Native.awaitAnswer(call, Handle.LONGEST_WAIT_NANOS);
                if (answer != null) {
                    return parse(answer);
                }
                if (Thread.interrupted()) {
                    throw new InterruptedException();
                }
            }
        } finally {
            Native.endCall(call);
        }
    }

    private static Answer parse(byte[] bytes) {
        String text = new String(bytes, 1, bytes[0], UTF_8);
        if (text.isEmpty()) {
            return new Answer.Unknown();
        }
        if (text.startsWith(" ")) {
            return new Answer.NotDelivered(Answer.Reason.valueOf(text.substring(1).toUpperCase(Locale.ROOT)));
        }
        Epoch epoch = new Epoch(ByteBuffer.wrap(bytes).getLong(1 + bytes[0]));
        return new Answer.Reply(Arrays.copyOfRange(bytes, 1 + bytes[0] + Long.BYTES, bytes.length), text, epoch);
    }

    /** Takes no more requests. Those that are under way still get their answers. It may be repeated. */
    @Override
    public void close() {
        handle.close();
    }
}
