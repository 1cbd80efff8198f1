package io.tailwatch.model.wire;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.NumberOutput;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.QueryNames;
import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes results as JSON on one line, straight from their records. Only names need
 * escaping. Jackson's generator is several times slower at it: see journal/the-way-out.md.
 */
public final class ResultJsonWriter {
    private static final byte[] QUERY = ascii("{'query':");
    private static final byte[] QUERY_TEXT = ascii(",'query_text':'");
    private static final byte[] QUERY_NAME = ascii(",'query_name':'");
    private static final byte[] RIDER_NAME = ascii(",'rider_name':'");
    private static final byte[] VEHICLE_NAME = ascii(",'vehicle_name':'");
    private static final byte[] TICK = ascii(",'tick':");
    private static final byte[] MATCHES = ascii(",'matches':[");
    private static final byte[] VEHICLE = ascii("{'vehicle':");
    private static final byte[] VEHICLE_TEXT = ascii(",'vehicle_text':'");
    private static final byte[] SCORE = ascii(",'score_m':");
    private static final byte[] SILENT_TICKS = ascii(",'silent_ticks':");
    private static final byte[] LAG_TICKS = ascii(",'lag_ticks':");
    private static final byte[] FEED_TICK = ascii("{'tick':");
    private static final byte[] DEADLINE = ascii(",'deadline_ms':");
    private static final byte[] POSITIONS = ascii(",'positions':");
    private static final byte[] RESULTS = ascii(",'results':[");
    private static final byte[] NULL = ascii("null");

    /** By a record's status, as far as the value of the next field. */
    private static final byte[][] STATUSES = Stream.of(Status.values())
            .map(status -> (status.isStale() ? "stale','reason':'" : "") + status.label())
            .map(words -> ascii(",'status':'" + words + "','rider_silent_ticks':"))
            .toArray(byte[][]::new);

    /** Of a match, without its name: 90 bytes of words and marks, three numbers of up to 20 and two of up to 10. The rest of a result takes under twice that. */
    private static final int MOST_BYTES = 170;

    /** So many times the size of its records. A large feed would otherwise be copied as it grows. */
    private static final int USUAL_GROWTH = 9;

    private final PackedEvent event;
    private final ByteReader in;
    private final ByteReader vehicleNames;
    private final ByteWriter out;
    private int nextResult;

    public ResultJsonWriter(PackedEvent event, ByteWriter out) {
        this.event = event;
        this.out = out;
        in = new ByteReader(event.records());
        vehicleNames = new ByteReader(event.names().vehicles());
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
        long usualBytes = (long) USUAL_GROWTH * event.records().length + 2L * vehicleNames.array().length;
        out.reserve((int) Math.min(Integer.MAX_VALUE / 2, usualBytes));
        put(FEED_TICK);
        number(event.tick());
        eventFields();
        put(POSITIONS);
        numberUnless(FeedEvent.UNCOUNTED, event.positions());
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
        numberUnless(FeedEvent.NO_DEADLINE, event.deadlineMillis());
        if (event.partial()) {
            put(ascii(",'partial':true"));
        }
        if (!event.started().isEmpty()) {
            put(ascii(",'started':[" + joined(event.started(), ",") + "]"));
        }
        List<String> texts = event.started().isEmpty() ? null : LargeIds.texts(event.started());
        if (texts != null) {
            put(ascii(",'started_text':['" + joined(texts, "','") + "']"));
        }
    }

    /** Room is made once, and again for each name, and the place is kept in a local. */
    private void nextResultUnclosed() {
        long query = in.id();
        int code = in.unsignedInt();
        byte[] status = STATUSES[code & ~ResultCodec.LAGS];
        long riderSilentTicks = in.unsigned() - 1;
        int matches = in.unsignedInt();
        int at = out.extend(MOST_BYTES * (2 + matches));
        byte[] json = out.array();
        at = id(QUERY, QUERY_TEXT, query, json, at);
        QueryNames names = event.names().ofResult(nextResult++);
        at = name(RIDER_NAME, names.rider(), name(QUERY_NAME, names.query(), at));
        json = out.array();
        at = NumberOutput.outputLong(event.tick(), json, put(TICK, json, at));
        at = put(status, json, at);
        at = riderSilentTicks == Result.NOT_LIVE
                ? put(NULL, json, at)
                : NumberOutput.outputLong(riderSilentTicks, json, at);
        at = put(MATCHES, json, at);
        long scoreDm = 0;
        for (int i = 0; i < matches; i++) {
            if (i > 0) {
                json[at++] = ',';
            }
            at = id(VEHICLE, VEHICLE_TEXT, in.id(), json, at);
            if (vehicleNames.hasMore()) {
                int length = vehicleNames.unsignedInt();
                at = name(VEHICLE_NAME, vehicleNames.array(), vehicleNames.skip(length), length, at);
                json = out.array();
            }
            scoreDm += in.unsigned();
            // Not through a double, so that every decimetre survives.
            at = NumberOutput.outputLong(scoreDm / 10, json, put(SCORE, json, at));
            json[at++] = '.';
            json[at++] = (byte) ('0' + scoreDm % 10);
            at = NumberOutput.outputLong(in.unsigned(), json, put(SILENT_TICKS, json, at));
            if ((code & ResultCodec.LAGS) != 0) {
                at = NumberOutput.outputLong(in.unsigned(), json, put(LAG_TICKS, json, at));
            }
            json[at++] = '}';
        }
        json[at++] = ']';
        out.truncate(at);
    }

    private int name(byte[] field, @Nullable String name, int at) {
        if (name == null) {
            return at;
        }
        byte[] text = name.getBytes(UTF_8);
        return name(field, text, 0, text.length, at);
    }

    private int name(byte[] field, byte[] text, int from, int length, int at) {
        if (length == 0) {
            return at;
        }
        out.extend(JsonText.MOST_GROWTH * length);
        byte[] json = out.array();
        int end = JsonText.put(text, from, length, json, put(field, json, at));
        json[end] = '"';
        return end + 1;
    }

    private static int id(byte[] name, byte[] textName, long id, byte[] json, int at) {
        int digits = put(name, json, at);
        int end = NumberOutput.outputLong(id, json, digits);
        if (!LargeIds.needsText(id)) {
            return end;
        }
        int text = put(textName, json, end);
        System.arraycopy(json, digits, json, text, end - digits);
        json[text + end - digits] = '"';
        return text + end - digits + 1;
    }

    private static int put(byte[] bytes, byte[] json, int at) {
        System.arraycopy(bytes, 0, json, at, bytes.length);
        return at + bytes.length;
    }

    private void numberUnless(long none, long value) {
        if (value == none) {
            put(NULL);
        } else {
            number(value);
        }
    }

    private void number(long value) {
        int at = out.extend(MOST_BYTES);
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
