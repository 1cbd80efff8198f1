package io.tailwatch.tools.backup;

import io.tailwatch.control.QueryFile.Life;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import java.util.ArrayList;
import java.util.List;

/**
 * A backup's ticks on the restored cluster's clock. With another tick length they keep their times. From the manual
 * clock to the wall's they keep their distance from the present, and to the manual clock their numbers. What had begun
 * or ended stays so, even if the old clock was ahead.
 *
 * @param shift added to each tick
 * @param fixedThrough in the backup
 * @param now the current tick of the new cluster, or {@link Query#FOREVER} if that goes on from the backup's
 */
record Retiming(long oldMillis, long newMillis, long shift, long fixedThrough, long now) {
    static final Retiming NONE = new Retiming(1, 1, 0, -1, Query.FOREVER);

    /** A later tick is a way to say "never", and would overflow. */
    private static final long FURTHEST = 1L << 41;

    static Retiming between(Schedule old, long fixedThrough, Schedule restored, long nowMillis) {
        if (restored.manual()) {
            return NONE;
        }
        long now = restored.tickAt(nowMillis);
        return old.manual()
                ? new Retiming(1, 1, now - (fixedThrough + 1), fixedThrough, now)
                : new Retiming(old.tickMillis(), restored.tickMillis(), 0, fixedThrough, now);
    }

    /** The lives of one id, of which no two cover a tick afterwards either. */
    List<Life> of(List<Life> lives) {
        List<Life> moved = new ArrayList<>(lives.size());
        long taken = -1;
        for (Life life : lives) {
            boolean hadTicks = life.firstTick() <= life.lastTick();
            long first = first(life.firstTick());
            // A query that is to start at once does so within two ticks.
            first = life.firstTick() - 2 <= fixedThrough ? Math.min(first, now) : first;
            first = hadTicks ? Math.max(first, taken + 1) : first;
            long last =
                    life.lastTick() <= fixedThrough || life.deleted() ? past(life.lastTick()) : last(life.lastTick());
            last = hadTicks ? last : Math.min(last, first - 1);
            taken = first <= last ? last : taken;
            moved.add(new Life(of(life.query()), life.addedVersion(), first, last, life.deleted(), life.asOf()));
        }
        return moved;
    }

    /** Of a tick that had begun, or was about to. */
    long past(long tick) {
        return tick < 0 ? tick : Math.min(last(tick), now);
    }

    private Query of(Query query) {
        return new Query(
                query.id(),
                query.rider(),
                query.k(),
                query.feed(),
                query.exclude(),
                query.fromTick() == Query.AT_ONCE ? Query.AT_ONCE : first(query.fromTick()),
                last(query.untilTick()),
                query.measure(),
                query.names());
    }

    private long first(long tick) {
        return tick > FURTHEST ? tick : Math.max(0, tick * oldMillis / newMillis + shift);
    }

    private long last(long tick) {
        return tick < 0 || tick > FURTHEST ? tick : Math.max(0, ((tick + 1) * oldMillis - 1) / newMillis + shift);
    }
}
