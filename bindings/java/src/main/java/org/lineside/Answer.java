package org.lineside;

/** What came of a {@linkplain Caller#request request}. */
public sealed interface Answer {
    /**
     * A server's application was handed the request, once, and replied.
     *
     * @param payload the reply, which is yours to keep
     * @param publisher who replied. The name of a member is its feed's, a {@code /} and its own
     * @param epoch that publisher's
     */
    record Reply(byte[] payload, String publisher, Epoch epoch) implements Answer {}

    /**
     * No application was handed the request, or ever will be. It is safe to send again.
     *
     * @param reason why not
     */
    record NotDelivered(Reason reason) implements Answer {}

    /** An application may have been handed it, once, and may still be acting on it. None will be handed it from now on. */
    record Unknown() implements Answer {}

    /** Why a request was not delivered. */
    enum Reason {
        /** No server of the topic answered in time, or only members that are not level with their source. */
        NO_SERVER,
        /** The server, or this caller, has too many requests already. */
        BUSY,
        /** The server's application did not take it in time. */
        EXPIRED,
        /** Two servers have the topic, and are not members of one feed. */
        AMBIGUOUS,
        /** The topic's only servers may not publish it, by this caller's {@code publishers_file}. */
        FORBIDDEN
    }
}
