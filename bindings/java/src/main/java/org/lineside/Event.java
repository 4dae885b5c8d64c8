package org.lineside;

import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * The next thing that happened on the bus, as far as a subscriber's topics go: a {@link Message} or one of the notices
 * here. They come in one ordered sequence, so a loss cannot be overlooked. Notices are values and may be kept.
 *
 * <p>Later versions add kinds, so pass over any that you do not know. That is why this type is not sealed.
 */
public interface Event {
    /** An event about one life of one publisher. */
    interface FromPublisher extends Event {
        /** {@return the publisher's name} */
        String publisher();

        /** {@return which of the publisher's lives this is about} */
        Epoch epoch();
    }

    /**
     * Messages that will not be delivered. It comes where they would have come.
     *
     * @param publisher who published them
     * @param epoch in which of its lives
     * @param stream their stream, or "&gt;" for topics that the publisher may have had, and whose names never arrived
     * @param first the first missing number
     * @param last the last, or empty if the publisher died or was unheard for a window, so that anything from
     *     {@code first} on may be lost
     * @param cause why they cannot be repaired
     * @param topic if present, only this topic's messages in the range are meant; only {@link Cause#OVERTAKEN} and
     *     {@link Cause#REFUSED} can have one
     */
    record Loss(
            String publisher,
            Epoch epoch,
            String stream,
            long first,
            OptionalLong last,
            Cause cause,
            Optional<String> topic)
            implements FromPublisher {
        /**
         * A loss of every message in the range.
         *
         * @param publisher who published them
         * @param epoch in which of its lives
         * @param stream their stream
         * @param first the first missing number
         * @param last the last, or empty
         * @param cause why they cannot be repaired
         */
        public Loss(String publisher, Epoch epoch, String stream, long first, OptionalLong last, Cause cause) {
            this(publisher, epoch, stream, first, last, cause, Optional.empty());
        }
    }

    /**
     * Why a gap became a loss, a subscriber is deaf, or a path is down. Later versions add causes, so this is not an enum.
     *
     * @param name as its constant is named
     */
    record Cause(String name) {
        /** The messages are older than the publisher's window. */
        public static final Cause EXPIRED = new Cause("EXPIRED");
        /** The epoch ended, and took its window with it. */
        public static final Cause PUBLISHER_GONE = new Cause("PUBLISHER_GONE");
        /** Later ones were delivered before a rewind asked for them, or a frozen clock was found to have hidden them. */
        public static final Cause OVERTAKEN = new Cause("OVERTAKEN");
        /** No member of the feed has published these numbers. */
        public static final Cause NO_MEMBER = new Cause("NO_MEMBER");
        /** The setting {@code publishers_file} has changed, and does not or did not let the publisher publish them. */
        public static final Cause REFUSED = new Cause("REFUSED");
        /** The messages could not be shown to be within the subscription's {@code maxAge}. Ages err old. */
        public static final Cause TOO_OLD = new Cause("TOO_OLD");
        /** The topic's last subscription ended while it was behind. The loss is open, and names what was to come. */
        public static final Cause UNSUBSCRIBED = new Cause("UNSUBSCRIBED");
        /** The stream cannot be shown to be within a window of the present. The loss is open, and the stream goes on. */
        public static final Cause OVERDUE = new Cause("OVERDUE");
        /** The subscriber had lost messages for a whole window and could not catch up, so it gave up its backlog. */
        public static final Cause OVERLOADED = new Cause("OVERLOADED");
        /** A watched topic has been retired. Its keys are deleted next. */
        public static final Cause RETIRED = new Cause("RETIRED");
        /** Nothing is heard, or no publisher that answers. */
        public static final Cause NO_PUBLISHER = new Cause("NO_PUBLISHER");
        /** Only traffic under another key is heard. To have no key is to have another. */
        public static final Cause OTHER_KEY = new Cause("OTHER_KEY");
        /** Over a tenth of the publisher's datagrams do not arrive by the path. The way out may have failed too. */
        public static final Cause INBOUND = new Cause("INBOUND");
        /** Over a tenth of this subscriber's datagrams do not reach the publisher by the path. */
        public static final Cause OUTBOUND = new Cause("OUTBOUND");
        /** The path is more than 10 ms slower than the other. */
        public static final Cause LAG = new Cause("LAG");

        /** Gives the constant itself, so that {@code ==} works as it would for an enum. */
        static Cause named(String name) {
            Stream<Cause> known = Stream.of(
                    EXPIRED, PUBLISHER_GONE, OVERTAKEN, NO_MEMBER, REFUSED, TOO_OLD, UNSUBSCRIBED, OVERDUE, OVERLOADED,
                    RETIRED, NO_PUBLISHER, OTHER_KEY, INBOUND, OUTBOUND, LAG);
            return known.filter(cause -> cause.name.equals(name)).findAny().orElse(new Cause(name));
        }

        @Override
        public String toString() {
            return name;
        }
    }

    /**
     * A publisher has appeared or restarted. This precedes the first message of every epoch.
     *
     * @param publisher its name
     * @param epoch its new life
     */
    record NewEpoch(String publisher, Epoch epoch) implements FromPublisher {}

