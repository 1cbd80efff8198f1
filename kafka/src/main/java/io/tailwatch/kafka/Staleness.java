package io.tailwatch.kafka;

import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import io.tailwatch.model.wire.Json;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Which of a tick's results were stale when a source passed it. The cluster can give their matches again, but by then all are late.
 *
 * @param usual that of every result but the others, with {@code EXACT} for any that was not stale
 */
record Staleness(Status usual, Map<Long, Status> others) {
    /** It is stored with every offset. */
    static final int MOST_OTHERS = 1000;

    /** Null if it would be too long. */
    static @Nullable String textOf(Collection<Result> results) {
        Map<Status, Long> counts =
                results.stream().collect(Collectors.groupingBy(Staleness::kindOf, TreeMap::new, Collectors.counting()));
        Status usual = counts.entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .orElse(Status.EXACT);
        Map<Long, Status> others = results.stream()
                .filter(result -> kindOf(result) != usual)
                .collect(Collectors.toMap(Result::query, Staleness::kindOf));
        return others.size() > MOST_OTHERS
                ? null
                : new String(Json.write(new Staleness(usual, others)), StandardCharsets.UTF_8);
    }

    private static Status kindOf(Result result) {
        return result.status().isStale() ? result.status() : Status.EXACT;
    }

    static @Nullable Staleness read(@Nullable String text) {
        return text == null ? null : Json.read(text.getBytes(StandardCharsets.UTF_8), Staleness.class);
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
