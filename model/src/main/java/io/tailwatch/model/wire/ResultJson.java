package io.tailwatch.model.wire;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.NumberOutput;
import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Results as UTF-8 JSON on one line. Streamed rather than bound, since a tick has half a million matches, and scores
 * never pass through a double, so every decimetre survives.
 */
public final class ResultJson {
    private static final SerializedString QUERY = new SerializedString("query");
    private static final SerializedString TICK = new SerializedString("tick");
    private static final SerializedString RIDER_SILENT_TICKS = new SerializedString("rider_silent_ticks");
    private static final SerializedString MATCHES = new SerializedString("matches");
    private static final SerializedString VEHICLE = new SerializedString("vehicle");
    private static final SerializedString SCORE = new SerializedString("score_m");
    private static final SerializedString SILENT_TICKS = new SerializedString("silent_ticks");
    private static final int MAX_SCORE_CHARS = 24;

    private interface Content {
        void write(JsonGenerator out, char[] scratch) throws IOException;
    }

    private ResultJson() {}

    /** A line of {@code results.jsonl}, without the line break. */
    public static byte[] writeResult(Result result) {
        return object((out, scratch) -> resultFields(result, out, scratch));
    }

    /** The data of a single query's event: its one result, with {@code deadline_ms}. */
    public static byte[] writeQueryEvent(FeedEvent event) {
        return object((out, scratch) -> {
            resultFields(event.results().get(0), out, scratch);
            eventFields(event, out);
        });
    }

    public static byte[] writeFeedEvent(FeedEvent event) {
        return object((out, scratch) -> {
            out.writeNumberField("tick", event.tick());
            eventFields(event, out);
            out.writeArrayFieldStart("results");
            for (Result result : event.results()) {
                out.writeStartObject();
                resultFields(result, out, scratch);
                out.writeEndObject();
            }
            out.writeEndArray();
        });
    }

    public static Result readResult(byte[] json) {
        return readEvent(json).results().get(0);
    }