    /**
     * A publisher can no longer be heard, so its topics may be stale rather than quiet.
     *
     * @param publisher its name
     * @param epoch its life
     */
    record Silent(String publisher, Epoch epoch) implements FromPublisher {}

    /**
     * A silent publisher is heard again, in the same epoch.
     *
     * @param publisher its name
     * @param epoch its life
     */
    record Back(String publisher, Epoch epoch) implements FromPublisher {}

    /**
     * A publisher has closed, and each of its messages has been delivered or reported lost.
     *
     * @param publisher its name
     * @param epoch the life that ended
     */
    record Closed(String publisher, Epoch epoch) implements FromPublisher {}

    /**
     * Two live processes use one name. Their streams are kept apart.
     *
     * @param publisher the name
     * @param epoch one of the two
     */
    record NameConflict(String publisher, Epoch epoch) implements FromPublisher {}

    /**
     * A publisher's multicast does not arrive, or its long datagrams do not, so it sends copies. This is the slow path.
     *
     * @param publisher its name
     * @param epoch its life
     */
    record Unicast(String publisher, Epoch epoch) implements FromPublisher {}

    /**
     * A publisher's multicast does not arrive, and its unicast_budget is spent. Nothing comes until either changes.
     *
     * @param publisher its name
     * @param epoch its life
     */
    record OverBudget(String publisher, Epoch epoch) implements FromPublisher {}

    /**
     * A publisher is heard by multicast again, after Unicast or OverBudget.
     *
     * @param publisher its name
     * @param epoch its life
     */
    record Multicast(String publisher, Epoch epoch) implements FromPublisher {}

    /**
     * A publisher speaks another wire format, so nothing of it is delivered, and "&gt;" is behind while it is heard.
     *
     * @param publisher its name
     * @param epoch its life
     */
    record OtherFormat(String publisher, Epoch epoch) implements FromPublisher {}

    /**
     * The picture of a topic may be stale. This and the three kinds below overtake any messages that are waiting.
     *
     * @param topic whoever publishes it; "&gt;" stands for topics whose names have not arrived, which could be any
     * @param lag everything up to this long ago has been handed over, which is {@code behind_after} or more
     */
    record Behind(String topic, Duration lag) implements Event {}

    /**
     * A topic is no longer behind. Every topic begins so.
     *
     * @param topic as it was named in {@link Behind}
     */
    record Current(String topic) implements Event {}

    /**
     * No publisher at all has been heard for half a second.
     *
     * @param cause {@link Cause#NO_PUBLISHER} or {@link Cause#OTHER_KEY}
     */
    record Deaf(Cause cause) implements Event {}

    /** A deaf subscriber hears a publisher. */
    record Hearing() implements Event {}

    /**
     * A spell has ended through which no known publisher lived. The bus may have been empty. But if this subscriber was
     * cut off, a publisher that came and went meanwhile is lost, and no {@link Loss} can name it.
     *
     * @param length how long it lasted
     */
    record Blackout(Duration length) implements Event {}

    /**
     * One of two LANs no longer joins this subscriber and a publisher well. Nothing is lost while the other does.
     *
     * @param publisher its name
     * @param epoch its life
     * @param interfaceName one of the setting {@code interfaces}
     * @param cause {@link Cause#INBOUND}, {@link Cause#OUTBOUND} or {@link Cause#LAG}
     */
    record PathDown(String publisher, Epoch epoch, String interfaceName, Cause cause) implements FromPublisher {}

    /**
     * A path works again, to the same publisher or to a later life of it.
     *
     * @param publisher its name
     * @param epoch its life
     * @param interfaceName as in {@link PathDown}
     */
    record PathUp(String publisher, Epoch epoch, String interfaceName) implements FromPublisher {}

    /**
     * A member of a feed is no longer live. Another keeps the feed current.
     *
     * @param publisher the member
     * @param epoch its epoch
     */
    record SpareLost(String publisher, Epoch epoch) implements FromPublisher {}

    /**
     * A member of that name is live again.
     *
     * @param publisher the member
     * @param epoch its epoch
     */
    record SpareBack(String publisher, Epoch epoch) implements FromPublisher {}

    /**
     * A member's message differs from another's of the same number, which came first and was delivered.
     *
     * @param publisher the member
     * @param epoch its epoch
     * @param topic the topic
     * @param seq the number
     */
    record Disagreement(String publisher, Epoch epoch, String topic, long seq) implements FromPublisher {}

    /**
     * The setting {@code publishers_file} does not let a publisher publish a subscribed topic. It comes once for a name
     * and host.
     *
     * @param publisher its name
     * @param epoch its life
     * @param host its address
     * @param topic the first such topic; nothing of any is delivered
     */
    record Refused(String publisher, Epoch epoch, String host, String topic) implements FromPublisher {}

    /**
     * A publisher has retired a topic, and each of its messages has been delivered or reported lost.
     *
     * @param publisher its name
     * @param epoch its epoch
     * @param topic the topic
     */
    record Retired(String publisher, Epoch epoch, String topic) implements FromPublisher {}
}
