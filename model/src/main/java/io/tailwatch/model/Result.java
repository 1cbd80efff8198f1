package io.tailwatch.model;

import java.util.Arrays;

/**
 * One query's matches for one tick, best first.
 *
 * @param riderSilentTicks ticks since the rider's latest position, or {@link #NOT_LIVE} if there is none in the
 *     window or that is unknown
 * @param silentTicks for each match, the ticks since its latest position; {@link #NOT_LIVE} if read from a file that
 *     does not say
 * @param lagTicks for each match of a trail query, how many ticks ago the rider was nearest to where that vehicle is;
 *     empty for any other query
 */
public record Result(
        long query,
        long tick,
        Status status,
        int riderSilentTicks,
        long[] vehicles,
        long[] scoresDm,
        int[] silentTicks,
        int[] lagTicks,
        ResultNames names) {
    public static final int NOT_LIVE = -1;
    private static final long[] NONE = {};
    private static final int[] NO_TICKS = {};

    /** Without names. */
    public Result(
            long query,
            long tick,
            Status status,
            int riderSilentTicks,
            long[] vehicles,
            long[] scoresDm,
            int[] silentTicks,
            int[] lagTicks) {
        this(query, tick, status, riderSilentTicks, vehicles, scoresDm, silentTicks, lagTicks, ResultNames.NONE);
    }

    /** Without lags. */
    public Result(
            long query,
            long tick,
            Status status,
            int riderSilentTicks,
            long[] vehicles,
            long[] scoresDm,
            int[] silentTicks) {
        this(query, tick, status, riderSilentTicks, vehicles, scoresDm, silentTicks, NO_TICKS);
    }

    public static Result noPath(long query, long tick) {
        return new Result(query, tick, Status.NO_PATH, NOT_LIVE, NONE, NONE, NO_TICKS);
    }

    public static Result incomplete(long query, long tick) {
        return new Result(query, tick, Status.INCOMPLETE, NOT_LIVE, NONE, NONE, NO_TICKS);
    }

    /** This result as it reads after its deadline. */
    public Result late() {
        return status == Status.INCOMPLETE
                ? this
                : new Result(
                        query, tick, Status.LATE, riderSilentTicks, vehicles, scoresDm, silentTicks, lagTicks, names);
    }

    public Result named(ResultNames others) {
        return new Result(query, tick, status, riderSilentTicks, vehicles, scoresDm, silentTicks, lagTicks, others);
    }

    public boolean hasLags() {
        return lagTicks.length > 0;
    }

    /** Whether both say the same of the rider and the matches, whatever their status. */
    public boolean sameAnswer(Result other) {
        return riderSilentTicks == other.riderSilentTicks
                && Arrays.equals(vehicles, other.vehicles)
                && Arrays.equals(scoresDm, other.scoresDm)
                && Arrays.equals(silentTicks, other.silentTicks)
                && Arrays.equals(lagTicks, other.lagTicks);
    }

    @Override
    public String toString() {
        return "query %d tick %d %s silent %d vehicles %s scores %s silent %s%s"
                .formatted(
                        query,
                        tick,
                        status,
                        riderSilentTicks,
                        Arrays.toString(vehicles),
                        Arrays.toString(scoresDm),
                        Arrays.toString(silentTicks),
                        hasLags() ? " lags " + Arrays.toString(lagTicks) : "");
    }
}
