package io.tailwatch.log.leader;

import io.tailwatch.log.Overload;
import io.tailwatch.log.PositionLog;
import io.tailwatch.log.VehicleRoom;
import io.tailwatch.log.batch.Outcomes;
import io.tailwatch.log.batch.PackedPositions;
import io.tailwatch.log.batch.Save;
import io.tailwatch.paths.store.PositionTable;
import io.tailwatch.paths.store.PositionTable.Novelty;
import io.tailwatch.runtime.Futures;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Decides, at one shard's leader, which positions are refused: new vehicles that memory has no room for or that come too suddenly, and a flood of
 * repeats. A known vehicle's next position always passes, and so does a rider's. Telling these apart takes a lookup for each position, so it is
 * done only within reach of a limit. Room is counted in vehicles, and a new name takes a part of one's. So do a vehicle's times, once it has any. On its loop only.
 */
final class ShardAdmission {
    /** A second's ration of repeats is this many, and two for each vehicle: all can be sent again after a fault. */
    private static final long LEAST_REPEATS = 250_000;

    /** So many of a batch's first repeats are always answered. They are those of its smallest requests. */
    private static final int FEW_REPEATS = 64;

    /** What newcomers have not taken of the reserve's flow is kept for them this long. */
    private static final int SECONDS_SAVED_UP = 30;

    private final VehicleRoom room;
    private final long secondsKept;
    private final boolean hasDeadlines;
    private final LongSupplier nanos;
    private final NewcomerPace pace = new NewcomerPace();

    /** Positions in flight that may each bring a vehicle. */
    private long maybeNew;

    /** What has flowed from the reserve, and has not been taken. */
    private double flowed;

    /** A sender that is known to flood gets only what flows beyond this. */
    private double keptFromFloods;

    private long flowedAtNanos;

    private long second;
    private long unexamined;
    private long repeats;

    /** A vehicle that reports once holds its room for {@code secondsKept}. */
    ShardAdmission(VehicleRoom room, long secondsKept, boolean hasDeadlines, LongSupplier nanos) {
        this.hasDeadlines = hasDeadlines;
        this.room = room;
        this.secondsKept = secondsKept;
        flowedAtNanos = nanos.getAsLong();
        this.nanos = nanos;
    }

