package io.tailwatch.log.batch;

import io.tailwatch.paths.store.PositionTable;
import io.tailwatch.runtime.Futures;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** An entry that is being filled. The batches of each tick become one, or two if some have stamps, which so cost the others nothing. */
public final class PendingEntry {
    /** No position takes 20 bytes beside its name and stamp, so an entry stays well below the most that a group takes. */
    private static final int MOST_POSITIONS = 150_000;

    private static final int BYTES_A_POSITION = 20;

    /** A batch's header takes no more than this many positions. */
    private static final int HEADER_POSITIONS = 4;

    private record Tick(List<PackedPositions> batches, CompletableFuture<Outcomes> outcomes) {}

    private record Key(long tick, boolean hasStamps) {}

    private final TreeMap<Key, Tick> ticks =
            new TreeMap<>(Comparator.comparingLong(Key::tick).thenComparing(Key::hasStamps));
    private int positions;

    public boolean isEmpty() {
        return ticks.isEmpty();
    }

    public boolean hasRoomFor(PackedPositions batch) {
        return positions + sizeOf(batch) <= MOST_POSITIONS;
    }

    /** Names and stamps count as the positions that would take their bytes. */
    private static int sizeOf(PackedPositions batch) {
        return batch.count() + (batch.length() - batch.bare().length()) / BYTES_A_POSITION;
    }

    public CompletableFuture<Outcomes> add(PackedPositions batch) {
        Tick tick = ticks.computeIfAbsent(
                new Key(batch.tick(), batch.hasStamps()), _ -> new Tick(new ArrayList<>(), new CompletableFuture<>()));
        int from = PackedPositions.countOf(tick.batches);
        tick.batches.add(batch);
        positions += sizeOf(batch) + HEADER_POSITIONS;
        return tick.outcomes.thenApply(all -> all.slice(from, batch.count()));
    }

    public void commit(
            long sealThrough, long published, PositionTable table, Function<Entry, CompletableFuture<byte[]>> log) {
        List<Tick> all = List.copyOf(ticks.values());
        List<NumberedPositions> merged = all.stream()
                .map(tick -> NumberedPositions.of(tick.batches, table))
                .toList();
        boolean sealsLast = ticks.floorKey(new Key(sealThrough, true)) != null;
        var entry = new Entry(
                sealThrough,
                sealsLast,
                published,
                merged.stream().map(NumberedPositions::batch).toList());
        Futures.when(log.apply(entry), (reply, failure) -> {
            if (failure != null) {
                all.forEach(tick -> tick.outcomes.completeExceptionally(failure));
                return;
            }
            List<Outcomes> logged = Outcomes.readAll(reply);
            for (int i = 0; i < all.size(); i++) {
                all.get(i).outcomes.complete(merged.get(i).unsorted(logged.get(i)));
            }
        });
    }
}
