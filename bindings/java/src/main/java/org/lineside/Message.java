package org.lineside;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * A whole message, in its stream's order, for the first and only time.
 *
 * <p>So that nothing is allocated, the handler of {@link Subscriber#poll} is lent the same object every time. Once the
 * handler has returned, the object shows a later message or refuses to be read: keep a {@link #copy} instead. Its
 * strings may be kept.
 */
public final class Message implements Event {
    /** What all the messages of one topic and epoch share. */
    record Names(String publisher, long epoch, String stream, String topic) {}

    private final ByteBuffer view;
    private Names names;
    private long seq;
    private int start;
    private int end;

    Message(byte[] bytes) {
        view = ByteBuffer.wrap(bytes).asReadOnlyBuffer();
    }

    @Override
    public String publisher() {
        return names().publisher();
    }

    @Override
    public long epoch() {
        return names().epoch();
    }

    /** {@return the topic it was published on} */
    public String topic() {
        return names().topic();
    }

    /** {@return the stream that orders it, which is named as the topic unless the publisher declared otherwise} */
    public String stream() {
        return names().stream();
    }

    /** {@return its number in that stream, from 1} */
    public long seq() {
        requireLent();
        return seq;
    }

    /**
     * {@return a read-only buffer, lent like the message, with the payload between its position and its limit}
     * The position is seldom 0. Each call returns the same buffer, set back to the payload's start.
     */
    public ByteBuffer payload() {
        requireLent();
        return view.limit(end).position(start).order(ByteOrder.BIG_ENDIAN);
    }

    /** {@return the payload, in a new array} */
    public byte[] payloadBytes() {
        byte[] bytes = new byte[end - start];
        payload().get(start, bytes);
        return bytes;
    }

    /** {@return the same message, to keep} */
    public Message copy() {
        return new Message(payloadBytes()).lend(names, seq, 0, end - start);
    }

    @Override
    public String toString() {
        if (names == null) {
            return "Message[no longer lent]";
        }
        return "Message[publisher=%s, topic=%s, seq=%d, %d bytes]".formatted(publisher(), topic(), seq, end - start);
    }

    Message lend(Names names, long seq, int start, int end) {
        this.names = names;
        this.seq = seq;
        this.start = start;
        this.end = end;
        return this;
    }

    void takeBack() {
        names = null;
    }

    private Names names() {
        requireLent();
        return names;
    }

    private void requireLent() {
        if (names == null) {
            throw new IllegalStateException("a message lasts only until its handler returns: keep message.copy()");
        }
    }
}
