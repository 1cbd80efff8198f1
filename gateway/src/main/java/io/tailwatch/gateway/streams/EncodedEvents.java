package io.tailwatch.gateway.streams;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Status;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.model.wire.ResultCodec;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Consecutive events in one format, encoded once however many streams write them, and again if one becomes late. */
final class EncodedEvents {
    /** A {@link FeedEvent} whose results are {@link ResultCodec} records. */
    record Event(long tick, long deadlineMillis, List<byte[]> records, List<Long> started) {
        boolean isLateAt(long millis) {
            return deadlineMillis != FeedEvent.NO_DEADLINE && millis > deadlineMillis;
        }

        Event late() {
            return new Event(
                    tick,
                    deadlineMillis,
                    records.stream().map(ResultCodec::late).toList(),
                    started);
        }

        FeedEvent decoded() {
            var results = records.stream().map(record -> ResultCodec.read(tick, new ByteReader(record)));
            return new FeedEvent(tick, deadlineMillis, results.toList(), started);
        }
    }

    /**
     * @param trueUntilMillis the first deadline among the events that are not marked late
     * @param results how many have each status
     * @param deadlines of the events that have results
     */
    record Encoding(byte[] bytes, long trueUntilMillis, int[] results, List<Long> deadlines) {}

    private final List<Event> events;

    /** Those that are to write it. They all have the same subject and format. */
    final List<Subscriber> streams;

    /** How many of them still hold it. On the loop only. */
    int holders;

    /** Set with the first encoding. */
    int size;

    private @Nullable Encoding encoding;

    EncodedEvents(List<Event> events, List<Subscriber> streams) {
        this.events = events;
        this.streams = streams;
    }

    int ticks() {
        return events.size();
    }

    Sink.Urgency urgencyAt(long nowMillis) {
        Event newest = events.getLast();
        return newest.isLateAt(nowMillis)
                ? Sink.Urgency.LATE
                : newest.records().size() > 1 ? Sink.Urgency.MANY_ON_TIME : Sink.Urgency.ONE_ON_TIME;
    }

    /** On any thread. */
    synchronized Encoding at(long nowMillis) {
        if (encoding == null || nowMillis > encoding.trueUntilMillis()) {
            encoding = encode(nowMillis);
            size = size == 0 ? encoding.bytes().length : size;
        }
        return encoding;
    }

    @SuppressWarnings("EnumOrdinal")
    private Encoding encode(long nowMillis) {
        ByteWriter out = ByteWriter.ofSize(0);
        List<Long> deadlines = new ArrayList<>(events.size());
        int[] results = new int[Status.values().length];
        long trueUntil = Long.MAX_VALUE;
        for (Event event : events) {
            boolean late = event.isLateAt(nowMillis);
            if (event.deadlineMillis() != FeedEvent.NO_DEADLINE
                    && !event.records().isEmpty()) {
                deadlines.add(event.deadlineMillis());
                trueUntil = late ? trueUntil : Math.min(trueUntil, event.deadlineMillis());
            }
            Event sent = late ? event.late() : event;
            sent.records()
                    .forEach(record -> results[ResultCodec.statusOf(record).ordinal()]++);
            streams.getFirst().subscription.format().encode(sent, out);
        }
        return new Encoding(out.toArray(), trueUntil, results, deadlines);
    }
}
