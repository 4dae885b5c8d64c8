package org.lineside;

import java.time.Duration;
import java.util.List;

/**
 * How far a watch can be trusted at one moment.
 *
 * @param isComplete as between {@link Update.Synced} and {@link Update.Unsynced}
 * @param isFresh whether no stream of it lags by {@code behind_after} or more
 * @param lag the greatest lag of those whose publishers have not ended
 * @param publishers those that are heard, and whose streams are all in step
 * @param waitingFor those that are expected or have a stream here, and are not among the others
 */
public record WatchStatus(
        boolean isComplete, boolean isFresh, Duration lag, List<String> publishers, List<String> waitingFor) {}
