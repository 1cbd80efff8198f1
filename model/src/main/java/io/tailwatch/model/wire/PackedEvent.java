package io.tailwatch.model.wire;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import java.util.BitSet;
import java.util.List;

/**
 * A {@link FeedEvent} whose results are {@link ResultCodec} records, one after another. Every form of an event is written
 * from this, so no result becomes an object on its way out.
 *
 * @param starts where each record starts
 */
@SuppressWarnings("ArrayRecordComponent")
public record PackedEvent(
        long tick,
        long deadlineMillis,
        byte[] records,
        int[] starts,
        List<Long> started,
        boolean partial,
        long positions,
        EventNames names) {
    public PackedEvent(long tick, long deadlineMillis, byte[] records, int[] starts, List<Long> started) {
        this(tick, deadlineMillis, records, starts, started, false, FeedEvent.UNCOUNTED, EventNames.NONE);
    }

    public static PackedEvent of(FeedEvent event) {
        ByteWriter records = new ByteWriter(0);
        int[] starts = new int[event.results().size()];
        for (int i = 0; i < starts.length; i++) {
            starts[i] = records.size();
            ResultCodec.write(event.results().get(i), records);
        }
        return new PackedEvent(
                event.tick(),
                event.deadlineMillis(),
                records.toArray(),
                starts,
                event.started(),
                event.partial(),
                event.positions(),
                EventNames.of(event.results()));
    }

    public int results() {
        return starts.length;
    }

    public Status status(int result) {
        return ResultCodec.statusOf(records, starts[result]);
    }

    /** As {@link ResultCodec#hasRider}. */
    public boolean hasRider(int result) {
        return ResultCodec.hasRider(records, starts[result]);
    }

    public long query(int result) {
        return new ByteReader(records, starts[result]).id();
    }

    /** Of every match of every result, in order. */
    public long[] vehicles() {
        int matches = 0;
        for (int start : starts) {
            matches += ResultCodec.matchesOf(records, start);
        }
        long[] vehicles = new long[matches];
        ByteReader in = new ByteReader(records);
        for (int result = 0, at = 0; result < starts.length; result++) {
            at = ResultCodec.readVehicles(in, vehicles, at);
        }
        return vehicles;
    }

    boolean hasLags() {
        for (int start : starts) {
            if (ResultCodec.hasLags(records, start)) {
                return true;
            }
        }
        return false;
    }

    public boolean isLateAt(long millis) {
        return deadlineMillis != FeedEvent.NO_DEADLINE && millis > deadlineMillis;
    }

    /** This event as it reads after its deadline. */
    public PackedEvent late() {
        byte[] late = records.clone();
        for (int start : starts) {
            ResultCodec.markLate(late, start);
        }
        return new PackedEvent(tick, deadlineMillis, late, starts, started, partial, positions, names);
    }

    /** With these results incomplete, and their matches kept. */
    public PackedEvent incomplete(BitSet results) {
        if (results.isEmpty()) {
            return this;
        }
        byte[] marked = records.clone();
        results.stream().forEach(result -> ResultCodec.markIncomplete(marked, starts[result]));
        return new PackedEvent(tick, deadlineMillis, marked, starts, started, partial, positions, names);
    }

    /** With what only a feed is told. */
    public PackedEvent ofFeed(boolean isPartial, long tickPositions) {
        return new PackedEvent(tick, deadlineMillis, records, starts, started, isPartial, tickPositions, names);
    }

    public PackedEvent named(EventNames others) {
        return new PackedEvent(tick, deadlineMillis, records, starts, started, partial, positions, others);
    }

    public FeedEvent decoded() {
        ByteReader in = new ByteReader(records);
        Result[] results = new Result[starts.length];
        ByteReader vehicleNames = new ByteReader(names.vehicles());
        for (int i = 0; i < results.length; i++) {
            Result result = ResultCodec.read(tick, in);
            results[i] = result.named(names.read(i, result.vehicles().length, vehicleNames));
        }
        return new FeedEvent(tick, deadlineMillis, List.of(results), started, partial, positions);
    }
}
