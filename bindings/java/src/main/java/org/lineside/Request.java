package org.lineside;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.locks.ReentrantLock;

/** A request that has been handed over. If it is closed or collected with no reply, its caller is told {@code Unknown}. */
public final class Request implements AutoCloseable {
    private static final int PORT_AT = 4;
    private static final int TOPIC_AT = 7;

    private final Handle handle;
    /** As {@link Native#readRequest} gives them. */
    private final byte[] bytes;

    Request(long address) {
        handle = new Handle(address, Native::closeRequest, new ReentrantLock());
        handle.closeWith(this);
        bytes = handle.call(Native::readRequest);
    }

    /** {@return its topic} */
    public String topic() {
        return new String(bytes, TOPIC_AT, topicLength(), UTF_8);
    }

    /** {@return a copy of what the caller sent} */
    public byte[] payload() {
        return Arrays.copyOfRange(bytes, TOPIC_AT + topicLength(), bytes.length);
    }

    private int topicLength() {
        return Byte.toUnsignedInt(bytes[TOPIC_AT - 1]);
    }

    /** {@return the caller's address, at which it has shown that it can receive} */
    public InetSocketAddress caller() {
        try {
            InetAddress host = InetAddress.getByAddress(Arrays.copyOf(bytes, PORT_AT));
            return new InetSocketAddress(host, ByteBuffer.wrap(bytes).getChar(PORT_AT));
        } catch (UnknownHostException impossible) {
            throw new AssertionError("any four bytes are an address", impossible);
        }
    }

    /** {@return how long its deadline is still sure not to pass} It is zero after a reply or a close. */
    public Duration timeLeft() {
        try {
            return Duration.ofNanos(handle.call(Native::timeLeftNanos));
        } catch (Handle.ClosedException closed) {
            return Duration.ZERO;
        }
    }

    /**
     * Sends the reply, and closes this. Success does not mean that the caller is still there to get it.
     *
     * @param payload up to {@link Caller#MAX_REQUEST_BYTES}
     * @throws IllegalArgumentException if it is too long. Another may be given
     * @throws IllegalStateException if this or its server has been closed
     */
    public void reply(byte[] payload) {
        Objects.requireNonNull(payload);
        long address = handle.acquire();
        try {
            Native.reply(address, payload);
        } finally {
            handle.release();
        }
        close();
    }

    /** Tells the caller that no reply will come, unless there has been one. */
    @Override
    public void close() {
        handle.close();
    }
}
