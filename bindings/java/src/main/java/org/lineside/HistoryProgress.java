package org.lineside;

/**
 * How far a publisher's history has got. A plain publisher's positions count the messages, changes and retirements of
 * its epoch, from 1. A member's are its numbers.
 *
 * @param published the position of the last that was published
 * @param onDisk everything up to this position survives a loss of power. It never passes one that was dropped
 * @param waiting how many positions are waiting for the disk
 * @param dropped how many have been dropped from the history, because the disk was too slow or full for too long
 */
public record HistoryProgress(long published, long onDisk, long waiting, long dropped) {}
