package io.tailwatch.model.wire;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import java.util.Arrays;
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
        long positions) {
    public PackedEvent(long tick, long deadlineMillis, byte[] records, int[] starts, List<Long> started) {
        this(tick, deadlineMillis, records, starts, started, false, FeedEvent.UNCOUNTED);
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
                event.positions());
    }

    public int results() {
        return starts.length;
    }

    public Status status(int result) {
        return ResultCodec.statusOf(records, starts[result]);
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
        return new PackedEvent(tick, deadlineMillis, late, starts, started, partial, positions);
    }

    /** With what only a feed is told. */
    public PackedEvent ofFeed(boolean isPartial, long tickPositions) {
        return new PackedEvent(tick, deadlineMillis, records, starts, started, isPartial, tickPositions);
    }

    public FeedEvent decoded() {
        ByteReader in = new ByteReader(records);
        Result[] results = new Result[starts.length];
        Arrays.setAll(results, i -> ResultCodec.read(tick, in));
        return new FeedEvent(tick, deadlineMillis, List.of(results), started, partial, positions);
    }
}
