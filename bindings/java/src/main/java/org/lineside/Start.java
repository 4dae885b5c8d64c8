package org.lineside;

import java.nio.file.Path;
import java.time.Instant;
import java.util.Objects;

/** Where a {@link DurableSubscriber} begins. A {@code Start} is immutable. */
public final class Start {
    /** Null for none. */
    final String file;
    /** Null for none. */
    final String bookmark;
    /** Since 1970, or negative for none. */
    final long sinceMillis;

    private Start(String file, String bookmark, long sinceMillis) {
        this.file = file;
        this.bookmark = bookmark;
        this.sinceMillis = sinceMillis;
    }

    /** {@return a start with what is published from now on} */
    public static Start now() {
        return new Start(null, null, -1);
    }

    /**
     * {@return a start with what has been published since a time}
     *
     * @param time by this host's clock
     */
    public static Start at(Instant time) {
        return new Start(null, null, time.isBefore(Instant.EPOCH) ? 0 : time.toEpochMilli());
    }

    /**
     * {@return a start just after the last event before a bookmark was taken}
     *
     * @param bookmark as {@link DurableSubscriber#bookmark} gave it
     */
    public static Start after(String bookmark) {
        return new Start(null, Objects.requireNonNull(bookmark), -1);
    }

    /**
     * {@return a start at the bookmark in a file} If there is no such file, it is this start, which is saved there at once.
     *
     * @param file where {@link DurableSubscriber#save} keeps the bookmark
     */
    public Start unlessSavedIn(Path file) {
        return new Start(file.toString(), bookmark, sinceMillis);
    }
}
