package io.tailwatch.kafka;

import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Picks the results that differ from the tick before. Not thread-safe.
 *
 * <p>Connect keeps an offset only with a record, so an earlier task may have passed any tick up to this one's start in
 * silence. Those ticks now read as late or incomplete, whatever they were then. So only their matches are compared.
 */
final class ResultChanges {
    enum Verdict {
        SAME,
        CHANGED,
        /** Nothing tells what was last written of its ride, so it may be no change. */
        RESUMED,
        /** It is of the past, and the cluster no longer has its matches. */
        UNKNOWN
    }

    private final long lastPastTick;
    private Map<Long, Result> previous = Map.of();
    private Map<Long, Result> current = new HashMap<>();

    ResultChanges(long lastPastTick) {
        this.lastPastTick = lastPastTick;
    }

    /** Must be given every result in order, also those of the tick before the first that is to be written. */
    Verdict judge(Result result, boolean starts) {
        boolean isPast = result.tick() <= lastPastTick;
        if (isPast && result.status() == Status.INCOMPLETE) {
            return starts ? Verdict.CHANGED : Verdict.UNKNOWN;
        }
        current.put(result.query(), result);
        Result before = previous.get(result.query());
        if (starts) {
            return Verdict.CHANGED;
        }
        if (before == null || result.tick() == lastPastTick + 1) {
            return Verdict.RESUMED;
        }
        boolean sameStatus = isPast ? isLive(before) == isLive(result) : before.status() == result.status();
        return sameStatus && Arrays.equals(before.vehicles(), result.vehicles()) ? Verdict.SAME : Verdict.CHANGED;
    }

    private static boolean isLive(Result result) {
        return result.riderSilentTicks() != Result.NOT_LIVE;
    }

    void endTick() {
        previous = current;
        current = new HashMap<>();
    }
}
