package io.tailwatch.model;

import java.util.Arrays;
import java.util.List;

/** Positions for one tick as a client states them, not yet checked. The arrays have equal lengths. */
public record PositionBatch(long tick, long[] vehicles, int[] edgeIds, int[] offsetsDm) {
    public static final int MAX_SIZE = 65_536;

    /** That tick's batches, end to end. A single one is not copied. */
    public static PositionBatch join(long tick, List<PositionBatch> batches) {
        if (batches.size() == 1) {
            return batches.get(0);
        }
        int size = batches.stream().mapToInt(PositionBatch::size).sum();
        PositionBatch all = new PositionBatch(tick, new long[size], new int[size], new int[size]);
        int at = 0;
        for (PositionBatch batch : batches) {
            System.arraycopy(batch.vehicles, 0, all.vehicles, at, batch.size());
            System.arraycopy(batch.edgeIds, 0, all.edgeIds, at, batch.size());
            System.arraycopy(batch.offsetsDm, 0, all.offsetsDm, at, batch.size());
            at += batch.size();
        }
        return all;
    }

    public int size() {
        return vehicles.length;
    }

    /** The positions from index {@code from} up to {@code to}. */
    public PositionBatch slice(int from, int to) {
        return new PositionBatch(
                tick,
                Arrays.copyOfRange(vehicles, from, to),
                Arrays.copyOfRange(edgeIds, from, to),
                Arrays.copyOfRange(offsetsDm, from, to));
    }

    /** The positions at these indexes. */
    public PositionBatch select(int[] indexes) {
        Builder selected = new Builder(tick);
        for (int i : indexes) {
            selected.add(vehicles[i], edgeIds[i], offsetsDm[i]);
        }
        return selected.build();
    }

    /** A batch that grows. */
    public static final class Builder {
        private final long tick;
        private long[] vehicles = new long[16];
        private int[] edgeIds = new int[16];
        private int[] offsetsDm = new int[16];
        private int size;

        public Builder(long tick) {
            this.tick = tick;
        }

        public void add(long vehicle, int edgeId, int offsetDm) {
            if (size == vehicles.length) {
                vehicles = Arrays.copyOf(vehicles, 2 * size);
                edgeIds = Arrays.copyOf(edgeIds, 2 * size);
                offsetsDm = Arrays.copyOf(offsetsDm, 2 * size);
            }
            vehicles[size] = vehicle;
            edgeIds[size] = edgeId;
            offsetsDm[size++] = offsetDm;
        }

        public int size() {
            return size;
        }

        public PositionBatch build() {
            return new PositionBatch(tick, vehicles, edgeIds, offsetsDm).slice(0, size);
        }
    }
}
