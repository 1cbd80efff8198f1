package io.tailwatch.simulator;

import io.tailwatch.roads.RoadGraph;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Devices that report somewhere else in some or all ticks: a cell mast, the city's default point, or where another device
 * with the same id is. Each has its own share of ticks, rhythm and places.
 */
final class Flicker {
    // Primes, so that these devices are spread over every other feature.
    private static final int RIDERS_PER_DEVICE = 31;
    private static final int OTHERS_PER_DEVICE = 97;
    private static final int DEVICES_PER_SHARED_ID = 11;

    private static final int MOST_PLACES = 6;
    private static final int LONGEST_SPELL_TICKS = 30;

    /** A random walk of this many blocks ends about 6 km away. */
    private static final int LONGEST_WALK = 4000;

    private final RoadGraph graph;
    private final SplittableRandom random;
    private final int riderCount;
    private final Device[] devices;

    Flicker(
            RoadGraph graph,
            int[] homeNodes,
            int riderCount,
            int defaultNode,
            IntPredicate inhabited,
            SplittableRandom random) {
        this.graph = graph;
        this.random = random;
        this.riderCount = riderCount;
        devices = IntStream.range(0, homeNodes.length)
                .filter(this::affects)
                .mapToObj(place -> sharesId(place)
                        ? new Device(place, random.nextInt(homeNodes.length), new long[0])
                        : new Device(place, place, fixedPlaces(homeNodes[place], defaultNode, inhabited)))
                .toArray(Device[]::new);
    }

    boolean affects(int place) {
        return place % (place < riderCount ? RIDERS_PER_DEVICE : OTHERS_PER_DEVICE) == 2;
    }

    boolean sharesId(int place) {
        return affects(place) && place % DEVICES_PER_SHARED_ID == 0;
    }

    /** Replaces true {@link Telemetry#position}s with those reported in the next tick. */
    void distort(long[] positions) {
        for (Device device : devices) {
            positions[device.place] = device.report(positions);
        }
    }

    private long[] fixedPlaces(int homeNode, int defaultNode, IntPredicate inhabited) {
        long[] places = new long[random.nextBoolean() ? 1 : logUniform(MOST_PLACES)];
        Arrays.setAll(places, _ -> {
            int node = switch (random.nextInt(4)) {
                case 0 -> defaultNode;
                case 1 -> anyNode(inhabited);
                default -> walk(homeNode, logUniform(LONGEST_WALK));
            };
            int edge = graph.arcEdge(graph.firstArc(node));
            return Telemetry.position(graph.edgeId(edge), graph.lengthDm(edge) / 2);
        });
        return places;
    }

    private int anyNode(IntPredicate inhabited) {
        return random.ints(0, graph.nodeCount()).filter(inhabited).findFirst().orElseThrow();
    }

    private int walk(int from, int steps) {
        int node = from;
        for (int step = 0; step < steps; step++) {
            node = graph.arcHead(random.nextInt(graph.firstArc(node), graph.firstArc(node + 1)));
        }
        return node;
    }

    private int logUniform(int most) {
        return (int) StrictMath.pow(most + 1, random.nextDouble());
    }

    private final class Device {
        final int place;

        /** The vehicle whose device has the same id, if there are no fixed places. The report stored first wins. */
        private final int rival;

        private final long[] fixedPlaces;
        private final double share;
        private final int spellTicks = random.nextBoolean() ? 1 : logUniform(LONGEST_SPELL_TICKS);
        private final boolean regular = random.nextInt(4) == 0;
        private double owed = random.nextDouble();
        private int ticksLeft = random.nextInt(spellTicks);
        private boolean away;
        private int choice;

        Device(int place, int rival, long[] fixedPlaces) {
            this.place = place;
            this.rival = rival;
            this.fixedPlaces = fixedPlaces;
            // An even split is the hardest to match, so it gets more than its due.
            int draw = random.nextInt(8);
            share = fixedPlaces.length == 0 || draw == 0 ? 0.5 : draw == 1 ? 1 : random.nextDouble();
        }

        long report(long[] positions) {
            if (ticksLeft-- == 0) {
                ticksLeft = spellTicks - 1;
                owed = (regular ? owed % 1 : random.nextDouble()) + share;
                away = owed >= 1;
                choice = random.nextInt(Math.max(1, fixedPlaces.length));
            }
            return !away ? positions[place] : fixedPlaces.length == 0 ? positions[rival] : fixedPlaces[choice];
        }
    }
}
