package io.tailwatch.region;

import io.tailwatch.matching.Budget;
import io.tailwatch.matching.Matches;
import io.tailwatch.matching.Watch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A query whose rider's path is in this region, and what its last search learnt. */
final class Home {
    final Query query;
    final long[] leftOut;

    int slot;
    /** The rider's mean position in {@code centreEpoch}, and its place on the curve. */
    long centre;

    long key;
    long centreEpoch = Long.MIN_VALUE;
    /** The k-th score of the last result that needed other regions; no limit if it did not. */
    long sharedKthDm = Watch.NO_LIMIT;

    /** The tier in which its next search starts. */
    int tier = Tiers.CHEAP;

    /** Only while a search is being revised: the result that the new one may keep. */
    @Nullable
    Result onDraft;

    private Watches.@Nullable Entry entry;

    Home(Query query, int slot) {
        this.query = query;
        this.slot = slot;
        leftOut = LongStream.concat(
                        LongStream.of(query.rider()), query.exclude().stream().mapToLong(Long::longValue))
                .toArray();
    }

    /** The watches that these queries used last. */
    static List<Watch> watches(List<Home> homes) {
        List<Watch> watches = new ArrayList<>(homes.size());
        for (Home home : homes) {
            if (home.entry != null) {
                watches.add(home.entry.watch());
            }
        }
        return watches;
    }

    /** Whether its last search here would still find the same. */
    boolean stands() {
        return entry != null && entry.watch().stands();
    }

    boolean coldAt(long tick) {
        return entry == null || entry.idleAt(tick);
    }

    @Nullable
    Matches search(Watches watches, long tick, long limitDm, Budget budget) {
        if (entry == null || entry.idleAt(tick)) {
            entry = watches.of(query.id(), query.k(), leftOut, tick);
        }
        return entry.at(tick).search(slot, limitDm, budget);
    }
}
