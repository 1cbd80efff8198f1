package io.tailwatch.control;

import io.tailwatch.model.Change;
import io.tailwatch.model.Measure;
import io.tailwatch.model.Query;
import io.tailwatch.model.QueryNames;
import io.tailwatch.model.Sequence;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A run of queries in the control log or a checkpoint. Every server is sent every query, so each is written as its
 * difference from the one before, and a feed's name only once. One instance writes or reads one run.
 */
final class QueryCodec {
    /** The measure is written in the bits above those of k. */
    private static final int K_BITS = 7;

    /** Above the measure. */
    private static final int NAMED = 1 << 13;

    private static final int DELETED = 1;
    private static final int TIMED = 2;

    // The flags of a change.
    private static final int STARTS = 1;
    private static final int SEQUENCED = 2;

    private static final Measure[] MEASURES = Measure.values();

    private final Map<String, Integer> feedNumbers = new HashMap<>();
    private final List<String> feeds = new ArrayList<>();
    private long id;
    private long fromTick;
    private long untilTick;
    private long asOf;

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
        QueryNames names = query.names();
        out.signed(query.id() - id)
                .unsigned(query.rider())
                .unsigned(query.measure().ordinal() << K_BITS | query.k() | (names.isEmpty() ? 0 : NAMED));
        writeFeed(query.feed(), out);
        out.unsigned(query.exclude().size());
        query.exclude().forEach(out::unsigned);
        out.signed(query.fromTick() - fromTick).signed(query.untilTick() - untilTick);
        if (!names.isEmpty()) {
            writeName(names.query(), out);
            writeName(names.rider(), out);
            out.unsigned(names.exclude().size());
            names.exclude().forEach(out::text);
        }
        id = query.id();
        fromTick = query.fromTick();
        untilTick = query.untilTick();
    }

    Query read(ByteReader in) {
        id += in.signed();
        long rider = in.unsigned();
        int measureAndK = in.unsignedInt();
        int k = measureAndK & ((1 << K_BITS) - 1);
        String feed = readFeed(in);
        Long[] exclude = new Long[in.unsignedInt()];
        Arrays.setAll(exclude, _ -> in.unsigned());
        fromTick += in.signed();
        untilTick += in.signed();
        return new Query(
                id,
                rider,
                k,
                feed,
                List.of(exclude),
                fromTick,
                untilTick,
                MEASURES[(measureAndK & ~NAMED) >> K_BITS],
                (measureAndK & NAMED) == 0 ? QueryNames.NONE : readNames(in));
    }

    private static QueryNames readNames(ByteReader in) {
        String query = readName(in);
        String rider = readName(in);
        String[] exclude = new String[in.unsignedInt()];
        Arrays.setAll(exclude, _ -> in.text());
        return new QueryNames(query, rider, List.of(exclude));
    }

    /** No name is empty. */
    private static void writeName(@Nullable String name, ByteWriter out) {
        out.text(Objects.requireNonNullElse(name, ""));
    }

    private static @Nullable String readName(ByteReader in) {
        String name = in.text();
        return name.isEmpty() ? null : name;
    }

    private void writeFeed(String feed, ByteWriter out) {
        int known = feedNumbers.size();
        int number = feedNumbers.computeIfAbsent(feed, _ -> known);
        out.unsigned(number);
        if (number == known) {
            out.text(feed);
        }
    }

    private String readFeed(ByteReader in) {
        int number = in.unsignedInt();
        if (number == feeds.size()) {
            feeds.add(in.text().intern());
        }
        return feeds.get(number);
    }

    private void writeTime(long time, ByteWriter out) {
        out.signed(time - asOf);
        asOf = time;
    }

    private long readTime(ByteReader in) {
        asOf += in.signed();
        return asOf;
    }

    void write(Change change, ByteWriter out) {
        writeTime(change.asOf(), out);
        Query query = change.query();
        Sequence sequence = change.sequence();
        out.unsigned((query == null ? 0 : STARTS) | (sequence == null ? 0 : SEQUENCED));
        if (sequence != null) {
            out.unsigned(sequence.partition()).unsigned(sequence.offset()).unsigned(sequence.readAt());
        }
        if (query == null) {
            out.unsigned(change.id());
            writeName(change.name(), out);
            writeFeed(change.feed(), out);
        } else {
            write(query, out);
        }
    }

    static List<Change> decodeChanges(byte[] bytes) {
        List<Change> changes = new ArrayList<>();
        QueryCodec codec = new QueryCodec();
        for (ByteReader in = new ByteReader(bytes); in.hasMore(); ) {
            long time = codec.readTime(in);
            int flags = in.unsignedInt();
            Sequence sequence =
                    (flags & SEQUENCED) == 0 ? null : new Sequence(in.unsigned(), in.unsigned(), in.unsigned());
            if ((flags & STARTS) == 0) {
                changes.add(new Change(in.unsigned(), readName(in), codec.readFeed(in), time, null, sequence));
            } else {
                Query query = codec.read(in);
                changes.add(new Change(query.id(), query.names().query(), query.feed(), time, query, sequence));
            }
        }
        return changes;
    }

    static byte[] encodeChanges(List<Change> changes) {
        ByteWriter out = new ByteWriter(32 * changes.size());
        QueryCodec codec = new QueryCodec();
        changes.forEach(change -> codec.write(change, out));
        return out.toArray();
    }

    void write(QueryFile.Life life, ByteWriter out) {
        write(life.query(), out);
        boolean isTimed = life.asOf() != StandingQuery.NO_TIME;
        out.unsigned(life.addedVersion());
        out.unsigned(life.firstTick())
                .signed(life.lastTick())
                .unsigned((life.deleted() ? DELETED : 0) | (isTimed ? TIMED : 0));
        if (isTimed) {
            writeTime(life.asOf(), out);
        }
    }

    QueryFile.Life readLife(ByteReader in, boolean hasAddedVersion) {
        Query query = read(in);
        long addedVersion = hasAddedVersion ? in.unsigned() : StandingQuery.NO_VERSION;
        long firstTick = in.unsigned();
        long lastTick = in.signed();
        int flags = in.unsignedInt();
        return new QueryFile.Life(
                query,
                addedVersion,
                firstTick,
                lastTick,
                (flags & DELETED) != 0,
                (flags & TIMED) == 0 ? StandingQuery.NO_TIME : readTime(in));
    }
}
