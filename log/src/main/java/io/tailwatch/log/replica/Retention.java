package io.tailwatch.log.replica;

import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.paths.store.TickSpans;
import io.tailwatch.transport.ClusterConfig;
import java.util.ArrayDeque;

/** Decides the oldest tick that a shard keeps, from its log alone, so that all replicas agree. */
public final class Retention {
    /** The promised minute after an outage, and some to spare. */
    static final long OUTCOME_MILLIS = 65_000;

    private final Schedule schedule;
    private final int window;
    private final int sealsRemembered;
    private final ArrayDeque<Long> recentSeals = new ArrayDeque<>();
    private long keepFrom;

    Retention(ClusterConfig config) {
        schedule = config.schedule();
        window = config.window();
        sealsRemembered = sealsRemembered(schedule);
    }

    /** A manual clock stands still through an outage, so nothing ages and there is nothing to allow for. */
    private static int sealsRemembered(Schedule schedule) {
        return schedule.manual() ? 1 : Math.toIntExact(Math.ceilDiv(OUTCOME_MILLIS, schedule.tickMillis()) + 1);
    }

    /** At most how many ticks a shard keeps before the current one, with some for its lag. An outage counts as one. */
    public static int ticksKept(Schedule schedule, int window) {
        long open = schedule.manual() ? 0 : schedule.closeDelayMillis() / schedule.tickMillis();
        int closed = ticksOfWindows(schedule, window) + Math.max(Schedule.KEPT_TICKS, sealsRemembered(schedule));
        return Math.clamp(open + closed + TickSpans.TICKS, 0, Integer.MAX_VALUE);
    }

    /** At most how long a vehicle counts after its last position. The manual clock is taken to run at the usual speed. */
    public static long secondsKept(ClusterConfig config) {
        long tickMillis = (config.schedule().manual() ? Schedule.WALL : config.schedule()).tickMillis();
        long afterTheWindows = Math.max(Schedule.KEPT_TICKS * tickMillis, OUTCOME_MILLIS);
        return ((ticksOfWindows(config.schedule(), config.window()) + 2L * TickSpans.TICKS) * tickMillis
                        + afterTheWindows
                        + config.schedule().closeDelayMillis())
                / 1000;
    }

    /**
     * What is kept before the oldest result that is. A trail takes three windows. Only the manual clock computes old results
     * again, so on the wall clock part of the third can be the ticks that are kept for those.
     */
    private static int ticksOfWindows(Schedule schedule, int window) {
        int forTrails = 3 * window - (schedule.manual() ? 0 : Schedule.RECOMPUTABLE_TICKS);
        return Math.max(forTrails, 2 * Math.max(window, Schedule.LEAST_WINDOW));
    }

    long keepFrom() {
        return keepFrom;
    }

    void dropBefore(long tick) {
        keepFrom = Math.max(keepFrom, tick);
    }

    /**
     * Takes each entry's seal. An outage is covered by one seal however long it lasts, and later ones come a tick
     * apart. So the outcomes that could be asked for when it began stay until a minute's worth of seals have followed.
     * A group that has sealed its last tick counts its successor's, which are the published ones.
     */
    void observe(long sealed, long published) {
        long reached = Math.max(sealed, published);
        if (recentSeals.isEmpty() || reached > recentSeals.getLast()) {
            recentSeals.addLast(reached);
            if (recentSeals.size() > sealsRemembered) {
                recentSeals.removeFirst();
            }
        }
        long forOutcomes = recentSeals.getFirst() - 2L * window;
        keepFrom = Math.max(keepFrom, Math.min(forResults(published, ticksOfWindows(schedule, window)), forOutcomes));
    }

    private static long forResults(long published, int ticksOfWindows) {
        return published - Schedule.KEPT_TICKS - (ticksOfWindows - 1);
    }

    void write(ByteWriter out) {
        out.signed(keepFrom).unsigned(recentSeals.size());
        recentSeals.forEach(out::signed);
    }

    void read(ByteReader in) {
        keepFrom = in.signed();
        for (int left = in.unsignedInt(); left > 0; left--) {
            recentSeals.addLast(in.signed());
        }
    }
}
