package io.tailwatch.model.wire;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.core.io.NumberOutput;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Writes results as JSON on one line, straight from their records. They hold only numbers and fixed words, so nothing
 * needs escaping. Jackson's generator is several times slower at it: see journal/the-way-out.md.
 */
public final class ResultJsonWriter {
    private static final byte[] QUERY = ascii("{'query':");
    private static final byte[] QUERY_TEXT = ascii(",'query_text':'");
    private static final byte[] TICK = ascii(",'tick':");
    private static final byte[] MATCHES = ascii(",'matches':[");
    private static final byte[] VEHICLE = ascii("{'vehicle':");
    private static final byte[] VEHICLE_TEXT = ascii(",'vehicle_text':'");
    private static final byte[] SCORE = ascii(",'score_m':");
    private static final byte[] SILENT_TICKS = ascii(",'silent_ticks':");
    private static final byte[] FEED_TICK = ascii("{'tick':");
    private static final byte[] DEADLINE = ascii(",'deadline_ms':");
    private static final byte[] RESULTS = ascii(",'results':[");
    private static final byte[] NULL = ascii("null");

    /** By a record's status, as far as the value of the next field. */
    private static final byte[][] STATUSES = Stream.of(Status.values())
            .map(status -> (status.isStale() ? "stale','reason':'" : "") + status.label())
            .map(words -> ascii(",'status':'" + words + "','rider_silent_ticks':"))
            .toArray(byte[][]::new);

    private static final int MOST_DIGITS = 20;

    private final PackedEvent event;
    private final ByteReader in;
    private final ByteWriter out;

    public ResultJsonWriter(PackedEvent event, ByteWriter out) {
        this.event = event;
        this.out = out;
        in = new ByteReader(event.records());
    }

    /** The event's one result, as a line of {@code results.jsonl} has it. */
    public void result() {
        nextResultUnclosed();
        put('}');
    }

    /** The data of a single query's event: its one result, with {@code deadline_ms}. */
    public void queryEvent() {
        nextResultUnclosed();
        eventFields();
        put('}');
    }

    public void feedEvent() {
        put(FEED_TICK);
        number(event.tick());
        eventFields();
        put(RESULTS);
        for (int i = 0; i < event.results(); i++) {
            if (i > 0) {
                put(',');
            }
            result();
        }
        put(']');
        put('}');
    }

    private void eventFields() {
        put(DEADLINE);
        numberOrNull(event.deadlineMillis(), FeedEvent.NO_DEADLINE);
        if (!event.started().isEmpty()) {
            put(ascii(",'started':[" + joined(event.started(), ",") + "]"));
        }
        List<String> texts = event.started().isEmpty() ? null : LargeIds.texts(event.started());
        if (texts != null) {
            put(ascii(",'started_text':['" + joined(texts, "','") + "']"));
        }
    }

    private void nextResultUnclosed() {
        id(QUERY, QUERY_TEXT);
        put(TICK);
        number(event.tick());
        put(STATUSES[in.unsignedInt()]);
        numberOrNull(in.unsigned() - 1, Result.NOT_LIVE);
        put(MATCHES);
        long scoreDm = 0;
        for (int left = in.unsignedInt(); left > 0; left--) {
            id(VEHICLE, VEHICLE_TEXT);
            scoreDm += in.unsigned();
            put(SCORE);
            // Not through a double, so that every decimetre survives.
            number(scoreDm / 10);
            put('.');
            put((char) ('0' + scoreDm % 10));
            put(SILENT_TICKS);
            number(in.unsigned());
            put('}');
            if (left > 1) {
                put(',');
            }
        }
        put(']');
    }

    private void id(byte[] name, byte[] textName) {
        long id = in.unsigned();
        put(name);
        int start = out.size();
        number(id);
        if (LargeIds.needsText(id)) {
            int digits = out.size() - start;
            put(textName);
            out.raw(out.array(), start, digits);
            put('"');
        }
    }

    private void numberOrNull(long value, long none) {
        if (value == none) {
            put(NULL);
        } else {
            number(value);
        }
    }

    private void number(long value) {
        int at = out.extend(MOST_DIGITS);
        out.truncate(NumberOutput.outputLong(value, out.array(), at));
    }

    private void put(byte[] bytes) {
        out.raw(bytes, 0, bytes.length);
    }

    private void put(char ascii) {
        int at = out.extend(1);
        out.array()[at] = (byte) ascii;
    }

    private static String joined(List<?> values, String between) {
        return values.stream().map(String::valueOf).collect(Collectors.joining(between));
    }

    /** Single quotes stand for double ones. */
    private static byte[] ascii(String text) {
        return text.replace('\'', '"').getBytes(US_ASCII);
    }
}
