package io.tailwatch.client;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Counts the metres and turns of a route from a phone's fixes. The live map's evidence.js does the same. */
final class Odometer {
    /** Each fix is replaced by the median of so many, which drops wild ones. */
    private static final int SMOOTHED_FIXES = 5;

    /** The route is cut into legs at least this long, so that a standing phone's jitter adds nothing. */
    private static final double LEG_METRES = 40;

    /** A leg longer than this, and a leg's length for each tick since the last fix, was not driven. */
    private static final double LEAP_METRES = 500;

    private static final double TURN_RADIANS = Math.toRadians(60);

    /** A corner may be cut by one leg, so a heading is compared with those of two. */
    private static final int LEGS_A_TURN = 2;

    private static final double METRES_A_DEGREE = 111_195;

    record Reading(double metres, int turns) {}

    private record Fix(long tick, double lat, double lon) {}

    private final Deque<Fix> fixes = new ArrayDeque<>();
    private final Deque<Double> headings = new ArrayDeque<>();
    private final NavigableMap<Long, Reading> readings = new TreeMap<>();
    private @Nullable Fix legStart;

    void add(long tick, double lat, double lon) {
        long ticks = fixes.isEmpty() ? 1 : tick - fixes.getLast().tick();
        if (ticks <= 0) {
            return;
        }
        keep(fixes, new Fix(tick, lat, lon), SMOOTHED_FIXES);
        Fix here = new Fix(tick, median(Fix::lat), median(Fix::lon));
        if (legStart == null) {
            legStart = here;
        }
        double north = (here.lat() - legStart.lat()) * METRES_A_DEGREE;
        double east = Math.IEEEremainder(here.lon() - legStart.lon(), 360)
                * METRES_A_DEGREE
                * Math.cos(Math.toRadians(here.lat()));
        double metres = Math.hypot(north, east);
        if (metres < LEG_METRES) {
            return;
        }
        legStart = here;
        if (metres > LEAP_METRES + LEG_METRES * (double) ticks) {
            headings.clear();
        } else {
            drive(tick, metres, Math.atan2(east, north));
        }
    }

    private void drive(long tick, double metres, double heading) {
        boolean turned = headings.stream().anyMatch(earlier -> Math.cos(heading - earlier) < Math.cos(TURN_RADIANS));
        if (turned) {
            headings.clear();
        }
        keep(headings, heading, LEGS_A_TURN);
        Reading before = at(tick);
        readings.put(tick, new Reading(before.metres() + metres, before.turns() + (turned ? 1 : 0)));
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

    Reading at(long tick) {
        Map.Entry<Long, Reading> found = readings.floorEntry(tick);
        return found == null ? new Reading(0, 0) : found.getValue();
    }

    void forgetBefore(long tick) {
        Long needed = readings.floorKey(tick);
        if (needed != null) {
            readings.headMap(needed).clear();
        }
    }
}
