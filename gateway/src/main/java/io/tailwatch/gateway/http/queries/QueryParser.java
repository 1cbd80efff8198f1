package io.tailwatch.gateway.http.queries;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import io.tailwatch.gateway.http.request.Numbers;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.model.Measure;
import io.tailwatch.model.Query;
import io.tailwatch.model.wire.LargeIds;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads queries token by token and stops at the first mistake, so that no body costs more than its valid part. */
final class QueryParser {
    /** Far beyond any valid name or value. */
    private static final int MAX_TEXT_CHARS = 4096;

    private static final JsonFactory FACTORY = JsonFactory.builder()
            // So that a NaN is refused with the name of its field.
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(MAX_TEXT_CHARS)
                    .maxNameLength(MAX_TEXT_CHARS)
                    .build())
            .build();

    private static final long NO_ID = -1;

    private final JsonParser json;

    private QueryParser(JsonParser json) {
        this.json = json;
    }

    static Query readOne(long id, byte[] body) {
        return read(body, id).getFirst();
    }

    static List<Query> readMany(byte[] body) {
        return read(body, NO_ID);
    }

    private static List<Query> read(byte[] body, long idInPath) {
        try (JsonParser json = FACTORY.createParser(body)) {
            QueryParser parser = new QueryParser(json);
            json.nextToken();
            List<Query> queries = idInPath == NO_ID ? parser.array() : List.of(parser.query(idInPath));
            if (json.nextToken() != null) {
                throw new Refusal(400, "the body is not valid JSON: more follows its end");
            }
            return queries;
        } catch (IOException e) {
            throw Refusal.badJson(e);
        }
    }

    private List<Query> array() throws IOException {
        if (!json.isExpectedStartArrayToken()) {
            throw new Refusal(400, "the body must be a JSON array of queries");
        }
        List<Query> queries = new ArrayList<>();
        while (json.nextToken() != JsonToken.END_ARRAY) {
            if (queries.size() == Query.MAX_PER_REQUEST) {
                throw new Refusal(413, "a request takes at most " + Query.MAX_PER_REQUEST + " queries");
            }
            try {
                queries.add(query(NO_ID));
            } catch (Refusal refusal) {
                throw new Refusal(refusal.status(), "at index " + queries.size() + ": " + refusal.getMessage());
            }
        }
        return queries;
    }

    private Query query(long idInPath) throws IOException {
        if (!json.isExpectedStartObjectToken()) {
            throw new Refusal(400, "a query must be a JSON object with at least rider");
        }
        String id = null;
        String rider = null;
        int k = Query.DEFAULT_K;
        Measure measure = Measure.SAME_TICK;
        String feed = Query.DEFAULT_FEED;
        List<@Nullable String> exclude = List.of();
        String idText = null;
        String riderText = null;
        List<@Nullable String> excludeText = List.of();
        long fromTick = Query.AT_ONCE;
        long untilTick = Query.FOREVER;
        for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
            json.nextToken();
            switch (name) {
                case "query" -> id = scalar(name);
                case "rider" -> rider = scalar(name);
                case "k" -> k = (int) whole(name, 1, Query.MAX_K, k);
                case "measure" -> measure = measure();
                case "feed" -> feed = feed();
                case "exclude" -> exclude = exclude();
                case "query_text" -> idText = scalar(name);
                case "rider_text" -> riderText = scalar(name);
                case "exclude_text" -> excludeText = exclude();
                case "from_tick" -> fromTick = whole(name, 0, Numbers.MAX_TICK, fromTick);
                case "until_tick" -> untilTick = whole(name, 0, Long.MAX_VALUE, untilTick);
                // A listed query has it, and can be posted as it is.
                case "added_version" -> whole(name, 0, Long.MAX_VALUE, 0);
                default ->
                    throw new Refusal(
                            400,
                            "a query has no field " + Numbers.quote(name)
                                    + "; it takes query, rider, k, measure, feed, exclude, from_tick and until_tick");
            }
        }
        id = either("query", id, idText);
        rider = either("rider", rider, riderText);
        List<Long> excluded = either(exclude, excludeText);
        long stated = id == null && idInPath != NO_ID ? idInPath : Numbers.id("query", id);
        if (idInPath != NO_ID && stated != idInPath) {
            throw new Refusal(400, "the body names query %d, but the path names %d".formatted(stated, idInPath));
        }
        if (untilTick < fromTick) {
            throw new Refusal(400, "until_tick %d is before from_tick %d".formatted(untilTick, fromTick));
        }
        return new Query(stated, Numbers.id("rider", rider), k, feed, excluded, fromTick, untilTick, measure);
    }

    /** A reply repeats large ids as text, and JavaScript that posts one back has rounded the number beside it. */
    private static @Nullable String either(String name, @Nullable String number, @Nullable String text) {
        boolean hasNumber = number != null && !number.isEmpty();
        if (text == null || text.isEmpty()) {
            return hasNumber ? number : null;
        }
        long id = Numbers.id(name + "_text", text);
        if (number != null && hasNumber && !LargeIds.standsFor(number, id)) {
            throw new Refusal(400, "%s is %s, but %s_text is %d".formatted(name, Numbers.quote(number), name, id));
        }
        return text;
    }

    private static List<Long> either(List<@Nullable String> numbers, List<@Nullable String> texts) {
        List<Long> ids = (texts.isEmpty() ? numbers : texts)
                .stream().map(text -> Numbers.id("an id in exclude", text)).toList();
        if (!texts.isEmpty()
                && !numbers.isEmpty()
                && !areTheSame(numbers.stream().map(String::valueOf).toList(), ids)) {
            throw new Refusal(400, "exclude and exclude_text list different vehicles; give one, or the same in both");
        }
        return ids;
    }

    private static boolean areTheSame(List<String> numbers, List<Long> ids) {
        return numbers.stream().allMatch(number -> ids.stream().anyMatch(id -> LargeIds.standsFor(number, id)))
                && ids.stream().allMatch(id -> numbers.stream().anyMatch(number -> LargeIds.standsFor(number, id)));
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

    private List<@Nullable String> exclude() throws IOException {
        if (json.hasToken(JsonToken.VALUE_NULL)) {
            return List.of();
        }
        List<@Nullable String> ids = new ArrayList<>();
        boolean array = json.isExpectedStartArrayToken();
        while (array && ids.size() <= Query.MAX_EXCLUDED && json.nextToken() != JsonToken.END_ARRAY) {
            ids.add(scalar("an id in exclude"));
        }
        if (!array || ids.size() > Query.MAX_EXCLUDED) {
            throw new Refusal(400, "exclude must be an array of at most " + Query.MAX_EXCLUDED + " vehicle ids");
        }
        return ids;
    }
}
