package io.tailwatch.region.results;

import io.tailwatch.region.results.ResultRequest.Queries;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashSet;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * A gateway's long list of queries, which the stores keep from tick to tick, so that it sends them only what has been added.
 * See journal/the-bytes-of-a-result.md. On the loop that delivers results.
 */
final class StandingList {
    /** A shorter list is not worth keeping. */
    private static final int LEAST_QUERIES = 256;

    /** A new edition is sent once this part has been added or has gone. */
    private static final int CHANGE_DIVISOR = 16;

    /** @param holders the servers that have been sent it, and have not said since that they lack it */
    private record Edition(long name, QueryKeys keys, IntSet set, Set<Integer> holders) {
        static Edition of(long name, QueryKeys keys) {
            IntSet set = new IntOpenHashSet(keys.size());
            for (int i = 0; i < keys.size(); i++) {
                set.add(keys.get(i));
            }
            return new Edition(name, keys, set, new HashSet<>());
        }
    }

    /** The queries of one fetch. */
    static final class Wanted {
        private final Edition edition;
        private final QueryKeys additions;

        private Wanted(Edition edition, QueryKeys additions) {
            this.edition = edition;
            this.additions = additions;
        }

        Queries toSend(int server) {
            return new Queries(edition.name, edition.holders.add(server) ? edition.keys : QueryKeys.NONE, additions);
        }

        void areLackedBy(int server) {
            edition.holders.remove(server);
        }
    }

    private final Edition empty = Edition.of(Queries.NO_LIST, QueryKeys.NONE);
    private Edition edition = empty;
    private long usedTick;

    /** For a tick that is being searched. */
    Wanted name(long tick, QueryKeys wanted, RandomGenerator random) {
        int listed = edition.keys.size();
        IntArrayList added = new IntArrayList();
        for (int i = 0; i < wanted.size(); i++) {
            if (!edition.set.contains(wanted.get(i))) {
                added.add(wanted.get(i));
            }
        }
        int gone = listed - (wanted.size() - added.size());
        if (added.size() + gone <= listed / CHANGE_DIVISOR) {
            usedTick = tick;
            return new Wanted(edition, QueryKeys.ofKeys(added.toIntArray()));
        }
        // A few streams that are served apart from the others must not replace the list of those.
        if (wanted.size() < LEAST_QUERIES || (tick <= usedTick + 1 && 2 * wanted.size() <= listed)) {
            return new Wanted(empty, wanted);
        }
        usedTick = tick;
        edition = Edition.of(random.nextLong(1, Long.MAX_VALUE), wanted);
        return new Wanted(edition, QueryKeys.NONE);
    }
}
