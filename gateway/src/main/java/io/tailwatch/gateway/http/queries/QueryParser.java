package io.tailwatch.gateway.http.queries;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import io.tailwatch.gateway.http.queries.StatedIds.Value;
import io.tailwatch.gateway.http.request.Id;
import io.tailwatch.gateway.http.request.Numbers;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.model.Change;
import io.tailwatch.model.Measure;
import io.tailwatch.model.Query;
import io.tailwatch.model.QueryNames;
import io.tailwatch.model.Sequence;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.ApiNames;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads queries token by token and stops at the first mistake, so that no body costs more than its valid part. */
final class QueryParser {
    /** Far beyond any valid name or value. */
    private static final int MAX_TEXT_CHARS = 4096;

    /** Tokens of one change. With more, the whole request is refused. */
    private static final int MOST_SKIPPED = 256;

    private static final JsonFactory FACTORY = JsonFactory.builder()
            // So that a NaN is refused with the name of its field.
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(MAX_TEXT_CHARS)
                    .maxNameLength(MAX_TEXT_CHARS)
                    .build())
            .build();

    /**
     * A query, with the caller's time for it if it has one.
     *
     * @param addedVersion present if it comes from a listing
     */
    record Stated(Query query, OptionalLong asOf, OptionalLong addedVersion) {
        Change start() {
            return new Change(
                    query.id(), query.names().query(), query.feed(), asOf.orElse(StandingQuery.NO_TIME), query);
        }
    }

    /** One of an array of changes. */
    sealed interface Entry {}

    record Valid(Change change) implements Entry {}

    /** It has the id if that could be read. */
    record Invalid(@Nullable Id id, String detail) implements Entry {}

    private interface Part<T> {
        T read(JsonParser json) throws IOException;
    }

    private final JsonParser json;
    private final boolean isChange;
    private @Nullable Value id;
    private @Nullable Value idText;
    private @Nullable Value idName;
    private @Nullable Value rider;
    private @Nullable Value riderText;
    private @Nullable Value riderName;
    private List<Value> exclude = List.of();
    private List<Value> excludeText = List.of();
    private List<Value> excludeNames = List.of();
    private int k = Query.DEFAULT_K;
    private Measure measure = Measure.SAME_TICK;
    private String feed = Query.DEFAULT_FEED;
    private long fromTick = Query.AT_ONCE;
    private long untilTick = Query.FOREVER;
    private OptionalLong asOf = OptionalLong.empty();
    private OptionalLong addedVersion = OptionalLong.empty();
    private boolean isEnd;
    private long partition = -1;
    private long offset = -1;
    private long readAt;

    /** Reads the fields of one object. */
    private QueryParser(JsonParser json, boolean isChange) {
        this.json = json;
        this.isChange = isChange;
    }

    static Stated readOne(Id idInPath, byte[] body) {
        return read(body, json -> new QueryParser(json, false).stated(idInPath));
    }

    static List<Stated> readMany(byte[] body) {
        return read(body, json -> array(json, "queries", _ -> new QueryParser(json, false).stated(null)));
    }

    /** A mistake in one change refuses only that one, unless the body is no JSON. */
    static List<Entry> readChanges(byte[] body) {
        return read(body, json -> array(json, "changes", _ -> new QueryParser(json, true).entry()));
    }

    /** The body that raises a floor. */
    static long readTime(byte[] body) {
        return read(body, json -> {
            OptionalLong time = OptionalLong.empty();
            if (json.isExpectedStartObjectToken() && ApiNames.AS_OF.equals(json.nextFieldName())) {
                json.nextToken();
                time = new QueryParser(json, false).time();
            }
            if (time.isEmpty() || json.nextToken() != JsonToken.END_OBJECT) {
                throw new Refusal(400, "the body must be a JSON object with only as_of");
            }
            return time.getAsLong();
        });
    }

    private static <T> T read(byte[] body, Part<T> whole) {
        try (JsonParser json = FACTORY.createParser(body)) {
            json.nextToken();
            T value = whole.read(json);
            if (json.nextToken() != null) {
                throw new Refusal(400, "the body is not valid JSON: more follows its end");
            }
            return value;
        } catch (IOException e) {
            throw Refusal.badJson(e);
        }
    }

    private static <T> List<T> array(JsonParser json, String what, Part<T> element) throws IOException {
        if (!json.isExpectedStartArrayToken()) {
            throw new Refusal(400, "the body must be a JSON array of " + what);
        }
        List<T> elements = new ArrayList<>();
        while (json.nextToken() != JsonToken.END_ARRAY) {
            if (elements.size() == Query.MAX_PER_REQUEST) {
                throw new Refusal(413, "a request takes at most " + Query.MAX_PER_REQUEST + " " + what);
            }
            try {
                elements.add(element.read(json));
            } catch (Refusal refusal) {
                throw new Refusal(refusal.status(), "at index " + elements.size() + ": " + refusal.getMessage());
            }
        }
        return elements;
    }

    private Stated stated(@Nullable Id idInPath) throws IOException {
        if (!json.isExpectedStartObjectToken()) {
            throw new Refusal(400, "a query must be a JSON object with at least rider");
        }
        readFields();
        Id inBody = StatedIds.one("query", id, idText, idName);
        if (inBody == null || idInPath == null) {
            return new Stated(query(required("query", inBody == null ? idInPath : inBody)), asOf, addedVersion);
        }
        if (!inBody.means(idInPath)) {
            throw new Refusal(400, "the body names query %s, but the path names %s".formatted(inBody, idInPath));
        }
        return new Stated(query(inBody.namedAs(idInPath)), asOf, addedVersion);
    }

    private Entry entry() throws IOException {
        if (!json.isExpectedStartObjectToken()) {
            throw new Refusal(400, "a change must be a JSON object");
        }
        Refusal first = readFieldsPastMistakes();
        Id known = null;
        try {
            known = required("query", StatedIds.one("query", id, idText, idName));
            if (first == null) {
                long time = asOf.orElseThrow(() -> new Refusal(400, "as_of is missing"));
                return new Valid(
                        new Change(known.number(), known.name(), feed, time, isEnd ? null : query(known), sequence()));
            }
        } catch (Refusal mistake) {
            first = first == null ? mistake : first;
        }
        return new Invalid(known, String.valueOf(first.getMessage()));
    }

    private @Nullable Sequence sequence() {
        if ((partition < 0) != (offset < 0)) {
            throw new Refusal(400, "give both partition and offset, or neither");
        }
        if (offset < 0 && readAt > 0) {
            throw new Refusal(400, "read_at needs a partition and an offset");
        }
        return offset < 0 ? null : new Sequence(partition, offset, readAt);
    }

    /** Returns the first mistake. */
    private @Nullable Refusal readFieldsPastMistakes() throws IOException {
        int depth = json.getParsingContext().getNestingDepth();
        Refusal first = null;
        for (int skipped = 0; ; ) {
            try {
                readFields();
                return first;
            } catch (Refusal mistake) {
                first = first == null ? mistake : first;
                while (++skipped <= MOST_SKIPPED && json.getParsingContext().getNestingDepth() > depth) {
                    json.nextToken();
                }
                if (skipped > MOST_SKIPPED) {
                    throw first;
                }
            }
        }
    }

    private void readFields() throws IOException {
        for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
            json.nextToken();
            switch (name) {
                case "query" -> id = value(name);
                case "query_text" -> idText = value(name);
                case "query_name" -> idName = value(name);
                case "rider" -> rider = value(name);
                case "rider_text" -> riderText = value(name);
                case "rider_name" -> riderName = value(name);
                case "exclude" -> exclude = vehicles(name);
                case "exclude_text" -> excludeText = vehicles(name);
                case "exclude_names" -> excludeNames = vehicles(name);
                case "k" -> k = (int) whole(name, 1, Query.MAX_K, k);
                case "measure" -> measure = measure();
                case "feed" -> feed = feed();
                case "from_tick" -> fromTick = whole(name, 0, Numbers.MAX_TICK, fromTick);
                case "until_tick" -> untilTick = whole(name, 0, Long.MAX_VALUE, untilTick);
                case "as_of" -> asOf = time();
                case "added_version" ->
                    addedVersion = LongStream.of(whole(name, 0, Long.MAX_VALUE, -1))
                            .filter(given -> given >= 0)
                            .findAny();
                default -> readFieldOfChange(name);
            }
        }
    }

    private void readFieldOfChange(String name) throws IOException {
        switch (isChange ? name : "") {
            case "end" -> isEnd = Numbers.flag(name, scalar(name));
            case "partition" -> partition = whole(name, 0, Long.MAX_VALUE, partition);
            case "offset" -> offset = whole(name, 0, Long.MAX_VALUE, offset);
            case "read_at" -> readAt = whole(name, 0, Long.MAX_VALUE, readAt);
            default ->
                throw new Refusal(
                        400,
                        "a query has no field " + Numbers.quote(name)
                                + "; it takes query, rider, k, measure, feed, exclude, from_tick, until_tick and as_of");
        }
    }

    private Query query(Id query) {
        Id riding = required("rider", StatedIds.one("rider", rider, riderText, riderName));
        List<Id> excluded = StatedIds.excluded(exclude, excludeText, excludeNames);
        StatedIds.requireDistinctNumbers(riding, excluded);
        StatedIds.requireUsable(query, riding, excluded);
        if (untilTick < fromTick) {
            throw new Refusal(400, "until_tick %d is before from_tick %d".formatted(untilTick, fromTick));
        }
        List<String> names = excluded.stream()
                .map(Id::name)
                .<String>flatMap(Stream::ofNullable)
                .toList();
        return new Query(
                query.number(),
                riding.number(),
                k,
                feed,
                excluded.stream().map(Id::number).toList(),
                fromTick,
                untilTick,
                measure,
                new QueryNames(query.name(), riding.name(), names));
    }

    private static Id required(String field, @Nullable Id id) {
        if (id == null) {
            throw new Refusal(400, field + " is missing");
        }
        return id;
    }

    /** Null if it is null or empty. */
    private @Nullable Value value(String name) throws IOException {
        if (!json.currentToken().isScalarValue()) {
            throw new Refusal(400, name + " must be a number or a name, not an array or object");
        }
        String text = scalar(name);
        return text == null || text.isEmpty() ? null : new Value(text, json.hasToken(JsonToken.VALUE_STRING));
    }

    private OptionalLong time() throws IOException {
        if (json.hasToken(JsonToken.VALUE_NULL) || json.getText().isEmpty()) {
            return OptionalLong.empty();
        }
        return OptionalLong.of(QueryJson.asOf(json.getText()));
    }

    private @Nullable String scalar(String name) throws IOException {
        if (!json.currentToken().isScalarValue()) {
            throw new Refusal(400, name + " must be a whole number, not an array or object");
        }
        return json.hasToken(JsonToken.VALUE_NULL) ? null : json.getText();
    }

    private long whole(String name, long min, long max, long otherwise) throws IOException {
        String text = scalar(name);
        return text == null ? otherwise : Numbers.whole(name, text, min, max);
    }

    private Measure measure() throws IOException {
        Optional<Measure> named =
                json.currentToken().isScalarValue() ? Measure.named(scalar("measure")) : Optional.empty();
        return named.orElseThrow(() -> new Refusal(400, "measure must be " + Measure.CHOICES));
    }

    private String feed() throws IOException {
        return switch (json.currentToken()) {
            case VALUE_NULL -> Query.DEFAULT_FEED;
            case VALUE_STRING -> QueryJson.feedName(json.getText());
            default -> throw new Refusal(400, "feed must be a string");
        };
    }

    private List<Value> vehicles(String name) throws IOException {
        if (json.hasToken(JsonToken.VALUE_NULL)) {
            return List.of();
        }
        List<Value> ids = new ArrayList<>();
        boolean array = json.isExpectedStartArrayToken();
        while (array && ids.size() <= Query.MAX_EXCLUDED && json.nextToken() != JsonToken.END_ARRAY) {
            Value vehicle = value("an id in " + name);
            if (vehicle == null) {
                throw new Refusal(400, "an id in " + name + " is missing");
            }
            ids.add(vehicle);
        }
        if (!array || ids.size() > Query.MAX_EXCLUDED) {
            throw new Refusal(400, name + " must be an array of at most " + Query.MAX_EXCLUDED + " vehicle ids");
        }
        return ids;
    }
}
