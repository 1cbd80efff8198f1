package io.tailwatch.simulator;

import java.util.SplittableRandom;

/** When each seat's rides end, and how they start. A pure function, so queries can be planned before any tick is driven. */
record Timetable(Scenario scenario, Area area, long seed) {
    static final int NEVER = Integer.MAX_VALUE / 2;
    static final int MOST_STALE_REPORTS = 70;

    private static final double STALE_SHARE = 0.4;

    /** The length of the seat's nth ride. The first is under way when the traffic starts. */
    int ticks(int seat, int ride) {
        boolean minutes = scenario.has(Scenario.STALE_FIXES) || scenario == Scenario.COUNTRY_NIGHT;
        if (!minutes && scenario != Scenario.MOVING_HOT_SPOT) {
            return NEVER;
        }
        SplittableRandom random = draw(seat, ride, 0);
        // Eight minutes on average, so that 40% of 50,000 riders make 2,500 windows of a minute split.
        int length = minutes ? random.nextInt(120, 841) : random.nextInt(60, 181);
        if (ride > 0) {
            return length;
        }
        return waitTicks(seat) > 0 ? waitTicks(seat) + length : 1 + random.nextInt(length);
    }

    /** How long the seat has no query. Its device reports meanwhile. */
    int waitTicks(int seat) {
        return scenario == Scenario.COUNTRY_NIGHT && Nightlife.waitsForTheJump(seat) ? area.peakTick() : 0;
    }

    /** How many brief queries start in this tick. */
    int briefQueries(int seatCount, int tick) {
        int usual = scenario.has(Scenario.QUERY_CHURN) ? Math.ceilDiv(seatCount, 50) : 0;
        return scenario == Scenario.COUNTRY_DAY && area.isPeak(tick) ? 2 * usual : usual;
    }

    /** How many of the ride's first reports give a cached place. */
    int staleReports(int seat, int ride) {
        SplittableRandom random = draw(seat, ride, 1);
        return ride > 0 && scenario.has(Scenario.STALE_FIXES) && random.nextDouble() < STALE_SHARE
                ? random.nextInt(1, MOST_STALE_REPORTS + 1)
                : 0;
    }

    private SplittableRandom draw(int seat, int ride, int subject) {
        return new SplittableRandom(seed + ((long) seat << 24) + 2L * ride + subject);
    }
}
