package io.tailwatch.engine.partition;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.paths.map.Cut;
import io.tailwatch.paths.map.RegionMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Where along the curve one region's predicted cost will lie when the next map starts, in about a hundred pieces. Paths
 * that are about to leave the region lie outside it.
 *
 * @param measuredNanos the time that the region has lately taken for a tick, comparable between servers; 0 if unknown
 */
public record CostProfile(long tick, List<Piece> pieces, long measuredNanos, Pace pace) {
    private static final int PIECES = 128;
    private static final int MIN_SAMPLES = 1024;
    private static final int MAX_SAMPLES = 4096;
    private static final int PATHS_PER_SAMPLE = 64;

    public CostProfile(long tick, List<Piece> pieces, long measuredNanos) {
        this(tick, pieces, measuredNanos, Pace.UNHINDERED);
    }

    /** The predicted CPU nanoseconds a tick, and the paths, from one cut to the next. They count as if all were at the first. */
    public record Piece(Cut start, double cost, double paths) {
        Piece plus(Piece later) {
            return new Piece(start, cost + later.cost, paths + later.paths);
        }
    }

    /** Profiles a region of that map from its costs by slot. A slot without a place is left out. */
    public static CostProfile of(
            long tick, RegionMap map, float[] costs, IntFunction<@Nullable Cut> placeOfSlot, long measuredNanos) {
        List<Piece> samples = sample(costs, placeOfSlot);
        double pieceCost = samples.stream().mapToDouble(Piece::cost).sum() / PIECES;
        List<Piece> pieces = new ArrayList<>();
        int range = -1;
        long previousKey = -1;
        for (Piece sample : samples) {
            Cut place = sample.start;
            int rangeNow = map.rangeOf(place.key(), place.vehicle());
            // A piece is counted as if it were all at its start, so none may cross into another range.
            if (rangeNow == range && pieces.getLast().cost + sample.cost / 2 <= pieceCost) {
                pieces.add(pieces.removeLast().plus(sample));
            } else {
                range = rangeNow;
                boolean splitsKey = place.key() == previousKey
                        || place.key() == map.start(range).key();
                pieces.add(new Piece(splitsKey ? place : new Cut(place.key(), 0), sample.cost, sample.paths));
            }
            previousKey = place.key();
        }
        return new CostProfile(tick, pieces, measuredNanos);
    }

    /**
     * Locating every path would cost more than matching it, so slots are sampled at equal steps of cumulative cost. The
     * total is kept, and a path that costs more than a step is never missed.
     */
    private static List<Piece> sample(float[] costs, IntFunction<@Nullable Cut> placeOfSlot) {
        double total = 0;
        for (float cost : costs) {
            total += cost;
        }
        double step = total / Math.clamp(costs.length / PATHS_PER_SAMPLE, MIN_SAMPLES, MAX_SAMPLES);
        List<Piece> samples = new ArrayList<>();
        double owed = step / 2;
        for (int slot = 0; total > 0 && slot < costs.length; slot++) {
            boolean heavy = costs[slot] >= step;
            if (heavy || (owed += costs[slot]) >= step) {
                owed -= heavy ? 0 : step;
                Cut place = placeOfSlot.apply(slot);
                if (place != null) {
                    samples.add(heavy ? new Piece(place, costs[slot], 1) : new Piece(place, step, step / costs[slot]));
                }
            }
        }
        samples.sort(Comparator.comparing(Piece::start));
        return samples;
    }

    /** The whole region's predicted cost. */
    public long predictedNanos() {
        return Math.round(pieces.stream().mapToDouble(Piece::cost).sum());
    }

    public CostProfile at(Pace measuredPace) {
        return new CostProfile(tick, pieces, measuredNanos, measuredPace);
    }

    boolean isCutShort() {
        return pace.cutShort();
    }

    CostProfile times(double factor) {
        return new CostProfile(
                tick,
                pieces.stream()
                        .map(piece -> new Piece(piece.start, piece.cost * factor, piece.paths))
                        .toList(),
                measuredNanos,
                pace);
    }

    public byte[] encode() {
        ByteWriter out = new ByteWriter(16 * PIECES).signed(tick).unsigned(measuredNanos);
        pace.write(out);
        for (Piece piece : pieces) {
            out.unsigned(piece.start.key()).unsigned(piece.start.vehicle());
            out.unsigned(Math.round(piece.cost)).unsigned(Math.round(piece.paths));
        }
        return out.toArray();
    }

    public static CostProfile decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        long tick = in.signed();
        long measuredNanos = in.unsigned();
        Pace pace = Pace.read(in);
        List<Piece> pieces = new ArrayList<>();
        while (in.hasMore()) {
            pieces.add(new Piece(new Cut(in.unsigned(), in.unsigned()), (double) in.unsigned(), in.unsignedInt()));
        }
        return new CostProfile(tick, pieces, measuredNanos, pace);
    }
}
