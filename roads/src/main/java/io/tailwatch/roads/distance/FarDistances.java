package io.tailwatch.roads.distance;

/**
 * Distances from one junction at a time to any other, from {@link HubLabels}. It keeps the last source's hubs spread
 * out, so that each further target costs one pass over a label. Junctions go by their {@link HubLabels#of names}.
 */
final class FarDistances {
    private final HubLabels labels;
    private final FarMemory memory;
    private final Hubs hubs = new Hubs();
    private int spreadSource = -1;

    @SuppressWarnings("UnusedVariable") // Writing it keeps the compiler from dropping the reads that fetch labels.
    private int touched;

    FarDistances(HubLabels labels, FarMemory memory) {
        this.labels = labels;
        this.memory = memory;
    }

    long between(int source, int target) {
        long distance = memory.get(source, target);
        if (distance < 0) {
            distance = measure(source, labels.of(target));
            memory.put(source, target, distance);
        }
        return distance;
    }

    private long measure(int source, long label) {
        touched += labels.touch(label);
        if (source != spreadSource) {
            spreadSource = source;
            spread(labels.of(source));
        }
        long best = labels.meet(label, hubs);
        for (int i = HubLabels.FIRST; labels.standsFor(label, i); i = labels.next(label, i)) {
            int hub = labels.nameOfRank(labels.hub(label, i));
            touched += memory.get(source, hub) < 0 ? labels.touch(labels.of(hub)) : 0;
        }
        for (int i = HubLabels.FIRST; labels.standsFor(label, i); i = labels.next(label, i)) {
            best = Math.min(best, between(source, labels.nameOfRank(labels.hub(label, i))) + labels.distance(label, i));
        }
        return best;
    }

    private void spread(long label) {
        touched += labels.touch(label);
        hubs.clear();
        for (int i = HubLabels.FIRST; labels.standsFor(label, i); i = labels.next(label, i)) {
            touched += labels.touch(labels.ofRank(labels.hub(label, i)));
        }
        for (int i = HubLabels.FIRST; labels.standsFor(label, i); i = labels.next(label, i)) {
            labels.spread(labels.ofRank(labels.hub(label, i)), labels.distance(label, i), hubs);
        }
        labels.spread(label, 0, hubs);
    }
}
