package io.tailwatch.simulator;

import io.tailwatch.model.BadInputException;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;

/**
 * The settings of {@link Scenario#WRONG_PLACE}.
 *
 * @param vehiclePercent of the vehicles that carry no rider, those that report the wrong place
 * @param riderPercent the same for riders
 * @param distanceM by road, from the district to the spot; less if the graph ends before that
 * @param radiusM of the spot; with 0, all report one point
 * @param speedMs at which the devices go round the spot's edge; with 0, they stay inside it
 * @param fromTick counted from the first tick generated
 */
public record WrongPlace(
        double vehiclePercent,
        double riderPercent,
        double distanceM,
        double radiusM,
        double speedMs,
        int fromTick,
        int ticks) {

    /** Even seeds go round a circle, and odd ones stay. */
    public static WrongPlace of(long seed) {
        SplittableRandom random = new SplittableRandom(seed).split();
        return new WrongPlace(
                random.nextDouble(1, 2),
                random.nextDouble(4, 6),
                random.nextDouble(3000, 25_000),
                random.nextDouble(50, 400),
                seed % 2 == 0 ? random.nextDouble(5, 30) : 0,
                random.nextInt(75, 95),
                random.nextInt(60, 121));
    }

    /** Replaces the settings that are named, as on the command line. */
    public WrongPlace with(Map<String, Double> named) {
        Map<String, Double> left = new HashMap<>(named);
        WrongPlace changed = new WrongPlace(
                take(left, "vehicles", vehiclePercent, 100),
                take(left, "riders", riderPercent, 100),
                take(left, "distance", distanceM, 1e7),
                take(left, "radius", radiusM, 1e5),
                take(left, "speed", speedMs, 1000),
                (int) take(left, "from", fromTick, 1e6),
                (int) take(left, "ticks", ticks, 1e6));
        if (!left.isEmpty()) {
            throw new BadInputException(
                    "--wrong-place has %s, but takes vehicles, riders, distance, radius, speed, from and ticks"
                            .formatted(String.join(", ", new TreeSet<>(left.keySet()))));
        }
        return changed;
    }

    private static double take(Map<String, Double> named, String name, double otherwise, double most) {
        Double value = named.remove(name);
        if (value != null && !(value >= 0 && value <= most)) {
            throw new BadInputException(
                    "--wrong-place has %s=%s, but that must be from 0 to %d".formatted(name, value, (long) most));
        }
        return value == null ? otherwise : value;
    }

    boolean lastsAt(long step) {
        return step >= fromTick && step - fromTick < ticks;
    }
}
