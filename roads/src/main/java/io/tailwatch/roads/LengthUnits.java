package io.tailwatch.roads;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Tells whether lengths are plainly in some unit other than metres. Coordinates may be junk and lengths arbitrary, so
 * being far from the straight lines is not enough: most lengths must sit just above them in one known unit.
 */
final class LengthUnits {
    private record Unit(String name, double metres) {}

    private static final Unit DEGREES = new Unit("degrees", Earth.METRES_PER_DEGREE);
    private static final List<Unit> UNITS = List.of(
            new Unit("kilometres", 1000),
            new Unit("miles", 1609.344),
            DEGREES,
            new Unit("feet", 0.3048),
            new Unit("decimetres", 0.1),
            new Unit("centimetres", 0.01),
            new Unit("millimetres", 0.001));

    private static final double MOST_WINDING = 1.6;

    /** Among fewer edges a loose fit may be chance, as roads can wind to any length. */
    private static final int MANY_EDGES = 20;

    /** Travel times in seconds give the speeds of traffic, in metres a second. */
    private static final double SLOWEST = 4;

    private static final double FASTEST = 37;
    private static final int FEWEST_TIMES = 5;

    private long likeSeconds;
    private final long[] loose = new long[UNITS.size()];
    private final long[] close = new long[UNITS.size()];
    private long edges;
    private long withBends;

    /** It has no say on the unit. But where a table gives bends its other roads are straight, so few of them suffice. */
    void addRoadWithBends() {
        withBends++;
    }

    void add(double length, double straightMetres, double lat) {
        if (length <= 0 || straightMetres < 1) {
            return;
        }
        edges++;
        likeSeconds += straightMetres >= SLOWEST * length && straightMetres <= FASTEST * length ? 1 : 0;
        for (int i = 0; i < UNITS.size(); i++) {
            Unit unit = UNITS.get(i);
            double winding = length * unit.metres() / straightMetres;
            double stretch = unit.equals(DEGREES) ? Earth.METRES_PER_DEGREE / Earth.metresPerDegreeEast(lat) : 1;
            // Kilometres and miles often come with two decimals.
            double rounding = unit.equals(DEGREES) ? 0 : 0.005 * unit.metres() / straightMetres;
            loose[i] += winding >= 0.95 - rounding && winding <= MOST_WINDING * stretch + rounding ? 1 : 0;
            close[i] += Math.abs(winding - 1) < 0.02 ? 1 : 0;
        }
    }

    Optional<String> plainUnit() {
        return IntStream.range(0, UNITS.size())
                .filter(i -> 4 * loose[i] > 3 * edges)
                .filter(i -> edges + withBends >= MANY_EDGES
                        || 4 * close[i] >= edges
                        || UNITS.get(i).equals(DEGREES))
                .boxed()
                .max((one, other) -> Long.compare(loose[one] + close[one], loose[other] + close[other]))
                .map(i -> UNITS.get(i).name())
                .or(() -> Optional.of("travel times in seconds")
                        .filter(_ -> edges > 0 && edges + withBends >= FEWEST_TIMES && 10 * likeSeconds >= 9 * edges));
    }
}
