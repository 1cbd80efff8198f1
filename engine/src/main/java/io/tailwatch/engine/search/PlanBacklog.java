package io.tailwatch.engine.search;

import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.util.Arrays;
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
        private final List<ObjectArrayList<Tracker>> byKind =
                List.of(ObjectArrayList.wrap(new Tracker[0]), ObjectArrayList.wrap(new Tracker[0]));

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
        ObjectArrayList<Tracker> taken = ObjectArrayList.wrap(new Tracker[0]);
        for (int kind = 0; kind <= (alsoLast ? 1 : 0); kind++) {
            rounds[kind] += 2;
            for (Lists lists : all) {
                taken.addAll(lists.byKind.get(kind));
                lists.byKind.get(kind).clear();
            }
        }
        return Arrays.copyOf(taken.elements(), taken.size(), Tracker[].class);
    }
}
