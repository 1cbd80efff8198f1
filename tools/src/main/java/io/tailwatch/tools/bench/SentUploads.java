package io.tailwatch.tools.bench;

import io.tailwatch.client.LatestFixes.Placed;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Enough to rebuild from the seeded traffic what phones' uploads have saved: a byte for each position. Thread-safe. */
final class SentUploads {
    /** By the tick in which they were made: 0 for a fix that was not saved, or else 1 more than the ticks by which it moved. */
    private final Map<Long, byte[]> moves = new HashMap<>();

    private final NavigableSet<Long> ticksInDoubt = new TreeSet<>();

    synchronized void generated(PositionBatch tick) {
        moves.put(tick.tick(), new byte[tick.size()]);
    }

    synchronized void settled(List<PhoneLoad.Arrived> uploads, List<Placed> outcomes) {
        for (int i = 0; i < uploads.size(); i++) {
            PhoneLoad.Arrived upload = uploads.get(i);
            Placed placed = outcomes.get(i);
            if (placed.outcome() == Outcome.ACCEPTED) {
                movesOf(upload.madeTick())[upload.index()] = (byte) (1 + placed.tick() - upload.madeTick());
            } else if (placed.outcome() == Outcome.UNKNOWN) {
                ticksInDoubt.add(placed.tick());
            }
        }
    }

    private synchronized byte[] movesOf(long tick) {
        return Objects.requireNonNull(moves.get(tick));
    }

    synchronized boolean isInDoubt(long fromTick, long toTick) {
        return !ticksInDoubt.subSet(fromTick, true, toTick, true).isEmpty();
    }

    synchronized String describeDoubts() {
        return ticksInDoubt.isEmpty() ? "none" : "some in each of " + ticksInDoubt.size() + " ticks";
    }

    /** Gives each tick's saved positions. Ticks must be asked for in order, from the run's first. */
    LongFunction<PositionBatch> saved(LongFunction<PositionBatch> traffic, UnaryOperator<PositionBatch> snap) {
        Map<Long, List<PositionBatch>> ahead = new HashMap<>();
        return tick -> {
            PositionBatch made = traffic.apply(tick);
            byte[] moved = movesOf(tick);
            IntStream.range(0, moved.length)
                    .map(i -> moved[i])
                    .filter(move -> move > 0)
                    .distinct()
                    .forEach(move -> ahead.computeIfAbsent(tick + move - 1, _ -> new ArrayList<>())
                            .add(snap.apply(made.select(IntStream.range(0, moved.length)
                                    .filter(i -> moved[i] == move)
                                    .toArray()))));
            return PositionBatch.join(tick, Objects.requireNonNullElse(ahead.remove(tick), List.of()));
        };
    }
}
