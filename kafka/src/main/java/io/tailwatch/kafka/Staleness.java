package io.tailwatch.kafka;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import io.tailwatch.model.wire.Json;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which of a tick's results were stale when a source passed it. The cluster can give their matches again, but by then all are late.
 *
 * @param usual that of every result but the others, with {@code EXACT} for any that was not stale
 */
record Staleness(Status usual, Map<Long, Status> others) {
    /** It is stored with every offset, so more are stored {@link ByPlace}. */
    static final int MOST_OTHERS = 1000;

    @JsonInclude(JsonInclude.Include.NON_NULL)
    private record Stored(
            Status usual,
            Map<Long, Status> others,
            @Nullable ByPlace byPlace) {}

    /**
     * For each kind, a bit for each result in order of query, in Base64.
     *
     * @param queries a hash of their ids, since the bits say nothing of another list
     */
    private record ByPlace(int queries, Map<Status, String> bits) {
        static ByPlace of(Map<Long, Status> kinds, long[] queries) {
            Map<Status, String> bits = new TreeMap<>();
            for (Status kind : Set.copyOf(kinds.values())) {
                BitSet places = new BitSet();
                IntStream.range(0, queries.length)
                        .filter(i -> kinds.get(queries[i]) == kind)
                        .forEach(places::set);
                bits.put(kind, Base64.getEncoder().encodeToString(places.toByteArray()));
            }
            return new ByPlace(Arrays.hashCode(queries), bits);
        }

        Map<Long, Status> kindsOf(long[] ids) {
            Map<Long, Status> kinds = new HashMap<>();
            bits.forEach((kind, places) ->
                    BitSet.valueOf(Base64.getDecoder().decode(places)).stream().forEach(i -> kinds.put(ids[i], kind)));
            return kinds;
        }
    }

    static String textOf(Collection<Result> results) {
        Map<Status, Long> counts =
                results.stream().collect(Collectors.groupingBy(Staleness::kindOf, TreeMap::new, Collectors.counting()));
        Status usual = counts.entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .orElse(Status.EXACT);
        Map<Long, Status> others = results.stream()
                .filter(result -> kindOf(result) != usual)
                .collect(Collectors.toMap(Result::query, Staleness::kindOf));
        Stored stored = others.size() > MOST_OTHERS
                ? new Stored(usual, Map.of(), ByPlace.of(others, queriesOf(results)))
                : new Stored(usual, others, null);
        return new String(Json.write(stored), StandardCharsets.UTF_8);
    }

    private static long[] queriesOf(Collection<Result> results) {
        return results.stream().mapToLong(Result::query).sorted().toArray();
    }

    private static Status kindOf(Result result) {
        return result.status().isStale() ? result.status() : Status.EXACT;
    }

    /** Null if the text says nothing of these results, which are the tick's as it was read again. */
    static @Nullable Staleness read(@Nullable String text, Collection<Result> results) {
        if (text == null) {
            return null;
        }
        Stored stored = Json.read(text.getBytes(StandardCharsets.UTF_8), Stored.class);
        if (stored.byPlace == null) {
            return new Staleness(stored.usual, stored.others);
        }
        long[] queries = queriesOf(results);
        return stored.byPlace.queries == Arrays.hashCode(queries)
                ? new Staleness(stored.usual, stored.byPlace.kindsOf(queries))
                : null;
    }

    /** A result that was read again, as it had been. Null if its matches may have been others. */
    @Nullable
    Result asItWas(Result again) {
        Status was = others.getOrDefault(again.query(), usual);
        if ((was == Status.INCOMPLETE) != (again.status() == Status.INCOMPLETE)) {
            return null;
        }
        return new Result(
                again.query(),
                again.tick(),
                was == Status.EXACT && again.riderSilentTicks() == Result.NOT_LIVE ? Status.NO_PATH : was,
                again.riderSilentTicks(),
                again.vehicles(),
                again.scoresDm(),
                again.silentTicks(),
                again.lagTicks());
    }
}
