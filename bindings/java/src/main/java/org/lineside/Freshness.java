package org.lineside;

import java.time.Duration;

/**
 * How live the picture of a topic is.
 *
 * @param lag everything published up to this long ago has been handed over, or named in a loss
 * @param isBehind whether that is {@code behind_after} or more
 */
public record Freshness(Duration lag, boolean isBehind) {}
