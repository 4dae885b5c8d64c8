package org.lineside;

/**
 * Whether the desks got a publisher's messages, by their own reports. A desk that never reached the publisher cannot be
 * counted, so compare {@code confirmed} with the number that you expect.
 *
 * @param confirmed desks that received every message that they were owed
 * @param lost desks that gave up on some, with a loss notice
 * @param unheard desks that said neither. They may have crashed, or be paused, cut off or still catching up
 * @param summary the same in words, with the addresses of a few desks that did not confirm
 */
public record Receipt(int confirmed, int lost, int unheard, String summary) {
    /** {@return whether no desk is lost or unheard} That is also so if there were no desks. */
    public boolean isClean() {
        return lost == 0 && unheard == 0;
    }

    static Receipt parse(String text) {
        String[] parts = text.split(" ", 4);
        return new Receipt(
                Integer.parseInt(parts[0]), Integer.parseInt(parts[1]), Integer.parseInt(parts[2]), parts[3]);
    }
}
