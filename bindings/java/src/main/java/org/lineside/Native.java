package org.lineside;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/** The calls into Rust, implemented in {@code native/src}. An address may be used only under its {@link Handle}. */
final class Native {
    static {
        String chosen = System.getProperty("lineside.library");
        if (chosen == null) {
            loadFromJar();
        } else {
            System.load(Path.of(chosen).toAbsolutePath().toString());
        }
    }

    private Native() {}

    /** Loads the native library, unless that has been done. */
    static void load() {}

    static native long openPublisher(String name, String file, String[] settings) throws IOException;

    static native int declare(long publisher, String topic);

    static native void declareStream(long publisher, String stream, String[] topics, int[] ids);

    static native long publish(long publisher, int topic, byte[] bytes, int offset, int length);

    static native int declareState(long publisher, String topic);

    /** A null value deletes the key. */
    static native long change(long publisher, int topic, String key, byte[] value);

    static native long openPublisherAs(
            String name, String member, long run, long aliveWithinNanos, String file, String[] settings)
            throws IOException;

    /** A message if the key is null, and a delete if the bytes are. */
    static native long sendNumbered(long publisher, int topic, long number, String key, byte[] bytes);

    static native void retire(long publisher, int topic);

    static native void retireNumbered(long publisher, int topic, long number);

    static native void skipTo(long publisher, long number);

    static native void resumeAfter(long publisher, long number);

    static native void finish(long publisher);

    static native void alive(long publisher);

    static native void sourceGone(long publisher);

    static native void markComplete(long publisher);

    static native void flush(long publisher);

    static native long epoch(long publisher);

    static native boolean hasTwin(long publisher);

    static native String publisherCounters(long publisher);

    /** Returns the three counts of the receipt and its summary, with spaces between. */
    static native String closePublisher(long publisher);

    static native long openSubscriber(String file, String[] settings) throws IOException;

    static native long subscribe(long subscriber, String pattern, long rewindNanos);

    static native long subscribeWithin(long subscriber, String pattern, long maxAgeNanos);

    static native boolean unsubscribe(long subscriber, long subscription);

    /** Returns the event's size, or 0. One that does not fit is kept for the next call. */
    static native int nextEvent(long subscriber, long timeoutNanos, byte[] into) throws IOException;

    static native long eventsWaiting(long subscriber);

    /** Says whether the topic is known. If so, {@code into} gets its lag in nanoseconds, and 1 if that is too much. */
    static native boolean freshness(long subscriber, String pattern, long[] into);

    /** Unlike {@code System.nanoTime}, the library's clock runs on while the host sleeps. */
    static native long nanosSince(long moment);

    static native String subscriberCounters(long subscriber);

    static native void closeSubscriber(long subscriber);

    static native long openWatching(boolean isMap, String file, String[] settings) throws IOException;

    static native long watch(long watching, String pattern, String[] expected);

    static native boolean unwatch(long watching, long watch);

    static native void forget(long watching, String publisher);

    static native byte[] status(long watching, long watch);

    /** With a null key, the topic is a pattern. */
    static native byte[] entries(long map, String topic, String key);

    static native byte[] updates(long watching, long timeoutNanos, boolean hasReadLast) throws IOException;

    static native void closeWatching(long watching);

    static native long openCaller(String file, String[] settings) throws IOException;

    /** The call belongs to this thread, which must end it. */
    static native long startCall(long caller, String topic, byte[] payload, long timeoutNanos);

    /** Returns null if there is none yet. */
    static native byte[] awaitAnswer(long call, long timeoutNanos);

    static native void endCall(long call);

    static native void closeCaller(long caller);

    static native long serve(long publisher, String patterns) throws IOException;

    /** The share belongs to this thread, and {@link #receiveRequest} uses it up. */
    static native long shareServer(long server);

    /** Returns 0 if there is none. */
    static native long receiveRequest(long share, long timeoutNanos);

    static native void closeServer(long server);

    static native void letServerGo(long server);

    /** The caller's address and port, the length of the topic, the topic and the payload. */
    static native byte[] readRequest(long request);

    static native long timeLeftNanos(long request);

    static native void reply(long request, byte[] payload);

    static native void closeRequest(long request);

    static Map<String, Long> parseCounters(String text) {
        Map<String, Long> counters = new TreeMap<>();
        text.lines().map(line -> line.split(" ")).forEach(it -> counters.put(it[0], Long.parseUnsignedLong(it[1])));
        return Collections.unmodifiableMap(counters);
    }

    private static void loadFromJar() {
        String platform = System.getProperty("os.name") + "-" + System.getProperty("os.arch");
        try (InputStream packed = Native.class.getResourceAsStream(platform + "/liblineside_jni.so")) {
            if (packed == null) {
                throw new UnsatisfiedLinkError("this Lineside jar was not built for " + platform);
            }
            Path file = Files.createTempFile("lineside", ".so");
            try {
                try (OutputStream unpacked = Files.newOutputStream(file)) {
                    packed.transferTo(unpacked);
                }
                System.load(file.toAbsolutePath().toString());
            } catch (UnsatisfiedLinkError cause) {
                throw unusableDirectory("load", cause);
            } finally {
                Files.delete(file);
            }
        } catch (IOException cause) {
            throw unusableDirectory("unpack", cause);
        }
    }

    private static Error unusableDirectory(String verb, Throwable cause) {
        String problem = "cannot " + verb + " Lineside's library in " + System.getProperty("java.io.tmpdir") + " ("
                + cause.getMessage() + "). If that directory is full, read-only or mounted noexec, set java.io.tmpdir"
                + " to another, or set lineside.library to the path of a copy of the jar's liblineside_jni.so";
        Error error = new UnsatisfiedLinkError(problem);
        error.initCause(cause);
        return error;
    }
}