    /**
     * Has {@code save} decide what is admitted of a batch. Its future must complete on the loop.
     *
     * @param sealed whether the tick is closed. Such positions bring no vehicle, and all count as repeats.
     */
    CompletableFuture<Outcomes> admit(
            long sender,
            PackedPositions batch,
            boolean sealed,
            PositionTable table,
            Function<PackedPositions, CompletableFuture<Outcomes>> save) {
        long vehicles = table.vehicleCount() + VehicleRoom.ofNames(table.extraBytes());
        long ration = LEAST_REPEATS + 2L * table.vehicleCount();
        int count = batch.count();
        long mostRoom = count
                + (batch.hasNames()
                        ? VehicleRoom.ofNames(batch.nameBytes() + (long) count * PositionTable.bytesForName(0))
                        : 0);
        long limit = room.perShard().getAsLong();
        renewRations(limit, vehicles);
        boolean apart = (sender & PositionLog.APART) != 0;
        boolean paced = apart && hasDeadlines;
        // Half of the room stays for what has been examined, so that a guess never keeps a vehicle out.
        if (unexamined < ration && (sealed || (!paced && 2 * (maybeNew + mostRoom) <= limit - vehicles))) {
            unexamined += count;
            return withRoomFor(sealed ? 0 : mostRoom, save.apply(batch));
        }
        Save positions = Save.unpack(batch);
        Novelty[] novelties = sealed ? new Novelty[0] : table.novelties(batch.tick(), positions.vehicles());
        long free = Math.max(0, limit - vehicles - maybeNew);
        int[] needs = sealed ? new int[count] : needs(positions, novelties, table);
        long newcomers = VehicleRoom.ofNames(Arrays.stream(needs).asLongStream().sum());
        long wanted = paced && free > 0 ? pace.take(newcomers, limit, nanos.getAsLong()) : newcomers;
        long freshAllowed = Math.min(wanted, free + takeFromReserve(wanted - free, apart));
        Overload whyNot = freshAllowed < wanted ? Overload.NO_MEMORY : Overload.TOO_SUDDEN;
        long repeatsAllowed = Math.max(FEW_REPEATS, ration - repeats);
        byte[] codes = new byte[count];
        int[] kept = new int[count];
        int keptCount = 0;
        long freshBytes = 0;
        int repeated = 0;
        for (int i = 0; i < count; i++) {
            Novelty novelty = sealed ? Novelty.REPEAT : novelties[i];
            if (needs[i] > 0
                    && VehicleRoom.ofNames(freshBytes + needs[i]) > freshAllowed
                    && !room.isRider().test(positions.vehicles()[i])) {
                codes[i] = whyNot.code();
                if (whyNot == Overload.NO_MEMORY) {
                    room.onRefusal().run();
                }
            } else if (novelty == Novelty.REPEAT && repeated >= repeatsAllowed) {
                codes[i] = Overload.TOO_MANY_REPEATS.code();
            } else {
                freshBytes += needs[i];
                repeated += novelty == Novelty.REPEAT ? 1 : 0;
                kept[keptCount++] = i;
            }
        }
        repeats += repeated;
        long fresh = VehicleRoom.ofNames(freshBytes);
        if (keptCount == count) {
            return withRoomFor(fresh, save.apply(batch));
        }
        if (keptCount == 0) {
            return CompletableFuture.completedFuture(Outcomes.decided(codes, count));
        }
        int[] indexes = Arrays.copyOf(kept, keptCount);
        return withRoomFor(fresh, save.apply(positions.pack(indexes)))
                .thenApply(verdict -> verdict.spread(indexes, codes));
    }

    /** The room that each position would take, in bytes of names. */
    private static int[] needs(Save positions, Novelty[] novelties, PositionTable table) {
        int[] needs = new int[novelties.length];
        Arrays.setAll(needs, i -> novelties[i] == Novelty.NEW_VEHICLE ? VehicleRoom.NAME_BYTES : 0);
        table.newNames(positions.vehicles(), positions.names()).stream()
                .forEach(i ->
                        needs[i] += PositionTable.bytesForName(positions.names().length(i)));
        return needs;
    }

    private CompletableFuture<Outcomes> withRoomFor(long vehicles, CompletableFuture<Outcomes> verdict) {
        maybeNew += vehicles;
        return Futures.after(verdict, (_, _) -> maybeNew -= vehicles);
    }

    /** A batch that wants more than there is gets half of it, so a flood always leaves some for those who want little. */
    private long takeFromReserve(long wanted, boolean floods) {
        double offered = Math.max(0, flowed - (floods ? keptFromFloods : 0));
        long taken = wanted <= offered ? Math.max(0, wanted) : (long) (offered / 2);
        flowed -= (double) taken;
        return taken;
    }

    /** The reserve flows while the shard is full, so slowly that the first to take from it leave the log before it is empty. */
    private void renewRations(long limit, long vehicles) {
        long now = nanos.getAsLong();
        double reserve = VehicleRoom.RESERVE * (double) limit;
        double perSecond = Math.max(1, reserve / (double) secondsKept);
        keptFromFloods = perSecond * SECONDS_SAVED_UP / 2;
        double most = Math.min(perSecond * SECONDS_SAVED_UP, reserve + (double) (limit - vehicles - maybeNew));
        flowed += vehicles < limit ? 0 : perSecond * (double) (now - flowedAtNanos) / 1e9;
        flowed = Math.max(0, Math.min(flowed, most));
        flowedAtNanos = now;
        if (TimeUnit.NANOSECONDS.toSeconds(now) != second) {
            second = TimeUnit.NANOSECONDS.toSeconds(now);
            unexamined = 0;
            repeats = 0;
        }
    }
}
