package io.tailwatch.engine.search;

import java.util.ArrayList;
import java.util.List;

/**
 * Trackers that have been searched and await a plan. Each thread has a list of its own, in which neighbours are adjacent as they were
 * searched in turn. A tracker notes the <em>round</em> in which it was listed, so taking the lists reads no tracker.
 */
final class PlanBacklog {
    /** The rounds of those that are planned last are odd, and the others' even. */
    private final long[] rounds = {0, 1};

    /** One thread's. */
    final class Lists {
        private final List<List<Tracker>> byKind = new ArrayList<>(List.of(new ArrayList<>(), new ArrayList<>()));

        void add(Tracker tracker) {
            if (tracker.listedIn != rounds[0] && tracker.listedIn != rounds[1]) {
                int kind = tracker.plannedLast ? 1 : 0;
                tracker.listedIn = rounds[kind];
                byKind.get(kind).add(tracker);
            }
        }
    }

    /** Empties all threads' lists, while none is searching. */
    Tracker[] take(List<Lists> all, boolean alsoLast) {
        List<Tracker> taken = new ArrayList<>();
        for (int kind = 0; kind <= (alsoLast ? 1 : 0); kind++) {
            rounds[kind] += 2;
            for (Lists lists : all) {
                // A new list, since the garbage collector looks at every reference that is stored in an old one.
                taken.addAll(lists.byKind.set(kind, new ArrayList<>()));
            }
        }
        return taken.toArray(new Tracker[0]);
    }
}
