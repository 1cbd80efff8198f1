package io.tailwatch.log;

import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.paths.PositionTable;
import io.tailwatch.paths.PositionTable.Novelty;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Decides, at one shard's leader, which positions are a flood. Vehicles that already report are never refused their next
 * position. What can grow without bound is rationed: new vehicles, each of which costs the regions a path for a whole
 * window, and repeats.  Thread-safe.
 */
final class FloodGate {
    /** Twice the density of the city on five servers of four cores. */
    private static final long VEHICLES_PER_CORE = Long.getLong("tailwatch.vehiclesPerCore", 200_000);

    /** A cluster where nobody reports has nobody to protect, so it takes at least this many vehicles at once. */
    private static final long LEAST_COLD_START = 4_000_000;

    /** Even a small cluster takes a few of the largest requests at once. */
    private static final long LEAST_BURST = 4L * PositionBatch.MAX_SIZE;

    /** A fleet has this long from its first position to arrive in full. */
    private static final int START_TICKS = 10;

    /** Vehicles that report now and then are all seen within this many ticks. */
    private static final int SPAN_TICKS = 5;

    /** So few in a batch are more likely a rider or a fleet's turnover than a flood, and may use a reserve. */
    private static final int FEW = 16;

    private final long capacity;
    private final long burst;
    private final Allowance coldStart;
    private final Allowance growth;
    private final Allowance repeats;

    /** The numbers are this shard's share of the vehicles. */
    FloodGate(long capacity, long burst, long coldStartCapacity) {
        this.capacity = capacity;
        this.burst = burst;
        // At this rate, vehicles that report once and vanish add at most the capacity to those that are live.
        long perTick = Math.ceilDiv(capacity, 60);
        coldStart = new Allowance(coldStartCapacity, perTick);
        growth = new Allowance(burst, perTick);
        repeats = new Allowance(capacity, capacity / 2);
    }

    /** Takes every server to have as many cores as this one. */
    static FloodGate forCluster(int servers, int shards) {
        long vehicles = VEHICLES_PER_CORE * Runtime.getRuntime().availableProcessors() * servers;
        return new FloodGate(
                Math.ceilDiv(vehicles, shards),
                Math.max(vehicles / 16, LEAST_BURST) / shards,
                Math.max(2 * vehicles, LEAST_COLD_START) / shards);
    }

    /** The batch without what is refused of it, and a verdict to complete for that; empty if all is refused. */
    Optional<Proposer.Offer> admit(Proposer.Offer offer, PositionTable table) {
        PackedPositions batch = offer.batch();
        if (batch.continues(table)) {
            return Optional.of(offer);
        }
        long[] vehicles = new long[batch.count()];
        long[] points = new long[batch.count()];
        batch.unpack(vehicles, points);
        Novelty[] novelties = table.novelties(batch.tick(), vehicles);
        int fresh = count(novelties, Novelty.NEW_VEHICLE);
        int repeated = count(novelties, Novelty.REPEAT);
        boolean refusesFresh = fresh > 0 && !admitsNewVehicles(fresh, table);
        boolean refusesRepeats = repeated > 0 && !admitsRepeats(repeated, table);
        if (!refusesFresh && !refusesRepeats) {
            return Optional.of(offer);
        }
        int[] kept = IntStream.range(0, novelties.length)
                .filter(i -> switch (novelties[i]) {
                    case NEXT_POSITION -> true;
                    case NEW_VEHICLE -> !refusesFresh;
                    case REPEAT -> !refusesRepeats;
                })
                .toArray();
        if (kept.length == 0) {
            offer.verdict().complete(refusesFresh ? Verdict.TOO_MANY_VEHICLES : Verdict.TOO_MANY_REPEATS);
            return Optional.empty();
        }
        CompletableFuture<Verdict> ofKept = new CompletableFuture<>();
        var _ = ofKept.thenAccept(verdict -> offer.verdict().complete(widen(verdict, kept, novelties.length)));
        return Optional.of(
                new Proposer.Offer(offer.shard(), PackedPositions.pack(batch.tick(), vehicles, points, kept), ofKept));
    }

    /** Positions for a closed tick count as repeats: they are only looked up. */
    synchronized boolean admitsRepeats(int count, PositionTable table) {
        return repeats.take(count, count <= FEW ? capacity : 0, table.sealed());
    }

    private boolean admitsNewVehicles(int count, PositionTable table) {
        long now = table.sealed();
        boolean anyToProtect = mostReporting(table, now - START_TICKS) > 0;
        boolean few = count <= FEW;
        boolean full = mostReporting(table, now + 1) >= (few ? 2 * capacity : capacity);
        // The table is read first, so that this lock is never held while waiting for the table's.
        synchronized (this) {
            return anyToProtect ? !full && growth.take(count, few ? burst : 0, now) : coldStart.take(count, 0, now);
        }
    }

    private static int mostReporting(PositionTable table, long throughTick) {
        return LongStream.range(0, SPAN_TICKS)
                .mapToInt(back -> table.positionCount(throughTick - back))
                .max()
                .orElseThrow();
    }

    private static int count(Novelty[] novelties, Novelty wanted) {
        int count = 0;
        for (Novelty novelty : novelties) {
            count += novelty == wanted ? 1 : 0;
        }
        return count;
    }

    private static Verdict widen(Verdict ofKept, int[] kept, int size) {
        if (ofKept.kind() != Verdict.Kind.DECIDED) {
            return ofKept;
        }
        byte[] outcomes = new byte[size];
        Arrays.fill(outcomes, Outcome.UNAVAILABLE.code());
        for (int i = 0; i < kept.length; i++) {
            outcomes[kept[i]] = ofKept.outcome(i);
        }
        return Verdict.decided(outcomes);
    }
}
