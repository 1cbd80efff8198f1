package io.tailwatch.model.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailwatch.model.QueryNames;
import io.tailwatch.model.Result;
import io.tailwatch.model.ResultNames;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The names of a {@link PackedEvent}.
 *
 * @param queries one for each result, or none if no query or rider has a name
 * @param vehicles for each match of each result, a {@link ByteWriter#block} of UTF-8, empty for no name; or no bytes at all
 *     if no match has one
 */
@SuppressWarnings("ArrayRecordComponent")
public record EventNames(List<QueryNames> queries, byte[] vehicles) {
    public static final EventNames NONE = new EventNames(List.of(), new byte[0]);

    /** For each char of a string. */
    private static final int MOST_UTF8_BYTES = 3;

    static EventNames of(List<Result> results) {
        if (results.stream().allMatch(result -> result.names().isEmpty())) {
            return NONE;
        }
        ByteWriter vehicles = new ByteWriter(0);
        for (Result result : results) {
            for (int i = 0; i < result.vehicles().length; i++) {
                String name = result.names().vehicle(i);
                vehicles.text(name == null ? "" : name);
            }
        }
        List<QueryNames> queries = results.stream()
                .map(result ->
                        new QueryNames(result.names().query(), result.names().rider(), List.of()))
                .toList();
        return new EventNames(queries, vehicles.toArray());
    }

    /** The most that their texts take in an event. JSON escapes all but ASCII. */
    public long mostBytes(boolean asJson) {
        long chars = 0;
        for (QueryNames names : queries) {
            chars += length(names.query()) + length(names.rider());
        }
        return asJson
                ? JsonText.mostBytes(vehicles) + JsonText.MOST_GROWTH * chars
                : vehicles.length + MOST_UTF8_BYTES * chars;
    }

    private static long length(@Nullable String name) {
        return name == null ? 0 : name.length();
    }

    QueryNames ofResult(int result) {
        return queries.isEmpty() ? QueryNames.NONE : queries.get(result);
    }

    /** @param in reads {@link #vehicles}, and is at that result's first match */
    ResultNames read(int result, int matches, ByteReader in) {
        @Nullable String[] names = ResultNames.NONE.vehicles();
        for (int i = 0; i < matches && in.hasMore(); i++) {
            String name = readName(in);
            if (name != null) {
                names = names.length == 0 ? new String[matches] : names;
                names[i] = name;
            }
        }
        return new ResultNames(ofResult(result).query(), ofResult(result).rider(), names);
    }

    static @Nullable String readName(ByteReader in) {
        int length = in.unsignedInt();
        return length == 0 ? null : new String(in.array(), in.skip(length), length, UTF_8);
    }
}
