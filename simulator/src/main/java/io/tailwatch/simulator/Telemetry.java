package io.tailwatch.simulator;

import io.tailwatch.model.PositionBatch;
import io.tailwatch.roads.RoadGraph;
import java.util.SplittableRandom;

/** Turns where vehicles are into what their devices report. */
final class Telemetry {
    private static final int TICKS_BETWEEN_GAPS = 500;
    private static final int SHORT_GAP_TICKS = 10;
    /** Long enough that some gaps end a trip under the default window. */
    private static final int LONG_GAP_TICKS = 120;

    /** A prime, so that faulty devices are spread over every other feature. One in this many has each fault. */
    private static final int DEVICES_PER_FAULT = 19;

    private static final int WILD = 3;
    private static final int NEXT_STREET = 7;
    private static final int LOSSY = 11;
    private static final int SLOW = 15;

    private final RoadGraph graph;
    private final Scenario scenario;
    private final SplittableRandom random;
    private final int[] reporting;
    private final long[] reported;
    private final byte[] silentTicks;
    private final byte[] staleReports;
    private final long[] cachedPlace;

    Telemetry(RoadGraph graph, Scenario scenario, int vehicles, SplittableRandom random) {
        this.graph = graph;
        this.scenario = scenario;
        this.random = random;
        reporting = new int[vehicles];
        reported = new long[vehicles];
        silentTicks = new byte[vehicles];
        staleReports = new byte[vehicles];
        cachedPlace = new long[scenario.has(Scenario.STALE_FIXES) ? vehicles : 0];
        if (scenario == Scenario.SPARSE_REPORTS) {
            for (int vehicle = 0; vehicle < vehicles; vehicle++) {
                // As at a random moment, when a long pause is more likely to be under way than a short one.
                int draw = random.nextInt(2 + 3 + 4 + 5);
                silentTicks[vehicle] = (byte) (draw < 2 ? draw : draw < 5 ? draw - 2 : draw < 9 ? draw - 5 : draw - 9);
            }
        } else if (scenario == Scenario.COUNTRY_NIGHT) {
            for (int vehicle = 0; vehicle < vehicles; vehicle++) {
                silentTicks[vehicle] = (byte) random.nextInt(1 + ownPauseTicks(vehicle));
            }
        }
    }

    /** For devices that each keep a period of their own, from 1 to 5 ticks. */
    private static int ownPauseTicks(int place) {
        return (int) (Traffic.sparse(place) % 5);
    }

    /** An edge's id and an offset in one value, so that a report costs one cache miss for both. */
    static long position(int edgeId, int offsetDm) {
        return (long) edgeId << 32 | offsetDm;
    }

    static int edgeId(long position) {
        return (int) (position >>> 32);
    }

    /** The device in this place gives a point beside that node for its next reports. */
    void startFromCache(int place, int node, int reports) {
        staleReports[place] = (byte) reports;
        cachedPlace[place] = pointOn(graph.arcEdge(graph.firstArc(node)));
    }

    boolean sendsWildPoints(int place) {
        return scenario.has(Scenario.WILD_POINTS) && place % DEVICES_PER_FAULT == WILD;
    }

    void silence(int place, int ticks) {
        silentTicks[place] = (byte) ticks;
    }

    /** What the vehicles with these ids and {@link #position}s report. */
    PositionBatch report(long tick, long[] ids, long[] positions) {
        boolean faulty = scenario.has(Scenario.WILD_POINTS);
        int count = 0;
        for (int place = 0; place < ids.length; place++) {
            if (silentTicks[place] > 0) {
                silentTicks[place]--;
                continue;
            }
            int fault = faulty ? place % DEVICES_PER_FAULT : 0;
            silentTicks[place] = (byte) pauseTicks(place, fault);
            reported[place] = distort(place, positions[place], fault);
            // Shuffled anew each tick, as any fixed order would flatter the caches of whatever is being measured.
            int turn = random.nextInt(count + 1);
            reporting[count++] = reporting[turn];
            reporting[turn] = place;
        }
        PositionBatch batch = new PositionBatch(tick, new long[count], new int[count], new int[count]);
        for (int i = 0; i < count; i++) {
            batch.vehicles()[i] = ids[reporting[i]];
        }
        for (int i = 0; i < count; i++) {
            long position = reported[reporting[i]];
            batch.edgeIds()[i] = edgeId(position);
            batch.offsetsDm()[i] = (int) position;
        }
        return batch;
    }

    private int pauseTicks(int place, int fault) {
        if (scenario == Scenario.SPARSE_REPORTS) {
            return random.nextInt(1, 5);
        }
        if (scenario == Scenario.COUNTRY_NIGHT) {
            return ownPauseTicks(place);
        }
        if (fault == SLOW) {
            return 1 + place / DEVICES_PER_FAULT % 60;
        }
        if (fault == LOSSY) {
            int lost = 0;
            while (random.nextInt(100) < 40) {
                lost++;
            }
            return lost;
        }
        if (scenario != Scenario.DIRTY || random.nextInt(TICKS_BETWEEN_GAPS) > 0) {
            return 0;
        }
        return 1 + random.nextInt(random.nextInt(20) == 0 ? LONG_GAP_TICKS : SHORT_GAP_TICKS);
    }

    private long distort(int place, long position, int fault) {
        if (staleReports[place] > 0) {
            staleReports[place]--;
            return cachedPlace[place];
        }
        boolean dirty = scenario == Scenario.DIRTY;
        int wildPerMille = dirty ? 1 : fault == WILD ? 10 : 0;
        int wrongPerMille = wildPerMille + (dirty ? 10 : fault == NEXT_STREET ? 150 : 0);
        int draw = wrongPerMille == 0 ? 0 : random.nextInt(1000);
        if (draw >= wrongPerMille) {
            return position;
        }
        return pointOn(
                draw < wildPerMille ? random.nextInt(graph.edgeCount()) : edgeNear(graph.edgeIndex(edgeId(position))));
    }

    private long pointOn(int edge) {
        return position(graph.edgeId(edge), (int) random.nextLong(graph.lengthDm(edge) + 1L));
    }

    /** An edge two turns away, such as the parallel street, or a little further if that leads back. */
    private int edgeNear(int edge) {
        int node = random.nextBoolean() ? graph.from(edge) : graph.to(edge);
        int wrong = edge;
        for (int turn = 0; turn < 2 || (wrong == edge && turn < 8); turn++) {
            int arc = random.nextInt(graph.firstArc(node), graph.firstArc(node + 1));
            wrong = graph.arcEdge(arc);
            node = graph.arcHead(arc);
        }
        return wrong;
    }
}
