package org.lineside;

import java.nio.ByteBuffer;
import java.util.Objects;

/**
 * A topic that a {@link Publisher} has declared.
 *
 * <p>Publishing copies the message, allocates nothing, and never waits for a subscriber or for the network. It throws
 * {@link IllegalArgumentException} if the message is longer than {@link Publisher#MAX_MESSAGE_BYTES}, and
 * {@link WindowFullException} if there is no room for it yet. A refused message uses up no number.
 */
public final class Topic {
    private final Publisher publisher;
    private final String name;
    private final int id;

    Topic(Publisher publisher, String name, int id) {
        this.publisher = publisher;
        this.name = name;
        this.id = id;
    }

    /** {@return the name that it was declared with} */
    public String name() {
        return name;
    }

    /**
     * Publishes an array.
     *
     * @param payload the message
     * @return its number in its stream, from 1
     */
    public long publish(byte[] payload) {
        return publish(payload, 0, payload.length);
    }

    /**
     * Publishes part of an array.
     *
     * @param bytes holds the message
     * @param offset where it starts
     * @param length its size
     * @return its number in its stream, from 1
     */
    public long publish(byte[] bytes, int offset, int length) {
        Objects.checkFromIndexSize(offset, length, bytes.length);
        return publisher.publish(id, bytes, offset, length);
    }

    /**
     * Publishes a buffer's remaining bytes, and leaves its position at its limit, as a channel would.
     *
     * @param payload the message
     * @return its number in its stream, from 1
     */
    public long publish(ByteBuffer payload) {
        long seq = payload.hasArray()
                ? publish(payload.array(), payload.arrayOffset() + payload.position(), payload.remaining())
                : publisher.publishThroughScratch(id, payload);
        payload.position(payload.limit());
        return seq;
    }

    @Override
    public String toString() {
        return name;
    }
}
