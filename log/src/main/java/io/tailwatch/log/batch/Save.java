package io.tailwatch.log.batch;

import io.tailwatch.log.Overload;
import io.tailwatch.log.PositionLog;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.VehicleNames;
import io.tailwatch.paths.store.Stamp;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;

/** Positions of one tick, as {@link PositionLog#save} takes them. */
public record Save(long tick, long[] vehicles, long[] points, VehicleNames names, long[] stamps) {
    private static final byte WITHHELD = Overload.TOO_MANY_CONFLICTS.code();

    public static Save unpack(PackedPositions batch) {
        var save =
                new Save(batch.tick(), new long[batch.count()], new long[batch.count()], batch.names(), batch.stamps());
        batch.unpack(save.vehicles, save.points, 0);
        return save;
    }

    public int count() {
        return vehicles.length;
    }

    public PackedPositions pack(int[] indexes) {
        return PackedPositions.pack(
                        tick, select(vehicles, indexes), select(points, indexes), indexes.length, names.select(indexes))
                .withStamps(Stamp.select(stamps, indexes));
    }

    /** Some of its fixes, as a request that only asks that tick's groups whether they have them. */
    public Save searchIn(long otherTick, int[] indexes) {
        long[] tooOld = Arrays.stream(indexes)
                .mapToLong(index -> Stamp.of(Stamp.millis(stamps[index]), Stamp.Kind.TOO_OLD))
                .toArray();
        return new Save(otherTick, select(vehicles, indexes), select(points, indexes), VehicleNames.NONE, tooOld);
    }

    private static long[] select(long[] values, int[] indexes) {
        return Arrays.stream(indexes).mapToLong(index -> values[index]).toArray();
    }

    public boolean hasStamps() {
        return stamps.length > 0;
    }

    public boolean isValid(int index) {
        return (vehicles[index] | points[index]) >= 0;
    }

    /** A request fails as a whole only if all that is valid was refused, and so nothing of it is saved. */
    public byte[] answer(Outcomes decided) {
        byte[] codes = decided.forEachOf(count());
        if (decided.any(code -> code == WITHHELD)) {
            settleAmongThemselves(codes);
        }
        Overload overload = null;
        boolean allRefused = true;
        for (int i = 0; i < codes.length; i++) {
            if (!isValid(i)) {
                codes[i] = Outcome.INVALID.code();
            } else if (codes[i] < 0 && codes[i] != WITHHELD) {
                overload = Overload.ofCode(codes[i]);
            } else {
                allRefused = false;
            }
        }
        if (allRefused && overload != null) {
            throw new PositionLog.OverloadedException(overload);
        }
        return codes;
    }

    /** A request that has had a vehicle's position accepted learns nothing from the outcomes of its others. */
    private void settleAmongThemselves(byte[] codes) {
        var saved = new Long2LongOpenHashMap();
        for (int i = 0; i < codes.length; i++) {
            if (isValid(i) && codes[i] == Outcome.ACCEPTED.code()) {
                saved.put(vehicles[i], points[i]);
            } else if (codes[i] == WITHHELD && saved.containsKey(vehicles[i])) {
                codes[i] = (saved.get(vehicles[i]) == points[i] ? Outcome.ACCEPTED : Outcome.CONFLICT).code();
            }
        }
    }
}
