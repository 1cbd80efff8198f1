package io.tailwatch.model.wire;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.ResultNames;
import io.tailwatch.model.Status;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Results as UTF-8 JSON on one line. Streamed rather than bound, since a tick has half a million matches, and scores
 * never pass through a double, so every decimetre survives.
 */
public final class ResultJson {
    private static final int USUAL_BYTES = 1024;

    private ResultJson() {}

    /** A line of {@code results.jsonl}, without the line break. */
    public static byte[] writeResult(Result result) {
        return write(new FeedEvent(result.tick(), FeedEvent.NO_DEADLINE, List.of(result)), ResultJsonWriter::result);
    }

    public static byte[] writeFeedEvent(FeedEvent event) {
        return write(event, ResultJsonWriter::feedEvent);
    }

    static byte[] write(FeedEvent event, Consumer<ResultJsonWriter> form) {
        ByteWriter out = new ByteWriter(USUAL_BYTES);
        form.accept(new ResultJsonWriter(PackedEvent.of(event), out));
        return out.toArray();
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
        private int[] lagTicks = {};
        private @Nullable String[] vehicleNames = {};
        private @Nullable String queryName;
        private @Nullable String riderName;
        private int matches;
        private final List<Long> started = new ArrayList<>(0);
        private boolean partial;
        private long positions = FeedEvent.UNCOUNTED;
        private @Nullable List<Result> results;

        Fields(JsonParser in) throws IOException {
            this.in = in;
            for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
                in.nextToken();
                switch (name) {
                    case "query" -> query = in.getLongValue();
                    case "query_name" -> queryName = in.getValueAsString();
                    case "rider_name" -> riderName = in.getValueAsString();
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
                    case "partial" -> partial = in.getBooleanValue();
                    case "positions" -> positions = isNull() ? FeedEvent.UNCOUNTED : in.getLongValue();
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
                        case "vehicle_name" -> {
                            if (vehicleNames.length <= matches) {
                                vehicleNames = Arrays.copyOf(vehicleNames, vehicles.length);
                            }
                            vehicleNames[matches] = in.getValueAsString();
                        }
                        case "silent_ticks" -> silentTicks[matches] = in.getIntValue();
                        case "lag_ticks" -> {
                            lagTicks = lagTicks.length > matches ? lagTicks : Arrays.copyOf(lagTicks, vehicles.length);
                            lagTicks[matches] = in.getIntValue();
                        }
                        case "score_m" ->
                            scoresDm[matches] =
                                    in.getDecimalValue().movePointRight(1).longValueExact();
                        default -> in.skipChildren();
                    }
                }
            }
        }

        FeedEvent event() throws IOException {
            return new FeedEvent(
                    tick, deadlineMillis, results == null ? List.of(result()) : results, started, partial, positions);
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
                    Arrays.copyOf(silentTicks, matches),
                    lagTicks.length == 0 ? lagTicks : Arrays.copyOf(lagTicks, matches),
                    names());
        }

        private ResultNames names() {
            if (vehicleNames.length > 0) {
                return new ResultNames(queryName, riderName, Arrays.copyOf(vehicleNames, matches));
            }
            return queryName == null && riderName == null
                    ? ResultNames.NONE
                    : new ResultNames(queryName, riderName, vehicleNames);
        }
    }
}
