package org.lineside;

import java.nio.ByteBuffer;
import java.util.Objects;

/**
 * A topic that a {@link Publisher} has declared.
 *
 * <p>Publishing copies the message, allocates nothing, and never waits for a subscriber. It throws
 * {@link IllegalArgumentException} if the message is longer than {@link Publisher#MAX_MESSAGE_BYTES}, and
 * {@link WindowFullException} if there is no room for it yet. A refused message uses up no number.
 *
 * <p>It waits while 4 MiB of earlier messages are waiting for this host's own link, the publisher's thread or
 * {@code max_rate}. An interrupt ends that with an {@link java.io.UncheckedIOException}, and stays set.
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
        long seq;
        while ((seq = tryPublish(bytes, offset, length)) == Publisher.BUSY) {
            Publisher.pause();
        }
        return seq;
    }

    /**
     * Publishes a buffer's remaining bytes, and leaves its position at its limit, as a channel would.
     *
     * @param payload the message
     * @return its number in its stream, from 1
     */
    public long publish(ByteBuffer payload) {
        long seq;
        while ((seq = tryPublish(payload)) == Publisher.BUSY) {
            Publisher.pause();
        }
        return seq;
    }

    /**
     * Publishes part of an array, unless it would have to wait.
     *
     * @param bytes holds the message
     * @param offset where it starts
     * @param length its size
     * @return its number in its stream, or {@link Publisher#BUSY} if it was not published
     */
    public long tryPublish(byte[] bytes, int offset, int length) {
        Objects.checkFromIndexSize(offset, length, bytes.length);
        return publisher.publish(id, bytes, offset, length);
    }

    /**
     * Publishes a buffer's remaining bytes, unless it would have to wait. Its position moves only if they are published.
     *
     * @param payload the message
     * @return its number in its stream, or {@link Publisher#BUSY} if it was not published
     */
    public long tryPublish(ByteBuffer payload) {
        long seq = payload.hasArray()
                ? tryPublish(payload.array(), payload.arrayOffset() + payload.position(), payload.remaining())
                : publisher.publishThroughScratch(id, payload);
        if (seq != Publisher.BUSY) {
            payload.position(payload.limit());
        }
        return seq;
    }

    /**
     * Publishes an array, as a member of a feed.
     *
     * @param number which every member gives it
     * @param payload the message
     */
    public void publishNumbered(long number, byte[] payload) {
        publisher.numbered(id, number, null, Objects.requireNonNull(payload));
    }

    /**
     * The same, unless it would have to wait.
     *
     * @param number which every member gives it
     * @param payload the message
     * @return whether it was done
     */
    public boolean tryPublishNumbered(long number, byte[] payload) {
        return publisher.tryNumbered(id, number, null, Objects.requireNonNull(payload));
    }

    /**
     * Ends the topic. Desks get {@link Event.Retired} after its last message, and after two windows it takes no more
     * memory. Any further call is refused. Its name may be declared again, as a new topic.
     */
    public void retire() {
        publisher.retire(id);
    }

    /**
     * Ends the topic, as a member of a feed.
     *
     * @param number which every member gives the retirement
     */
    public void retireNumbered(long number) {
        publisher.retireNumbered(id, number);
    }

    @Override
    public String toString() {
        return name;
    }
}
