package org.lineside;

import java.util.OptionalLong;

/**
 * The next thing that happened on the bus, as far as a subscriber's topics go: a {@link Message} or one of the notices
 * here. They come in one ordered sequence, so a loss cannot be overlooked. Notices are values and may be kept.
 */
public sealed interface Event
        permits Message, Event.Loss, Event.NewEpoch, Event.Silent, Event.Back, Event.Closed, Event.NameConflict {
    /** {@return the publisher's name} */
    String publisher();

    /** {@return which of the publisher's lives this is about} */
    Epoch epoch();

    /**
     * Messages that will not be delivered. It comes where they would have come.
     *
     * @param publisher who published them
     * @param epoch in which of its lives
     * @param stream their stream, or "&gt;" for topics whose names never arrived before their epoch ended
     * @param first the first missing number
     * @param last the last, or empty if the publisher died and anything from {@code first} on may have existed
     * @param cause why they cannot be repaired
     */
    record Loss(String publisher, Epoch epoch, String stream, long first, OptionalLong last, Cause cause)
            implements Event {}

    /** Why a gap became a loss. */
    enum Cause {
        /** The messages are older than the publisher's window. */
        EXPIRED,
        /** The epoch ended, and took its window with it. */
        PUBLISHER_GONE
    }

    /**
     * A publisher has appeared or restarted. This precedes the first message of every epoch.
     *
     * @param publisher its name
     * @param epoch its new life
     */
    record NewEpoch(String publisher, Epoch epoch) implements Event {}

    /**
     * A publisher can no longer be heard, so its topics may be stale rather than quiet.
     *
     * @param publisher its name
     * @param epoch its life
     */
    record Silent(String publisher, Epoch epoch) implements Event {}

    /**
     * A silent publisher is heard again, in the same epoch.
     *
     * @param publisher its name
     * @param epoch its life
     */
    record Back(String publisher, Epoch epoch) implements Event {}

    /**
     * A publisher has closed, and each of its messages has been delivered or reported lost.
     *
     * @param publisher its name
     * @param epoch the life that ended
     */
    record Closed(String publisher, Epoch epoch) implements Event {}

    /**
     * Two live processes use one name. Their streams are kept apart.
     *
     * @param publisher the name
     * @param epoch one of the two
     */
    record NameConflict(String publisher, Epoch epoch) implements Event {}
}
