package io.tailwatch.model;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Positions for one tick as a client states them, not yet checked. The arrays have equal lengths.
 *
 * @param names of the vehicles that have {@link Names one}; it alone may be empty, if none has
 */
public record PositionBatch(
        long tick,
        long[] vehicles,
        int[] edgeIds,
        int[] offsetsDm,
        @Nullable String[] names) {
    public static final int MAX_SIZE = 65_536;

    private static final @Nullable String[] NO_NAMES = {};

    /** Without names. */
    public PositionBatch(long tick, long[] vehicles, int[] edgeIds, int[] offsetsDm) {
        this(tick, vehicles, edgeIds, offsetsDm, NO_NAMES);
    }

    /** That tick's batches, end to end. A single one is not copied. */
    public static PositionBatch join(long tick, List<PositionBatch> batches) {
        if (batches.size() == 1) {
            return batches.get(0);
        }
        int size = batches.stream().mapToInt(PositionBatch::size).sum();
        @Nullable String[] names = batches.stream().anyMatch(PositionBatch::hasNames) ? new String[size] : NO_NAMES;
        PositionBatch all = new PositionBatch(tick, new long[size], new int[size], new int[size], names);
        int at = 0;
        for (PositionBatch batch : batches) {
            System.arraycopy(batch.vehicles, 0, all.vehicles, at, batch.size());
            System.arraycopy(batch.edgeIds, 0, all.edgeIds, at, batch.size());
            System.arraycopy(batch.offsetsDm, 0, all.offsetsDm, at, batch.size());
            if (batch.hasNames()) {
                System.arraycopy(batch.names, 0, names, at, batch.size());
            }
            at += batch.size();
        }
        return all;
    }

    public int size() {
        return vehicles.length;
    }

    public boolean hasNames() {
        return names.length > 0;
    }

    public @Nullable String name(int index) {
        return hasNames() ? names[index] : null;
    }

    /** The positions from index {@code from} up to {@code to}. */
    public PositionBatch slice(int from, int to) {
        return new PositionBatch(
                tick,
                Arrays.copyOfRange(vehicles, from, to),
                Arrays.copyOfRange(edgeIds, from, to),
                Arrays.copyOfRange(offsetsDm, from, to),
                hasNames() ? Arrays.copyOfRange(names, from, to) : NO_NAMES);
    }

    /** The positions at these indexes. */
    public PositionBatch select(int[] indexes) {
        Builder selected = new Builder(tick);
        for (int i : indexes) {
            selected.add(vehicles[i], name(i), edgeIds[i], offsetsDm[i]);
        }
        return selected.build();
    }

    /** A batch that grows. */
    public static final class Builder {
        private final long tick;
        private long[] vehicles = new long[16];
        private int[] edgeIds = new int[16];
        private int[] offsetsDm = new int[16];
        private @Nullable String[] names = NO_NAMES;
        private int size;

        public Builder(long tick) {
            this.tick = tick;
        }

        public void add(long vehicle, int edgeId, int offsetDm) {
            add(vehicle, null, edgeId, offsetDm);
        }

        /** The vehicle is a name or a plain number. */
        public void add(String vehicle, int edgeId, int offsetDm) {
            add(Names.number(vehicle), Names.nameOf(vehicle), edgeId, offsetDm);
        }

        /** For a caller that has the name's number already. */
        public void add(long vehicle, @Nullable String name, int edgeId, int offsetDm) {
            if (size == vehicles.length) {
                vehicles = Arrays.copyOf(vehicles, 2 * size);
                edgeIds = Arrays.copyOf(edgeIds, 2 * size);
                offsetsDm = Arrays.copyOf(offsetsDm, 2 * size);
            }
            if (name != null || names.length > 0) {
                names = names.length < vehicles.length ? Arrays.copyOf(names, vehicles.length) : names;
                names[size] = name;
            }
            vehicles[size] = vehicle;
            edgeIds[size] = edgeId;
            offsetsDm[size++] = offsetDm;
        }

        public int size() {
            return size;
        }

        public PositionBatch build() {
            return new PositionBatch(tick, vehicles, edgeIds, offsetsDm, names).slice(0, size);
        }
    }
}
