package org.lineside;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;

/**
 * The next thing to do to a picture of keyed state. Updates are values and may be kept.
 *
 * <p>Later versions add kinds, so pass over any that you do not know. That is why this type is not sealed.
 */
public interface Update {
    /**
     * Which watch an update is for, and which stream it is about. File keys under {@code publisher} and {@code topic},
     * and not under {@code epoch}: after a restart only the differences are told.
     *
     * @param watch watches that overlap are each told everything
     * @param publisher the publisher's name
     * @param epoch the life of it that the values are from
     * @param topic the topic's name
     */
    record Origin(long watch, String publisher, Epoch epoch, String topic) {}

    /**
     * A key has this value.
     *
     * @param origin its stream
     * @param key the key
     * @param value the value
     * @param seq the change's number, or empty if this is one step of several to a whole state
     */
    record Put(Origin origin, String key, ByteBuffer value, OptionalLong seq) implements Update {
        /** {@return a new read-only view of the value} */
        @Override
        public ByteBuffer value() {
            return value.asReadOnlyBuffer();
        }
    }

    /**
     * A key is gone.
     *
     * @param origin its stream
     * @param key the key
     * @param seq as for a put
     */
    record Delete(Origin origin, String key, OptionalLong seq) implements Update {}

    /**
     * The updates so far add up to exactly what the publisher had, and each numbered one keeps it so.
     *
     * @param origin the stream
     * @param seq after which change it had that
     */
    record InStep(Origin origin, long seq) implements Update {}

    /**
     * Changes have been missed. The keys keep their last values, until the differences are told and then {@link InStep}.
     *
     * @param origin the stream
     * @param cause whether they left the window or did not fit, or the epoch ended
     */
    record OutOfDate(Origin origin, Event.Cause cause) implements Update {}

    /**
     * A stream is no more, and its keys have been deleted: its publisher came back without it, or was forgotten.
     *
     * @param origin the stream
     */
    record Removed(Origin origin) implements Update {}

    /**
     * A stream cannot be shown to be within {@code behind_after} of the present. It overtakes other updates.
     *
     * @param origin the stream
     */
    record Stale(Origin origin) implements Update {}

    /**
     * A stream is no longer stale. Every stream begins so.
     *
     * @param origin the stream
     */
    record Fresh(Origin origin) implements Update {}

    /**
     * Every stream of a watch is in step. It is told again if the publishers change.
     *
     * @param watch the watch
     * @param publishers all that it covers, which may be none
     */
    record Synced(long watch, List<String> publishers) implements Update {}

    /**
     * A watch is no longer complete.
     *
     * @param watch the watch
     */
    record Unsynced(long watch) implements Update {}

    /**
     * A publisher that the watch may need speaks another wire format, so none of its keys can be had.
     *
     * @param watch the watch
     * @param publisher its name
     */
    record Unreadable(long watch, String publisher) implements Update {}

    /**
     * A member of one of the watch's feeds is no longer live. Another is.
     *
     * @param watch the watch
     * @param member its name
     */
    record MemberLost(long watch, String member) implements Update {}

    /**
     * A member of that name is live again.
     *
     * @param watch the watch
     * @param member its name
     */
    record MemberBack(long watch, String member) implements Update {}

    /**
     * After a change, a member's keys were not another's.
     *
     * @param watch the watch
     * @param member its name
     * @param topic the topic
     * @param seq the number
     */
    record MemberDiffers(long watch, String member, String topic, long seq) implements Update {}

    /**
     * The setting {@code publishers_file} does not let a publisher publish a watched topic. It is told once.
     *
     * @param watch the watch
     * @param publisher its name
     * @param host its address
     * @param topic the first such topic
     */
    record Offender(long watch, String publisher, String host, String topic) implements Update {}

    /**
     * One of two LANs no longer joins this desk and a publisher well. Nothing is lost while the other does.
     *
     * @param watch the watch
     * @param publisher its name
     * @param interfaceName one of the setting {@code interfaces}
     * @param cause as in {@link Event.PathDown}
     */
    record LanDown(long watch, String publisher, String interfaceName, Event.Cause cause) implements Update {}

    /**
     * That path works again.
     *
     * @param watch the watch
     * @param publisher its name
     * @param interfaceName as in {@link LanDown}
     */
    record LanUp(long watch, String publisher, String interfaceName) implements Update {}
}
