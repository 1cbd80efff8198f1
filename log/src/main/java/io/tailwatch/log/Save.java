package io.tailwatch.log;

import io.tailwatch.log.Outcomes.Refusal;
import io.tailwatch.model.Outcome;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The valid positions of one call of {@link PositionLog#save}. There is at least one. */
record Save(long tick, long[] vehicles, long[] points) {
    /** Has the valid positions of a call decided, and gives the call's outcomes. */
    static CompletableFuture<byte[]> outcomes(
            long tick, long[] vehicles, long[] points, Function<Save, CompletableFuture<Outcomes>> decide) {
        int count = vehicles.length;
        if (count > PackedPositions.MAX_COUNT) {
            throw new IllegalArgumentException(count + " positions in one request");
        }
        long signs = 0;
        for (int i = 0; i < count; i++) {
            signs |= vehicles[i] | points[i];
        }
        if (count > 0 && signs >= 0) {
            return decide.apply(new Save(tick, vehicles, points)).thenApply(verdict -> outcomes(verdict, count));
        }
        int[] valid = IntStream.range(0, count)
                .filter(i -> (vehicles[i] | points[i]) >= 0)
                .toArray();
        byte[] all = filled(count, Outcome.INVALID.code());
        if (valid.length == 0) {
            return CompletableFuture.completedFuture(all);
        }
        return decide.apply(new Save(tick, vehicles, points).select(valid)).thenApply(verdict -> {
            new Outcomes(outcomes(verdict, valid.length)).spread(valid, all);
            return all;
        });
    }

    static Save unpack(PackedPositions batch) {
        var save = new Save(batch.tick(), new long[batch.count()], new long[batch.count()]);
        batch.unpack(save.vehicles, save.points);
        return save;
    }

    int count() {
        return vehicles.length;
    }

    PackedPositions pack() {
        return PackedPositions.pack(tick, vehicles, points, count());
    }

    Save select(int[] indexes) {
        var selected = new Save(tick, new long[indexes.length], new long[indexes.length]);
        for (int i = 0; i < indexes.length; i++) {
            selected.vehicles[i] = vehicles[indexes[i]];
            selected.points[i] = points[indexes[i]];
        }
        return selected;
    }

    /** A request fails as a whole only if all of it was refused, and so nothing of it is saved. */
    private static byte[] outcomes(Outcomes verdict, int count) {
        byte[] outcomes = verdict.codes().clone();
        int refused = 0;
        for (int i = 0; i < outcomes.length; i++) {
            if (Refusal.is(outcomes[i])) {
                outcomes[i] = Outcome.UNAVAILABLE.code();
                refused++;
            }
        }
        if (refused == outcomes.length) {
            throw new PositionLog.OverloadedException(Refusal.ofCode(verdict.outcome(0)).cause);
        }
        return outcomes.length == count ? outcomes : filled(count, outcomes[0]);
    }

    private static byte[] filled(int count, byte code) {
        byte[] codes = new byte[count];
        Arrays.fill(codes, code);
        return codes;
    }
}
