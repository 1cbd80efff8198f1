package io.tailwatch.gateway.streams;

import io.tailwatch.control.QueryList;
import io.tailwatch.model.QueryNames;
import java.util.Arrays;
import java.util.List;

/** The query of each of an event's results, or none if no query has a name. It makes no query an object that need not be one. */
final class NamedQueries {
    static final NamedQueries NONE = new NamedQueries(QueryList.of(List.of()), new int[0]);

    private final QueryList all;
    private final int[] indexes;

    private NamedQueries(QueryList all, int[] indexes) {
        this.all = all;
        this.indexes = indexes;
    }

    static NamedQueries of(QueryList all, int[] indexes) {
        for (int index : indexes) {
            if (!all.names(index).isEmpty()) {
                return new NamedQueries(all, indexes);
            }
        }
        return NONE;
    }

    NamedQueries only(int[] results) {
        if (isEmpty()) {
            return NONE;
        }
        int[] kept = new int[results.length];
        Arrays.setAll(kept, i -> indexes[results[i]]);
        return new NamedQueries(all, kept);
    }

    boolean isEmpty() {
        return indexes.length == 0;
    }

    int size() {
        return indexes.length;
    }

    QueryNames names(int result) {
        return all.names(indexes[result]);
    }

    long rider(int result) {
        return all.rider(indexes[result]);
    }

    List<Long> excluded(int result) {
        return all.get(indexes[result]).query().exclude();
    }
}
