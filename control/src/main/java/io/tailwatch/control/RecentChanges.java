package io.tailwatch.control;

import io.tailwatch.control.SortedTree.Edit;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The version at which each query id was last changed, so that a change made before then can be turned away however
 * late it comes. Only recent ones are listed; any other id counts as changed at the newest version forgotten. Immutable.
 *
 * @param forgotten the newest version that is no longer listed
 */
record RecentChanges(SortedTree<Change> byKey, SortedTree<Change> byAge, int size, long forgotten) {
    /** The key is a query's id, a {@link #formerKeyOf feed}, a {@link #keyOfRefusal refusal} or an end. The tick is the newest that was fixed at the time. */
    record Change(long key, long version, long tick) {}

    /** Ticks can pass very quickly on the manual clock, so this many are kept however old. */
    private static final int SPARE = 10_000;

    /** Ticks can also stand still, so no more than this many are kept however young. */
    private static final int MOST = 500_000;

    private static final Comparator<Change> BY_KEY = (a, b) -> Long.compare(a.key(), b.key());
    private static final Comparator<Change> BY_AGE =
            (a, b) -> a.version() != b.version() ? Long.compare(a.version(), b.version()) : BY_KEY.compare(a, b);

    static final RecentChanges NONE = of(List.of(), 0);

    static RecentChanges allForgottenAt(long version) {
        return of(List.of(), version);
    }

    private static RecentChanges of(List<Change> changes, long forgotten) {
        return new RecentChanges(
                SortedTree.of(BY_KEY, changes), SortedTree.of(BY_AGE, changes), changes.size(), forgotten);
    }

    /** Of a feed's ends in the entries of releases up to 0.5.0. Negative, unlike any id. Two feeds may share one. */
    static long formerKeyOf(String feed) {
        return Long.MIN_VALUE | feed.hashCode();
    }

    /** Of the requests to add queries that begin with this id. It holds back only additions, as a feed's key does. */
    static long keyOfRefusal(long firstId) {
        return ~firstId;
    }

    /** Of the requests to end an id that had no query. */
    static long keyOfEnd(long id) {
        return wideKey("query " + id);
    }

    /** Of the requests to end a feed. */
    static long keyOfEnd(String feed) {
        return wideKey("feed " + feed);
    }

    /** These refuse a request for good, so no two may meet by chance. */
    private static long wideKey(String name) {
        return Long.MIN_VALUE
                | UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8)).getLeastSignificantBits();
    }

    @Nullable
    Change of(long key) {
        return byKey.lastIn(change -> Long.compare(change.key(), key));
    }

    /** Its version, or 0. */
    long newestListed() {
        Change newest = byAge.lastIn(_ -> 0);
        return newest == null ? 0 : newest.version();
    }

    boolean changedSince(long key, long version) {
        Change known = of(key);
        return forgotten > version || (known != null && known.version() > version);
    }

    /** Their keys must differ. */
    RecentChanges with(List<Change> latest) {
        return replacing(
                latest.stream()
                        .map(change -> of(change.key()))
                        .filter(Objects::nonNull)
                        .toList(),
                latest,
                forgotten);
    }

    private RecentChanges replacing(List<Change> old, List<Change> latest, long newestForgotten) {
        List<Edit<Change>> edits = new ArrayList<>();
        old.forEach(change -> edits.add(new Edit<>(change, false)));
        latest.forEach(change -> edits.add(new Edit<>(change, true)));
        return new RecentChanges(
                byKey.edited(edits), byAge.edited(edits), size - old.size() + latest.size(), newestForgotten);
    }

    /** In order of key. */
    List<Change> after(long version) {
        List<Change> found = new ArrayList<>();
        byAge.forEachIn(change -> change.version() > version ? 0 : -1, found::add);
        found.sort(BY_KEY);
        return found;
    }

    /** With another cluster's changes. What is listed here may be older than what that one has forgotten. */
    RecentChanges copying(List<Change> theirs, long forgottenThere) {
        RecentChanges all = new RecentChanges(byKey, byAge, size, Math.max(forgotten, forgottenThere));
        for (Change change : theirs) {
            all = all.with(List.of(change));
        }
        return all;
    }

    RecentChanges forgettingBefore(long tick, int most) {
        List<Change> old = new ArrayList<>();
        byAge.scan(_ -> 0, oldest -> {
            int left = size - old.size();
            return left > Math.max(SPARE, size - most) && (oldest.tick() < tick || left > MOST) && old.add(oldest);
        });
        return old.isEmpty()
                ? this
                : replacing(old, List.of(), Math.max(forgotten, old.getLast().version()));
    }

    void write(ByteWriter out) {
        out.unsigned(forgotten).unsigned(size);
        Change[] last = {new Change(0, 0, 0)};
        byAge.forEachIn(_ -> 0, change -> {
            out.signed(change.key() - last[0].key())
                    .signed(change.version() - last[0].version())
                    .signed(change.tick() - last[0].tick());
            last[0] = change;
        });
    }

    static RecentChanges read(ByteReader in) {
        long forgotten = in.unsigned();
        List<Change> changes = new ArrayList<>();
        Change last = new Change(0, 0, 0);
        for (int left = in.unsignedInt(); left > 0; left--) {
            last = new Change(last.key() + in.signed(), last.version() + in.signed(), last.tick() + in.signed());
            changes.add(last);
        }
        return of(changes, forgotten);
    }
}
