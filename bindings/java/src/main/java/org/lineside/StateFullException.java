package org.lineside;

/** The publisher's state would outgrow {@code state_bytes}. Nothing has changed. */
public final class StateFullException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    StateFullException(String message) {
        super(message);
    }
}
