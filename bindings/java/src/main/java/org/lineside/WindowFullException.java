package org.lineside;

/** The window has reached {@code window_bytes} or a memory limit. There will be room again as old messages leave it. */
public final class WindowFullException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    WindowFullException(String message) {
        super(message);
    }
}
