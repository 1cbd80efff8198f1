package io.tailwatch.gateway.streams;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Names;
import io.tailwatch.model.Query;
import io.tailwatch.model.QueryNames;
import io.tailwatch.model.Result;
import io.tailwatch.model.ResultNames;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.Status;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.model.wire.EventNames;
import io.tailwatch.model.wire.PackedEvent;
import io.tailwatch.model.wire.ResultCodec;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * An event on its way to having names. It needs those of its matches, if they may be told. It also needs those of the vehicles
 * that its queries name, since regions go by numbers, and another name may hold one. For one thread at a time.
 */
final class EventDraft {
    private static final long[] NO_NUMBERS = {};

    private final PackedEvent event;

    /** One for each result, or none if no query has a name. */
    private final List<StandingQuery> queries;

    private final @Nullable TickNames tick;

    /** The matches' numbers, then for each result those that its query names. */
    private final long[] numbers;

    private final int matches;

    /** By number, null while it is missing. */
    private final byte[] @Nullable [] names;

    private int missing;

    /** @param tick null if no vehicle has a name in it */
    EventDraft(PackedEvent event, List<StandingQuery> queries, @Nullable TickNames tick, boolean namesVehicles) {
        this.event = event;
        this.queries = queries;
        this.tick = tick;
        long[] vehicles = tick != null && namesVehicles ? event.vehicles() : NO_NUMBERS;
        matches = vehicles.length;
        numbers = tick == null || queries.isEmpty() ? vehicles : withThoseOfQueries(vehicles);
        names = new byte[numbers.length][];
    }

    private long[] withThoseOfQueries(long[] vehicles) {
        LongArrayList all = new LongArrayList(vehicles.length + queries.size());
        all.addElements(0, vehicles);
        for (int result = 0; result < queries.size(); result++) {
            Query query = queries.get(result).query();
            if (checksRider(result, query)) {
                all.add(query.rider());
            }
            if (checksExcluded(result, query)) {
                all.addAll(query.exclude());
            }
        }
        return all.size() == all.elements().length ? all.elements() : all.toLongArray();
    }

    private boolean checksRider(int result, Query query) {
        return tick != null && query.names().rider() != null && event.hasRider(result);
    }

    private boolean checksExcluded(int result, Query query) {
        return tick != null && !query.names().exclude().isEmpty() && event.hasRider(result);
    }

    long tick() {
        return event.tick();
    }

    boolean lacksNames() {
        return missing > 0;
    }

    void forEachMissing(LongConsumer action) {
        for (int i = 0; i < numbers.length; i++) {
            if (names[i] == null) {
                action.accept(numbers[i]);
            }
        }
    }

    /** The first step. */
    void fillFrom(NameCache cache) {
        if (tick == null || numbers.length == 0) {
            return;
        }
        cache.find(numbers, names);
        for (int i = 0; i < numbers.length; i++) {
            byte[] name = names[i];
            if (!Names.mayHaveName(numbers[i])) {
                names[i] = CachedName.NONE;
            } else if (name == null || !tick.fits(name, numbers[i])) {
                names[i] = null;
                missing++;
            }
        }
    }

    /** @param answers gives what shards have said of a number, for any ticks */
    void fillFrom(LongFunction<List<byte[]>> answers) {
        for (int i = 0; tick != null && missing > 0 && i < numbers.length; i++) {
            if (names[i] == null) {
                for (byte[] answer : answers.apply(numbers[i])) {
                    names[i] = tick.fits(answer, numbers[i]) ? answer : names[i];
                }
                missing -= names[i] == null ? 0 : 1;
            }
        }
    }

    /** What the names of its matches take, before they are copied. */
    long nameBytes() {
        long bytes = 0;
        for (int i = 0; i < matches; i++) {
            int length = names[i] == null ? 0 : CachedName.length(names[i]);
            bytes += length + (length < 0x80 ? 1 : 2);
        }
        return bytes;
    }

    /** A result that lacks a name is incomplete. */
    PackedEvent finish(long nameBytes) {
        if (numbers.length == 0 && queries.isEmpty()) {
            return event;
        }
        BitSet incomplete = new BitSet();
        BitSet ofAnother = new BitSet();
        if (missing > 0 && matches > 0) {
            markThoseWithoutNames(incomplete);
        }
        List<QueryNames> queryNames = new ArrayList<>(queries.size());
        for (int result = 0, at = matches; result < queries.size(); result++) {
            Query query = queries.get(result).query();
            queryNames.add(query.names());
            if (checksRider(result, query)) {
                byte[] holder = names[at++];
                if (holder == null) {
                    incomplete.set(result);
                } else if (isAnother(holder, query.names().rider())) {
                    ofAnother.set(result);
                }
            }
            for (int i = checksExcluded(result, query) ? query.exclude().size() : 0; i > 0; i--) {
                byte[] holder = names[at++];
                if (holder == null || isWronglyExcluded(holder, query.names().exclude())) {
                    incomplete.set(result);
                }
            }
        }
        // A rider who is not live has no matches to lack anything of.
        incomplete.andNot(ofAnother);
        PackedEvent named = event.incomplete(incomplete).named(new EventNames(queryNames, vehicleNames(nameBytes)));
        return ofAnother.isEmpty() ? named : withoutRiders(named, ofAnother);
    }

    private void markThoseWithoutNames(BitSet incomplete) {
        for (int result = 0, at = 0; result < event.results(); result++) {
            for (int end = at + ResultCodec.matchesOf(event.records(), event.starts()[result]); at < end; at++) {
                if (names[at] == null) {
                    incomplete.set(result);
                }
            }
        }
    }

    private byte[] vehicleNames(long nameBytes) {
        if (nameBytes == matches) {
            return EventNames.NONE.vehicles();
        }
        ByteWriter out = ByteWriter.ofSize(Math.toIntExact(nameBytes));
        for (int i = 0; i < matches; i++) {
            byte[] name = names[i] == null ? CachedName.NONE : names[i];
            out.unsigned(CachedName.length(name)).raw(name, CachedName.NAME_AT, CachedName.length(name));
        }
        return out.toArray();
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
