package org.lineside;

import java.util.HexFormat;

/**
 * One life of a publisher. Epochs are random, so they have no order.
 *
 * @param bits all 64 of them
 */
public record Epoch(long bits) {
    /** {@return 16 hexadecimal digits, as every other language and the command print it} */
    @Override
    public String toString() {
        return HexFormat.of().toHexDigits(bits);
    }
}
