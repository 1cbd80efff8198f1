package io.tailwatch.control;

import io.tailwatch.model.Measure;
import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A run of queries in the control log or a checkpoint. Every server is sent every query, so each is written as its
 * difference from the one before, and a feed's name only once. One instance writes or reads one run.
 */
final class QueryCodec {
    /** The measure is written in the bits above those of k. */
    private static final int K_BITS = 7;

    private static final Measure[] MEASURES = Measure.values();

    private final Map<String, Integer> feedNumbers = new HashMap<>();
    private final List<String> feeds = new ArrayList<>();
    private long id;
    private long fromTick;
    private long untilTick;

    static byte[] encode(List<Query> queries) {
        ByteWriter out = new ByteWriter(16 * queries.size());
        QueryCodec codec = new QueryCodec();
        queries.forEach(query -> codec.write(query, out));
        return out.toArray();
    }

    static List<Query> decode(byte[] bytes) {
        List<Query> queries = new ArrayList<>();
        QueryCodec codec = new QueryCodec();
        for (ByteReader in = new ByteReader(bytes); in.hasMore(); ) {
            queries.add(codec.read(in));
        }
        return queries;
    }

    @SuppressWarnings("EnumOrdinal")
    void write(Query query, ByteWriter out) {
        out.signed(query.id() - id)
                .unsigned(query.rider())
                .unsigned(query.measure().ordinal() << K_BITS | query.k());
        int known = feedNumbers.size();
        int number = feedNumbers.computeIfAbsent(query.feed(), _ -> known);
        out.unsigned(number);
        if (number == known) {
            out.text(query.feed());
        }
        out.unsigned(query.exclude().size());
        query.exclude().forEach(out::unsigned);
        out.signed(query.fromTick() - fromTick).signed(query.untilTick() - untilTick);
        id = query.id();
        fromTick = query.fromTick();
        untilTick = query.untilTick();
    }

    Query read(ByteReader in) {
        id += in.signed();
        long rider = in.unsigned();
        int measureAndK = in.unsignedInt();
        int k = measureAndK & ((1 << K_BITS) - 1);
        int number = in.unsignedInt();
        if (number == feeds.size()) {
            feeds.add(in.text().intern());
        }
        Long[] exclude = new Long[in.unsignedInt()];
        Arrays.setAll(exclude, _ -> in.unsigned());
        fromTick += in.signed();
        untilTick += in.signed();
        return new Query(
                id,
                rider,
                k,
                feeds.get(number),
                List.of(exclude),
                fromTick,
                untilTick,
                MEASURES[measureAndK >> K_BITS]);
    }

    void write(QueryFile.Life life, ByteWriter out) {
        write(life.query(), out);
        out.unsigned(life.addedVersion());
        out.unsigned(life.firstTick()).signed(life.lastTick()).unsigned(life.deleted() ? 1 : 0);
    }

    QueryFile.Life readLife(ByteReader in, boolean hasAddedVersion) {
        Query query = read(in);
        long addedVersion = hasAddedVersion ? in.unsigned() : StandingQuery.NO_VERSION;
        return new QueryFile.Life(query, addedVersion, in.unsigned(), in.signed(), in.unsigned() == 1);
    }
}
