package org.lineside;

import java.io.IOException;

/** The calls of {@code native/src/history.rs}. An address may be used only under its {@link Handle}. */
final class NativeHistory {
    static {
        Native.load();
    }

    private NativeHistory() {}

    static native long historyOf(long publisher);

    static native void syncHistory(long history, long timeoutNanos, long[] into);

    static native long open(
            String[] patterns, String bookmarkFile, String bookmark, long sinceMillis, String file, String[] settings)
            throws IOException;

    static native int nextEvent(long subscriber, long timeoutNanos, byte[] into) throws IOException;

    static native String bookmark(long subscriber);

    static native void save(long subscriber) throws IOException;

    static native void close(long subscriber);
}
