package io.tailwatch.tools.archive;

import io.tailwatch.model.Names;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.ResultNames;
import io.tailwatch.model.Status;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Gives results their names, and lets no vehicle pass for one of the query's because its name has the same number. */
final class NamingScorer implements Scorer {
    private final Scorer numbers;
    private final int window;
    private final Query query;
    private final Map<Long, String> excluded = new HashMap<>();

    /** The latest names of this window's positions, and of the one before. Older ones are of no live vehicle. */
    private Long2ObjectMap<@Nullable String> recent = new Long2ObjectOpenHashMap<>();

    private Long2ObjectMap<@Nullable String> earlier = new Long2ObjectOpenHashMap<>();

    /**
     * Until then a stranger with an excluded name's number is live, and is left out wrongly. Or one path has the positions
     * of two names, as it can just after a shard's renewal.
     */
    private long inDoubtThrough = -1;

    NamingScorer(Scorer numbers, int window, Query query) {
        this.numbers = numbers;
        this.window = window;
        this.query = query;
        query.names().exclude().forEach(name -> excluded.put(Names.number(name), name));
    }

    @Override
    public void add(PositionBatch batch) {
        if (batch.tick() % window == 0) {
            earlier = recent;
            recent = new Long2ObjectOpenHashMap<>(earlier.size());
        }
        int stranger = -1;
        boolean hasNames = batch.hasNames() || !recent.isEmpty() || !earlier.isEmpty();
        for (int i = 0; hasNames && i < batch.size(); i++) {
            long vehicle = batch.vehicles()[i];
            String name = batch.name(i);
            String before = latestNameOf(vehicle);
            if (name != null || before != null) {
                recent.put(vehicle, name);
            }
            if (vehicle == query.rider() && query.names().rider() != null) {
                stranger = differ(name, query.names().rider()) ? i : stranger;
            } else if (differ(name, before) || (!excluded.isEmpty() && differ(name, excluded.get(vehicle)))) {
                inDoubtThrough = batch.tick() + window - 1;
            }
        }
        numbers.add(stranger < 0 ? batch : without(batch, stranger));
    }

    private @Nullable String latestNameOf(long vehicle) {
        return (recent.containsKey(vehicle) ? recent : earlier).get(vehicle);
    }

    /** An id that has only its number is the vehicle of either. */
    static boolean differ(@Nullable String one, @Nullable String other) {
        return one != null && other != null && !one.equals(other);
    }

    private static PositionBatch without(PositionBatch batch, int index) {
        return batch.select(
                IntStream.range(0, batch.size()).filter(i -> i != index).toArray());
    }

    @Override
    public Result result() {
        Result result = numbers.result();
        @Nullable String[] names = new String[result.vehicles().length];
        for (int i = 0; i < names.length; i++) {
            names[i] = latestNameOf(result.vehicles()[i]);
        }
        Result named = result.named(new ResultNames(
                query.names().query(),
                query.names().rider(),
                Arrays.stream(names).allMatch(Objects::isNull) ? ResultNames.NONE.vehicles() : names));
        boolean isInDoubt = result.tick() <= inDoubtThrough && result.riderSilentTicks() != Result.NOT_LIVE;
        return isInDoubt ? asIncomplete(named) : named;
    }

    static Result asIncomplete(Result result) {
        return new Result(
                        result.query(),
                        result.tick(),
                        Status.INCOMPLETE,
                        result.riderSilentTicks(),
                        result.vehicles(),
                        result.scoresDm(),
                        result.silentTicks(),
                        result.lagTicks())
                .named(result.names());
    }
}
