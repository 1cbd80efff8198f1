package io.tailwatch.paths.handoff;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.paths.RadixSort;
import io.tailwatch.paths.VehiclePath;
import io.tailwatch.paths.Workers;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongIterators;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongToIntFunction;

/** The paths that a region holds from one shard, in order of vehicle id. One thread at a time. */
final class ShardRoster {
    /** Few enough to stay in cache between being decoded and being stored. */
    private static final int APPENDED_AT_ONCE = 512;

    private final int windowSize;
    private long[] vehicles = {};
    private int[] sinkSlots = {};
    private int count;
    private long idDigest;

    ShardRoster(int windowSize) {
        this.windowSize = windowSize;
    }

    /** The same paths in so many rosters. */
    static ShardRoster[] deal(ShardRoster[] old, int rosters, LongToIntFunction rosterOf) {
        long[] vehicles = Arrays.stream(old)
                .flatMapToLong(each -> Arrays.stream(each.vehicles, 0, each.count))
                .toArray();
        int[] slots = Arrays.stream(old)
                .flatMapToInt(each -> Arrays.stream(each.sinkSlots, 0, each.count))
                .toArray();
        RadixSort.sort(vehicles, slots);
        ShardRoster[] dealt = new ShardRoster[rosters];
        Arrays.setAll(dealt, _ -> new ShardRoster(old[0].windowSize));
        for (int i = 0; i < vehicles.length; i++) {
            dealt[rosterOf.applyAsInt(vehicles[i])].addLast(vehicles[i], slots[i]);
        }
        return dealt;
    }

    private void addLast(long vehicle, int sinkSlot) {
        if (count == vehicles.length) {
            vehicles = Arrays.copyOf(vehicles, count + count / 4 + 16);
            sinkSlots = Arrays.copyOf(sinkSlots, vehicles.length);
        }
        vehicles[count] = vehicle;
        sinkSlots[count++] = sinkSlot;
        idDigest += PathReply.digestOf(vehicle);
    }

    int count() {
        return count;
    }

    /** Whether the reply leads from this roster to the one that the shard meant. */
    boolean fits(PathReply reply, long steps) {
        int[] departures = reply.departures();
        int staying = count - departures.length;
        if (staying + reply.arrivals().length != reply.count()
                || reply.steps().size() != steps
                || reply.steps().stream().anyMatch(step -> step.count() != staying)
                || (departures.length > 0 && departures[departures.length - 1] >= count)) {
            return false;
        }
        long digest = idDigest;
        for (int index : departures) {
            digest -= PathReply.digestOf(vehicles[index]);
        }
        for (long vehicle : reply.arrivals()) {
            digest += PathReply.digestOf(vehicle);
        }
        return digest == reply.digest();
    }

    void removeDepartures(PathReply reply, PathSink sink) {
        for (int index : reply.departures()) {
            sink.remove(sinkSlots[index]);
        }
        if (reply.departures().length > 0) {
            for (Object array : List.of(vehicles, sinkSlots)) {
                RosterChange.copyWithout(reply.departures(), array, count, array);
            }
            count -= reply.departures().length;
        }
    }

    int[] release() {
        int[] slots = Arrays.copyOf(sinkSlots, count);
        count = 0;
        idDigest = 0;
        return slots;
    }

    void append(Steps steps, PathSink sink, Workers workers) {
        workers.inBatches(steps.count(), Steps.PATHS_A_TASK, (first, end) -> append(steps, first, end, sink));
    }

    private void append(Steps steps, int first, int end, PathSink sink) {
        int[] slots = new int[Math.min(end - first, APPENDED_AT_ONCE)];
        long[] points = new long[slots.length];
        for (int from = first; from < end; from += slots.length) {
            int length = Math.min(slots.length, end - from);
            System.arraycopy(sinkSlots, from, slots, 0, length);
            steps.decode(from, length, points);
            sink.append(slots, points, length);
        }
    }

    void addArrivals(PathReply reply, PathSink sink) {
        long[] arrivals = reply.arrivals();
        if (vehicles.length < reply.count()) {
            int capacity = reply.count() + reply.count() / 8;
            vehicles = Arrays.copyOf(vehicles, capacity);
            sinkSlots = Arrays.copyOf(sinkSlots, capacity);
        }
        int[] places = makeRoom(arrivals);
        ByteReader windows = new ByteReader(reply.windows());
        long[] points = new long[windowSize];
        LongIterator ids = LongIterators.wrap(arrivals);
        int[] slots = sink.addAll(
                arrivals.length, () -> new VehiclePath(ids.nextLong(), points, WindowCodec.read(windows, points)));
        for (int i = 0; i < arrivals.length; i++) {
            vehicles[places[i]] = arrivals[i];
            sinkSlots[places[i]] = slots[i];
        }
        count = reply.count();
        idDigest = reply.digest();
    }

    /** Opens a gap for each arrival, from the back so that nothing is overwritten, and returns their indexes. */
    private int[] makeRoom(long[] arrivals) {
        int[] places = new int[arrivals.length];
        int end = count;
        for (int i = arrivals.length - 1; i >= 0; i--) {
            // The search starts a few gaps back, since many arrivals lie close together.
            int near = (int) Math.max(0, end - 8L * (end / (i + 1) + 1));
            int from = ~Arrays.binarySearch(
                    vehicles, near < end && vehicles[near] < arrivals[i] ? near : 0, end, arrivals[i]);
            System.arraycopy(vehicles, from, vehicles, from + i + 1, end - from);
            System.arraycopy(sinkSlots, from, sinkSlots, from + i + 1, end - from);
            places[i] = from + i;
            end = from;
        }
        return places;
    }
}
