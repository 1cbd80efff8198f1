package io.tailwatch.roads.distance;

import java.util.Arrays;

/** The plain twin of {@link VectorField}. It shares nothing between ticks, and is several times slower from afar. */
final class PairwiseField implements Field {
    private final Distances distances;
    private long[] path = {};
    private final long[] terms;
    private final long[] found = new long[BATCH];
    private final long[] some = new long[BATCH];
    private long termsRead;

    PairwiseField(Distances distances, int ticks) {
        this.distances = distances;
        terms = new long[ticks];
    }

    @Override
    public void centreOn(long[] next, FieldMemory memory) {
        path = next;
    }

    @Override
    public void fromEachTick(long[] others, int count, long[] sums, int[] each) {
        for (int i = 0; i < count; i++) {
            distances.between(path, 0, others, i * path.length, path.length, terms);
            for (int tick = 0; tick < path.length && each.length > 0; tick++) {
                each[i * path.length + tick] = (int) Math.min(terms[tick], Integer.MAX_VALUE);
            }
            sums[i] = Arrays.stream(terms, 0, path.length).sum();
        }
        termsRead += (long) count * path.length;
    }

    @Override
    public void find(long[] points, int count) {
        System.arraycopy(points, 0, found, 0, count);
    }

    @Override
    public void fromTick(int tick, int first, int count, long[] out) {
        System.arraycopy(found, first, some, 0, count);
        distances.between(path[tick], some, count, out);
        termsRead += count;
    }

    @Override
    public void fromAllTicks(int count, long[] sums) {
        for (int i = 0; i < count; i++) {
            distances.between(found[i], path, path.length, terms);
            sums[i] = Arrays.stream(terms, 0, path.length).sum();
        }
        termsRead += (long) count * path.length;
    }

    @Override
    public long labelsRead() {
        return termsRead;
    }
}
