package org.lineside;

import java.util.Objects;

/**
 * A topic of which its {@link Publisher} keeps the last value of each key, for desks that start later.
 *
 * <p>A change waits as {@linkplain Topic publishing} does. It throws {@link IllegalArgumentException} for a key
 * that is not 1 to 255 bytes of UTF-8 or a value that is too long, and {@link StateFullException} or
 * {@link WindowFullException} if there is no room. A refused change changes nothing.
 */
public final class StateTopic {
    private final Publisher publisher;
    private final String name;
    private final int id;

    StateTopic(Publisher publisher, String name, int id) {
        this.publisher = publisher;
        this.name = name;
        this.id = id;
    }

    /** {@return the name that it was declared with} */
    public String name() {
        return name;
    }

    /**
     * Gives a key a value.
     *
     * @param key any text
     * @param value which is copied, and may be empty
     * @return the change's number, from 1
     */
    public long put(String key, byte[] value) {
        return change(text(key), Objects.requireNonNull(value));
    }

    /**
     * Gives a key a value, unless it would have to wait.
     *
     * @param key any text
     * @param value which is copied, and may be empty
     * @return the change's number, or {@link Publisher#BUSY} if nothing has changed
     */
    public long tryPut(String key, byte[] value) {
        return publisher.change(id, text(key), Objects.requireNonNull(value));
    }

    /**
     * Deletes a key.
     *
     * @param key which need not have a value
     * @return the change's number
     */
    public long delete(String key) {
        return change(text(key), null);
    }

    /**
     * Deletes a key, unless it would have to wait.
     *
     * @param key which need not have a value
     * @return the change's number, or {@link Publisher#BUSY} if nothing has changed
     */
    public long tryDelete(String key) {
        return publisher.change(id, text(key), null);
    }

    /**
     * Gives a key a value, as a member of a feed. Changes before {@link Publisher#markComplete} load the state, and all
     * have the number of the last event that it reflects.
     *
     * @param number which every member gives it
     * @param key any text
     * @param value which is copied
     */
    public void putNumbered(long number, String key, byte[] value) {
        publisher.numbered(id, number, text(key), Objects.requireNonNull(value));
    }

    /**
     * The same, unless it would have to wait.
     *
     * @param number which every member gives it
     * @param key any text
     * @param value which is copied
     * @return whether it was done
     */
    public boolean tryPutNumbered(long number, String key, byte[] value) {
        return publisher.tryNumbered(id, number, text(key), Objects.requireNonNull(value));
    }

    /**
     * Deletes a key, as a member of a feed.
     *
     * @param number which every member gives it
     * @param key which need not have a value
     */
    public void deleteNumbered(long number, String key) {
        publisher.numbered(id, number, text(key), null);
    }

    /**
     * The same, unless it would have to wait.
     *
     * @param number which every member gives it
     * @param key which need not have a value
     * @return whether it was done
     */
    public boolean tryDeleteNumbered(long number, String key) {
        return publisher.tryNumbered(id, number, text(key), null);
    }

    private long change(String key, byte[] value) {
        long seq;
        while ((seq = publisher.change(id, key, value)) == Publisher.BUSY) {
            Publisher.pause();
        }
        return seq;
    }

    /** Half a surrogate pair has no UTF-8, so keys that differ only in one would become the same. */
    static String text(String key) {
        if (key.codePoints().anyMatch(it -> Character.getType(it) == Character.SURROGATE)) {
            throw new IllegalArgumentException("a key must not have half of a surrogate pair");
        }
        return key;
    }

    /**
     * Ends the topic. Watchers delete its keys, and after two windows it takes no more
     * memory. Any further call is refused. Its name may be declared again, as a new topic.
     */
    public void retire() {
        publisher.retire(id);
    }

    /**
     * Ends the topic, as a member of a feed.
     *
     * @param number which every member gives the retirement
     */
    public void retireNumbered(long number) {
        publisher.retireNumbered(id, number);
    }

    @Override
    public String toString() {
        return name;
    }
}
