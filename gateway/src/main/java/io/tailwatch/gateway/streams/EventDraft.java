package io.tailwatch.gateway.streams;

import io.tailwatch.engine.store.Prefetch;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Names;
import io.tailwatch.model.QueryNames;
import io.tailwatch.model.Result;
import io.tailwatch.model.ResultNames;
import io.tailwatch.model.Status;
import io.tailwatch.model.wire.EventNames;
import io.tailwatch.model.wire.PackedEvent;
import io.tailwatch.model.wire.ResultCodec;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * An event on its way to having names. It needs those of its matches, if they may be told. It also needs those of the vehicles
 * that its queries name, since regions go by numbers, and another name may hold one. For one thread at a time.
 */
final class EventDraft {
    /** Packed, with its number and a short name or a place for a long one. */
    static final long MOST_BYTES_PER_MATCH = 100;

    private static final long[] NO_NUMBERS = {};

    private final PackedEvent event;

    private final NamedQueries queries;

    /** Of the matches, then for each result of the vehicles that its query names. Null if no vehicle has a name. */
    private final @Nullable FoundNames names;

    private final boolean hasNames;
    private final Prefetch prefetch = new Prefetch();

    /** @param tick null if no vehicle has a name in it */
    EventDraft(PackedEvent event, NamedQueries queries, @Nullable TickNames tick, boolean namesVehicles) {
        this.event = event;
        this.queries = queries;
        hasNames = tick != null;
        long[] vehicles = hasNames && namesVehicles ? event.vehicles() : NO_NUMBERS;
        names = tick == null
                ? null
                : new FoundNames(queries.isEmpty() ? vehicles : withThoseOfQueries(vehicles), vehicles.length, tick);
    }

    /** A query's names are several objects away from it. Each loop follows one step of the way for all, so that their cache misses overlap. */
    private QueryNames[] fetchQueryNames(boolean withTexts) {
        QueryNames[] all = new QueryNames[queries.size()];
        for (int i = 0; i < all.length; i++) {
            all[i] = queries.names(i);
        }
        String[] texts = new String[2 * all.length];
        for (int i = 0; i < all.length; i++) {
            texts[2 * i] = Objects.requireNonNullElse(all[i].query(), " ");
            texts[2 * i + 1] = Objects.requireNonNullElse(all[i].rider(), " ");
        }
        long words = 0;
        for (int i = 0; withTexts && i < texts.length; i++) {
            words += texts[i].isEmpty() ? 0 : texts[i].charAt(texts[i].length() - 1);
        }
        prefetch.keep(words);
        return all;
    }

    private long[] withThoseOfQueries(long[] vehicles) {
        LongArrayList all = new LongArrayList(vehicles.length + queries.size());
        all.addElements(0, vehicles);
        var _ = fetchQueryNames(false);
        for (int result = 0; result < queries.size(); result++) {
            QueryNames stated = queries.names(result);
            if (checksRider(result, stated)) {
                all.add(queries.rider(result));
            }
            if (checksExcluded(result, stated)) {
                all.addAll(queries.excluded(result));
            }
        }
        return all.size() == all.elements().length ? all.elements() : all.toLongArray();
    }

    private boolean checksRider(int result, QueryNames stated) {
        return hasNames && stated.rider() != null && event.hasRider(result);
    }

    private boolean checksExcluded(int result, QueryNames stated) {
        return hasNames && !stated.exclude().isEmpty() && event.hasRider(result);
    }

    long tick() {
        return event.tick();
    }

    boolean lacksNames() {
        return names != null && names.lacksAny();
    }

    void forEachMissing(LongConsumer action) {
        if (names != null) {
            names.forEachMissing(action);
        }
    }

    /** The first step. */
    void fillFrom(NameCache cache) {
        if (names != null) {
            names.fillFrom(cache);
        }
    }

    /** See {@link FoundNames#fillFrom(LongFunction)}. */
    void fillFrom(LongFunction<List<byte[]>> answers) {
        if (names != null) {
            names.fillFrom(answers);
        }
    }

    /** What the names of its matches take in its event. */
    long nameBytes() {
        return names == null ? 0 : names.matchBytes();
    }

    /** A result that lacks a name is incomplete. */
    PackedEvent finish() {
        if (nameBytes() == 0 && queries.isEmpty()) {
            return event;
        }
        BitSet incomplete = new BitSet();
        BitSet ofAnother = new BitSet();
        if (names != null && names.lacksAny()) {
            markThoseWithoutNames(names, incomplete);
        }
        List<QueryNames> queryNames = Arrays.asList(fetchQueryNames(true));
        List<byte @Nullable []> holders = names == null ? List.of() : names.ofOthers();
        long words = 0;
        for (int i = 0; i < holders.size(); i++) {
            byte[] holder = holders.get(i);
            words += holder == null ? 0 : holder[holder.length - 1];
        }
        prefetch.keep(words);
        for (int result = 0, at = 0; result < queries.size(); result++) {
            QueryNames stated = queries.names(result);
            if (checksRider(result, stated)) {
                byte[] holder = holders.get(at++);
                if (holder == null) {
                    incomplete.set(result);
                } else if (isAnother(holder, stated.rider())) {
                    ofAnother.set(result);
                }
            }
            for (int i = checksExcluded(result, stated)
                            ? queries.excluded(result).size()
                            : 0;
                    i > 0;
                    i--) {
                byte[] holder = holders.get(at++);
                if (holder == null || isWronglyExcluded(holder, stated.exclude())) {
                    incomplete.set(result);
                }
            }
        }
        // A rider who is not live has no matches to lack anything of.
        incomplete.andNot(ofAnother);
        PackedEvent named = event.incomplete(incomplete)
                .named(new EventNames(queryNames, names == null ? EventNames.NONE.vehicles() : names.ofMatches()));
        return ofAnother.isEmpty() ? named : withoutRiders(named, ofAnother);
    }

    private void markThoseWithoutNames(FoundNames found, BitSet incomplete) {
        BitSet missing = found.missingMatches();
        for (int result = 0, from = 0, to; result < event.results(); result++, from = to) {
            to = from + ResultCodec.matchesOf(event.records(), event.starts()[result]);
            incomplete.set(result, !missing.get(from, to).isEmpty());
        }
    }

    private static boolean isAnother(byte[] holder, @Nullable String name) {
        return name != null
                && CachedName.length(holder) > 0
                && !CachedName.isName(holder, name.getBytes(StandardCharsets.UTF_8));
    }

    /** One that was excluded by its number is excluded under any name. */
    private static boolean isWronglyExcluded(byte[] holder, List<String> excluded) {
        return CachedName.length(holder) > 0
                && !excluded.contains(CachedName.text(holder))
                && excluded.stream().anyMatch(name -> Names.number(name) == CachedName.number(holder));
    }

    /** The regions have matched another vehicle in these results' riders' place. That is rare enough to decode the event. */
    private static PackedEvent withoutRiders(PackedEvent event, BitSet results) {
        FeedEvent decoded = event.decoded();
        Result[] all = decoded.results().toArray(Result[]::new);
        results.stream().forEach(i -> {
            Result other = all[i];
            Result own = other.status() == Status.INCOMPLETE
                    ? Result.incomplete(other.query(), other.tick())
                    : Result.noPath(other.query(), other.tick());
            all[i] = own.named(
                    new ResultNames(other.names().query(), other.names().rider(), new String[0]));
        });
        return PackedEvent.of(new FeedEvent(
                event.tick(),
                event.deadlineMillis(),
                Arrays.asList(all),
                event.started(),
                event.partial(),
                event.positions()));
    }
}
