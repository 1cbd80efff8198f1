package io.tailwatch.simulator;

import io.tailwatch.model.PositionBatch;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * When phones' fixes reach a backend. A phone makes a fix at its own moment of each tick, and uploads the newest every 1 to 5 ticks.
 * An upload takes 0.2 to 5 ticks, log-uniformly and whatever the last one took. The same seed and traffic give the same uploads.
 */
public final class Phones {
    /** How old a fix can be at the start of a tick that it is saved in. */
    public static final int MAX_AGE_TICKS = 6;

    private static final int LONGEST_PERIOD_TICKS = 5;
    private static final double SHORTEST_DELAY_TICKS = 0.2;
    private static final double LONGEST_DELAY_TICKS = 5;
    private static final int FORGET_TICKS = 64;
    private static final long NEVER_HEARD = -1;

    /** The fix at this index of its tick's batch, on its way. */
    public record Upload(int index, long madeMillis, long arrivalMillis) {}

    private final long tickMillis;
    private final boolean overlap;
    private final SplittableRandom random;
    private final Long2LongMap nextMillis = new Long2LongOpenHashMap();

    /** With {@code overlap} an upload begins while the last is still under way, and so may overtake it. */
    public Phones(long tickMillis, boolean overlap, long seed) {
        this.tickMillis = tickMillis;
        this.overlap = overlap;
        random = new SplittableRandom(seed);
        nextMillis.defaultReturnValue(NEVER_HEARD);
    }

    /** The moment at which this vehicle's phone makes its fix of the tick. */
    public static long madeMillis(long vehicle, long tick, long tickMillis) {
        return tick * tickMillis + (Traffic.sparse(vehicle) >>> 8) % tickMillis;
    }

    /** Those that begin in this tick. Ticks must come in order. */
    public List<Upload> uploads(PositionBatch tick) {
        if (tick.tick() % FORGET_TICKS == 0) {
            nextMillis.values().removeIf(millis -> millis < (tick.tick() - FORGET_TICKS) * tickMillis);
        }
        List<Upload> uploads = new ArrayList<>();
        for (int i = 0; i < tick.size(); i++) {
            long vehicle = tick.vehicles()[i];
            long made = madeMillis(vehicle, tick.tick(), tickMillis);
            int period = 1 + (int) (Traffic.sparse(vehicle) % LONGEST_PERIOD_TICKS);
            long next = nextMillis.get(vehicle);
            if (next == NEVER_HEARD) {
                next = made + random.nextInt(period) * tickMillis;
                nextMillis.put(vehicle, next);
            }
            if (made >= next) {
                long arrival = made + delayMillis();
                uploads.add(new Upload(i, made, arrival));
                nextMillis.put(vehicle, Math.max(made + period * tickMillis, overlap ? 0 : arrival));
            }
        }
        return uploads;
    }

    private long delayMillis() {
        double ticks =
                SHORTEST_DELAY_TICKS * StrictMath.pow(LONGEST_DELAY_TICKS / SHORTEST_DELAY_TICKS, random.nextDouble());
        return Math.round(ticks * (double) tickMillis);
    }
}
