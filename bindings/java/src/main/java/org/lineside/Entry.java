package org.lineside;

import java.nio.ByteBuffer;

/**
 * One publisher's value for a key, as it was when it was looked up.
 *
 * @param publisher whose it is
 * @param topic its topic
 * @param key its key
 * @param value the last value known
 * @param isLive whether its stream was in step and fresh, and it was not disputed
 * @param isDisputed whether another publisher had another value for the key, or had deleted it, and was live or spoke later
 */
public record Entry(String publisher, String topic, String key, ByteBuffer value, boolean isLive, boolean isDisputed) {
    /** {@return a new read-only view of the value} */
    @Override
    public ByteBuffer value() {
        return value.asReadOnlyBuffer();
    }
}
