package io.tailwatch.roads.distance;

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
    public void centreOn(long[] next) {
        path = next;
        termsRead = 0;
    }

    @Override
    public long sum(long[] other, int from, int to) {
        distances.between(path, from, other, from, to - from, terms);
        termsRead += to - from;
        long sum = 0;
        for (int i = 0; i < to - from; i++) {
            sum += terms[i];
        }
        return sum;
    }

    @Override
    public int labelsRead() {
        return termsRead;
    }
}
