package io.tailwatch.client;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Counts the metres and turns of a route from a phone's fixes. The live map's odometer.js does the same. */
final class Odometer {
    /** Each fix is replaced by the median of so many, which drops wild ones. */
    private static final int SMOOTHED_FIXES = 5;

    /** The route is cut into legs at least this long, so that a standing phone's jitter adds nothing. */
    private static final double LEG_METRES = 40;

    /** A leg longer than this, and for each of its ticks a leg's length or twice the last pace, was not driven. */
    private static final double LEAP_METRES = 500;

    /** Between fixes that are further apart, the route is not known. */
    private static final int MOST_TICKS_APART = 3;

    private static final double TURN_RADIANS = Math.toRadians(60);

    /** A corner may be cut by one leg, so a heading is compared with those of two. */
    private static final int LEGS_A_TURN = 2;

    private static final double METRES_A_DEGREE = 111_195;

    /** @param isLeast whether a part of it was not seen, and counts as a straight line or not at all */
    record Route(double metres, int turns, boolean isLeast) {}

    private record Leg(long fromTick, long toTick, double metres, double heading) {
        double metresAfter(long tick) {
            return metres * (double) (toTick - Math.max(fromTick, tick)) / (double) (toTick - fromTick);
        }
    }

    private record Fix(long tick, double lat, double lon) {
        double northOf(Fix other) {
            return (lat - other.lat) * METRES_A_DEGREE;
        }

        double eastOf(Fix other) {
            return Math.IEEEremainder(lon - other.lon, 360) * METRES_A_DEGREE * Math.cos(Math.toRadians(lat));
        }
    }

    private final Deque<Fix> fixes = new ArrayDeque<>();
    private final Deque<Leg> legsSinceTurn = new ArrayDeque<>();

    /** By their last ticks. */
    private final NavigableMap<Long, Leg> legs = new TreeMap<>();

    /** A turn shows only a leg or two after its corner. So each has the first tick at which it may have been, by the last. */
    private final NavigableMap<Long, Long> turns = new TreeMap<>();

    /** The first tick of each stretch that was not seen, by its last. */
    private final NavigableMap<Long, Long> unseen = new TreeMap<>();

    private @Nullable Fix legStart;
    private long smoothedTick;
    private double metresATick;

    void add(long tick, double lat, double lon) {
        long latest = fixes.isEmpty() ? Long.MIN_VALUE : fixes.getLast().tick();
        if (tick <= latest) {
            return;
        }
        if (latest + MOST_TICKS_APART < tick) {
            unseen.put(tick, latest);
        }
        keep(fixes, new Fix(tick, lat, lon), SMOOTHED_FIXES);
        if (fixes.size() % 2 == 1) {
            // A median is the place at the middle fix's time, which may be a whole silence before the latest.
            long middle = List.copyOf(fixes).get(fixes.size() / 2).tick();
            moveTo(new Fix(middle, median(Fix::lat), median(Fix::lon)));
            smoothedTick = middle;
        }
    }

    private void moveTo(Fix here) {
        if (legStart == null) {
            legStart = here;
        }
        double north = here.northOf(legStart);
        double east = here.eastOf(legStart);
        double metres = Math.hypot(north, east);
        if (metres < LEG_METRES) {
            return;
        }
        if (metres > LEAP_METRES + Math.max(LEG_METRES, 2 * metresATick) * (double) (here.tick() - smoothedTick)) {
            legsSinceTurn.clear();
            unseen.put(here.tick(), smoothedTick);
        } else {
            metresATick = metres / (double) (here.tick() - legStart.tick());
            drive(new Leg(legStart.tick(), here.tick(), metres, Math.atan2(east, north)));
        }
        legStart = here;
    }

    private void drive(Leg leg) {
        for (Leg earlier : legsSinceTurn) {
            if (Math.cos(leg.heading() - earlier.heading()) < Math.cos(TURN_RADIANS)) {
                turns.put(leg.toTick(), earlier.fromTick());
            }
        }
        if (turns.containsKey(leg.toTick())) {
            legsSinceTurn.clear();
        }
        keep(legsSinceTurn, leg, LEGS_A_TURN);
        legs.put(leg.toTick(), leg);
    }

    private double median(ToDoubleFunction<Fix> axis) {
        return fixes.stream().mapToDouble(axis).sorted().toArray()[fixes.size() / 2];
    }

    private static <T> void keep(Deque<T> latest, T next, int most) {
        latest.addLast(next);
        if (latest.size() > most) {
            latest.removeFirst();
        }
    }

    Route between(long firstTick, long lastTick) {
        Map.Entry<Long, Long> gap = unseen.higherEntry(firstTick);
        // Nobody knows how much of a stretch that began earlier was still to come.
        long startTick = gap != null && gap.getValue() < firstTick ? Math.min(gap.getKey(), lastTick) : firstTick;
        double driven = legs.subMap(startTick, false, lastTick, true).values().stream()
                .mapToDouble(leg -> leg.metresAfter(startTick))
                .sum();
        long turned = turns.subMap(startTick, false, lastTick, true).values().stream()
                .filter(fromTick -> fromTick >= startTick)
                .count();
        boolean isLeast = (gap != null && gap.getValue() < lastTick)
                || fixes.isEmpty()
                || fixes.getLast().tick() + MOST_TICKS_APART < lastTick;
        return new Route(driven + unfinishedLeg(startTick, lastTick), (int) turned, isLeast);
    }

    /** The latest fixes have no median yet and may be wild, so they count only as far as the last pace explains them. */
    private double unfinishedLeg(long startTick, long lastTick) {
        Fix end = fixes.stream()
                .filter(fix -> fix.tick() <= lastTick)
                .reduce((earlier, later) -> later)
                .orElse(null);
        if (end == null || legStart == null || legStart.tick() < startTick || end.tick() < smoothedTick) {
            return 0;
        }
        double most = Math.min(
                metresATick * (double) (end.tick() - legStart.tick()),
                LEG_METRES + metresATick * (double) (end.tick() - smoothedTick));
        return Math.min(most, Math.hypot(end.northOf(legStart), end.eastOf(legStart)));
    }

    void forgetBefore(long tick) {
        unseen.headMap(tick).clear();
        legs.headMap(tick).clear();
        turns.headMap(tick).clear();
    }
}
