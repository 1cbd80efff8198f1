package io.tailwatch.log;

import io.tailwatch.model.Outcome;
import java.util.Arrays;

/** Positions of one tick, as {@link PositionLog#save} takes them. */
record Save(long tick, long[] vehicles, long[] points) {
    static Save unpack(PackedPositions batch) {
        var save = new Save(batch.tick(), new long[batch.count()], new long[batch.count()]);
        batch.unpack(save.vehicles, save.points, 0);
        return save;
    }

    int count() {
        return vehicles.length;
    }

    PackedPositions pack(int[] indexes) {
        return PackedPositions.pack(tick, select(vehicles, indexes), select(points, indexes), indexes.length);
    }

    private static long[] select(long[] values, int[] indexes) {
        return Arrays.stream(indexes).mapToLong(index -> values[index]).toArray();
    }

    boolean isValid(int index) {
        return (vehicles[index] | points[index]) >= 0;
    }

    /** A request fails as a whole only if all that is valid was refused, and so nothing of it is saved. */
    byte[] answer(Outcomes decided) {
        byte[] codes = decided.forEachOf(count());
        Overload overload = null;
        boolean allRefused = true;
        for (int i = 0; i < codes.length; i++) {
            if (!isValid(i)) {
                codes[i] = Outcome.INVALID.code();
            } else if (codes[i] < 0) {
                overload = Overload.ofCode(codes[i]);
            } else {
                allRefused = false;
            }
        }
        if (allRefused && overload != null) {
            throw new PositionLog.OverloadedException(overload.cause());
        }
        return codes;
    }
}
