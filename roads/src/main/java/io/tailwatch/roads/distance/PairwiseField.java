package io.tailwatch.roads.distance;

import java.util.Arrays;

/** The plain twin of {@link VectorField}. It shares nothing between ticks, and is several times slower from afar. */
final class PairwiseField implements Field {
    private final Distances distances;
    private long[] path = {};
    private final long[] terms;
    private int termsRead;

    PairwiseField(Distances distances, int ticks) {
        this.distances = distances;
        terms = new long[ticks];
    }

    @Override
    public void centreOn(long[] next, FieldMemory memory) {
        path = next;
        termsRead = 0;
    }

    @Override
    public void fromEachTick(long[] others, int count, long[] sums) {
        for (int i = 0; i < count; i++) {
            distances.between(path, 0, others, i * path.length, path.length, terms);
            sums[i] = Arrays.stream(terms).sum();
        }
        termsRead += count * path.length;
    }

    @Override
    public void fromTick(int tick, long[] points, int count, long[] out) {
        distances.between(path[tick], points, count, out);
        termsRead += count;
    }

    @Override
    public void fromAllTicks(long[] points, int count, long[] sums) {
        for (int i = 0; i < count; i++) {
            distances.between(points[i], path, path.length, terms);
            sums[i] = Arrays.stream(terms).sum();
        }
        termsRead += count * path.length;
    }

    @Override
    public int labelsRead() {
        return termsRead;
    }
}
