package org.lineside;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.Arrays;

/**
 * A whole message, in its stream's order, for the first and only time.
 *
 * <p>One from {@link Subscriber#poll} or {@link Subscriber#run} never changes, and may be kept. One from
 * {@link Subscriber#pollBorrowed} lasts only until the handler returns: keep a {@link #copy} instead. Either way, all
 * that its methods return may be kept, except for {@link #borrowPayload}.
 */
public final class Message implements Event.FromPublisher {
    /** What all the messages of one topic and epoch share. */
    record Names(String publisher, Epoch epoch, String stream, String topic) {}

    private final byte[] bytes;
    /** Null unless this is the message that a subscriber lends. */
    private final ByteBuffer lentView;
    private Names names;
    private long seq;
    private long published;
    private int start;
    private int end;

    /** A message to lend, which shows one part of a batch after another. */
    Message(byte[] batch) {
        bytes = batch;
        lentView = ByteBuffer.wrap(batch).asReadOnlyBuffer();
    }

    private Message(Message original) {
        bytes = original.payloadBytes();
        lentView = null;
        lend(original.names, original.seq, original.published, 0, bytes.length);
    }

    @Override
    public String publisher() {
        return names().publisher();
    }

    @Override
    public Epoch epoch() {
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
     * {@return how long ago it was published, as of this call} It errs old, by a millisecond and the network's delay,
     * and trusts no wall clock.
     */
    public Duration age() {
        return Duration.ofNanos(ageNanos());
    }

    /** {@return its {@link #age}, without allocating} */
    public long ageNanos() {
        requireLent();
        return Native.nanosSince(published);
    }

    /** {@return the payload, in a new read-only buffer whose bytes never change} */
    public ByteBuffer payload() {
        return ByteBuffer.wrap(lentView == null ? bytes : payloadBytes()).asReadOnlyBuffer();
    }

    /** {@return the payload, in a new array} */
    public byte[] payloadBytes() {
        requireLent();
        return Arrays.copyOfRange(bytes, start, end);
    }

    /**
     * {@return the payload, between the position and the limit of a buffer that must not be kept} Under
     * {@link Subscriber#pollBorrowed} this allocates nothing, and once the handler has returned the buffer shows other
     * messages' bytes. The position is seldom 0.
     */
    public ByteBuffer borrowPayload() {
        requireLent();
        return lentView == null ? payload() : lentView.limit(end).position(start).order(ByteOrder.BIG_ENDIAN);
    }

    /** {@return the same message, to keep} */
    public Message copy() {
        return lentView == null ? this : new Message(this);
    }

    @Override
    public String toString() {
        if (names == null) {
            return "Message[no longer lent]";
        }
        return "Message[publisher=%s, topic=%s, seq=%d, %d bytes]".formatted(publisher(), topic(), seq, end - start);
    }

    Message lend(Names names, long seq, long published, int start, int end) {
        this.names = names;
        this.seq = seq;
        this.published = published;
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
            throw new IllegalStateException("a borrowed message lasts until its handler returns: keep message.copy()");
        }
    }
}
