package io.tailwatch.roads.distance;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * Distances from one junction at a time to any other, from {@link HubLabels}. It keeps the last source's hubs spread
 * out, so that each further target costs one pass over a label. It also remembers recent answers, because paths stay
 * on a chain for many ticks and targets crowd on a few junctions. Junctions are named by their labels.
 */
final class FarDistances {
    private static final int REMEMBERED = 1 << 13;
    /** A memory is a source, a target, and the distance between them. No label is zero. */
    private static final int MEMORY = 3;

    private final HubLabels labels;
    private final Hubs hubs = new Hubs();
    private final long[] memories = new long[REMEMBERED * MEMORY];
    private long spreadSource;

    @SuppressWarnings("UnusedVariable") // Writing it keeps the compiler from dropping the reads that fetch labels.
    private int touched;

    FarDistances(HubLabels labels) {
        this.labels = labels;
    }

    /** Starts fetching the labels that {@link #between} will read, so that the wait for several is shared. */
    void expect(long source, long target) {
        if (!remembers(memoryOf(source, target), source, target)) {
            touched += labels.touch(target) + (source == spreadSource ? 0 : labels.touch(source));
        }
    }

    long between(long source, long target) {
        int memory = memoryOf(source, target);
        if (!remembers(memory, source, target)) {
            long distance = measure(source, target);
            memories[memory] = source;
            memories[memory + 1] = target;
            memories[memory + 2] = distance;
        }
        return memories[memory + 2];
    }

    private static int memoryOf(long source, long target) {
        return ((int) HashCommon.mix(HashCommon.mix(source) + target) & (REMEMBERED - 1)) * MEMORY;
    }

    private boolean remembers(int memory, long source, long target) {
        return memories[memory] == source && memories[memory + 1] == target;
    }

    private long measure(long source, long target) {
        if (source != spreadSource) {
            spread(source);
        }
        long best = labels.meet(target, hubs);
        expectFullHubs(target);
        for (int i = HubLabels.FIRST; labels.standsFor(target, i); i = labels.next(target, i)) {
            best = Math.min(best, between(source, labels.ofRank(labels.hub(target, i))) + labels.distance(target, i));
        }
        return best;
    }

    private void spread(long source) {
        spreadSource = source;
        hubs.clear();
        expectFullHubs(source);
        for (int i = HubLabels.FIRST; labels.standsFor(source, i); i = labels.next(source, i)) {
            labels.spread(labels.ofRank(labels.hub(source, i)), labels.distance(source, i), hubs);
        }
        labels.spread(source, 0, hubs);
    }

    /** Fetches the full labels that a label stands for. */
    private void expectFullHubs(long label) {
        for (int i = HubLabels.FIRST; labels.standsFor(label, i); i = labels.next(label, i)) {
            expect(spreadSource, labels.ofRank(labels.hub(label, i)));
        }
    }
}