    /** Reads a feed's event, or a single query's as an event with one result. */
    public static FeedEvent readEvent(byte[] json) {
        try (JsonParser in = Json.MAPPER.createParser(json)) {
            in.nextToken();
            return new Fields(in).event();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static byte[] object(Content content) {
        ByteArrayBuilder bytes = new ByteArrayBuilder();
        try (JsonGenerator out = Json.MAPPER.getFactory().createGenerator(bytes)) {
            out.writeStartObject();
            content.write(out, new char[MAX_SCORE_CHARS]);
            out.writeEndObject();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    private static void eventFields(FeedEvent event, JsonGenerator out) throws IOException {
        if (event.deadlineMillis() == FeedEvent.NO_DEADLINE) {
            out.writeNullField("deadline_ms");
        } else {
            out.writeNumberField("deadline_ms", event.deadlineMillis());
        }
        if (!event.started().isEmpty()) {
            out.writeArrayFieldStart("started");
            for (long query : event.started()) {
                out.writeNumber(query);
            }
            out.writeEndArray();
        }
        List<String> texts = LargeIds.texts(event.started());
        if (texts != null) {
            out.writeFieldName("started_text");
            out.writeArray(texts.toArray(String[]::new), 0, texts.size());
        }
    }

    private static void resultFields(Result result, JsonGenerator out, char[] scratch) throws IOException {
        out.writeFieldName(QUERY);
        out.writeNumber(result.query());
        if (LargeIds.needsText(result.query())) {
            out.writeStringField("query_text", Long.toString(result.query()));
        }
        out.writeFieldName(TICK);
        out.writeNumber(result.tick());
        Status status = result.status();
        out.writeStringField("status", status.isStale() ? "stale" : status.label());
        if (status.isStale()) {
            out.writeStringField("reason", status.label());
        }
        out.writeFieldName(RIDER_SILENT_TICKS);
        if (result.riderSilentTicks() == Result.NOT_LIVE) {
            out.writeNull();
        } else {
            out.writeNumber(result.riderSilentTicks());
        }
        out.writeFieldName(MATCHES);
        out.writeStartArray();
        for (int i = 0; i < result.vehicles().length; i++) {
            out.writeStartObject();
            out.writeFieldName(VEHICLE);
            out.writeNumber(result.vehicles()[i]);
            if (LargeIds.needsText(result.vehicles()[i])) {
                out.writeStringField("vehicle_text", Long.toString(result.vehicles()[i]));
            }
            out.writeFieldName(SCORE);
            long scoreDm = result.scoresDm()[i];
            int point = NumberOutput.outputLong(scoreDm / 10, scratch, 0);
            scratch[point] = '.';
            scratch[point + 1] = (char) ('0' + scoreDm % 10);
            out.writeNumber(scratch, 0, point + 2);
            out.writeFieldName(SILENT_TICKS);
            out.writeNumber(result.silentTicks()[i]);
            out.writeEndObject();
        }
        out.writeEndArray();
    }

    /** The fields of one object, which may be a result or an event. Unknown fields are skipped. */
    private static final class Fields {
        private final JsonParser in;
        private long query;
        private long tick;
        private long deadlineMillis = FeedEvent.NO_DEADLINE;
        private int riderSilentTicks = Result.NOT_LIVE;
        private String status = "";
        private String reason = "";
        private long[] vehicles = new long[Query.DEFAULT_K];
        private long[] scoresDm = new long[Query.DEFAULT_K];
        private int[] silentTicks = new int[Query.DEFAULT_K];
        private int matches;
        private final List<Long> started = new ArrayList<>(0);
        private @Nullable List<Result> results;

        Fields(JsonParser in) throws IOException {
            this.in = in;
            for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
                in.nextToken();
                switch (name) {
                    case "query" -> query = in.getLongValue();
                    case "tick" -> tick = in.getLongValue();
                    case "deadline_ms" -> deadlineMillis = isNull() ? FeedEvent.NO_DEADLINE : in.getLongValue();
                    case "rider_silent_ticks" -> riderSilentTicks = isNull() ? Result.NOT_LIVE : in.getIntValue();
                    case "status" -> status = in.getText();
                    case "reason" -> reason = in.getText();
                    case "matches" -> readMatches();
                    case "started" -> {
                        while (in.nextToken() == JsonToken.VALUE_NUMBER_INT) {
                            started.add(in.getLongValue());
                        }
                    }
                    case "results" -> results = readResults();
                    default -> in.skipChildren();
                }
            }
        }

        private boolean isNull() {
            return in.hasToken(JsonToken.VALUE_NULL);
        }

        private List<Result> readResults() throws IOException {
            List<Result> list = new ArrayList<>();
            while (in.nextToken() == JsonToken.START_OBJECT) {
                list.add(new Fields(in).result());
            }
            return list;
        }

        private void readMatches() throws IOException {
            for (; in.nextToken() == JsonToken.START_OBJECT; matches++) {
                if (matches == vehicles.length) {
                    vehicles = Arrays.copyOf(vehicles, 2 * matches);
                    scoresDm = Arrays.copyOf(scoresDm, 2 * matches);
                    silentTicks = Arrays.copyOf(silentTicks, 2 * matches);
                }
                silentTicks[matches] = Result.NOT_LIVE;
                for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
                    in.nextToken();
                    switch (name) {
                        case "vehicle" -> vehicles[matches] = in.getLongValue();
                        case "silent_ticks" -> silentTicks[matches] = in.getIntValue();
                        case "score_m" ->
                            scoresDm[matches] =
                                    in.getDecimalValue().movePointRight(1).longValueExact();
                        default -> in.skipChildren();
                    }
                }
            }
        }

        FeedEvent event() throws IOException {
            return new FeedEvent(tick, deadlineMillis, results == null ? List.of(result()) : results, started);
        }

        private Result result() throws IOException {
            Status parsed = switch (status) {
                case "exact" -> Status.EXACT;
                case "no_path" -> Status.NO_PATH;
                case "stale" -> reason.equals("late") ? Status.LATE : Status.INCOMPLETE;
                default -> throw new JsonParseException(in, "unknown status '" + status + "'");
            };
            return new Result(
                    query,
                    tick,
                    parsed,
                    riderSilentTicks,
                    Arrays.copyOf(vehicles, matches),
                    Arrays.copyOf(scoresDm, matches),
                    Arrays.copyOf(silentTicks, matches));
        }
    }
}
