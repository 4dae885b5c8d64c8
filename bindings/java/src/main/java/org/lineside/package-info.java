/**
 * A publish/subscribe bus on reliable IP multicast, with no broker and nothing to start first.
 *
 * <p>Open a {@link org.lineside.Publisher} or a {@link org.lineside.Subscriber}. A bad topic, name or setting throws
 * {@link IllegalArgumentException}, a failed system call {@link java.io.IOException}, and any use after closing
 * {@link IllegalStateException}. Lost messages are not errors: they are {@linkplain org.lineside.Event events}.
 * Warnings, such as a socket buffer that is too small, go to standard error.
 *
 * <p>The jar's native library is unpacked into {@code java.io.tmpdir} for as long as it takes to load. Where that
 * directory forbids execution, set the property {@code lineside.library} to the path of a copy.
 */
package org.lineside;
