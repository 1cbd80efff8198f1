package io.tailwatch.control;

import io.tailwatch.model.Sequence;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A run of rows in memory, a checkpoint, a file or the log. Their feeds come first, and then each row as its difference
 * from the one before. An instance passes over a run, and makes only the rows that it is asked for.
 */
final class RowCodec {
    private static final int USE_MASK = 7;
    private static final int FIRST_FORGOTTEN = 1 << 3;
    private static final int ENDED = 1 << 4;
    private static final int NAMED = 1 << 5;
    private static final int TIMED = 1 << 6;
    private static final int SEQUENCED = 1 << 7;

    private static final Row.Use[] USES = Row.Use.values();

    private final ByteReader in;
    private final int feedsAt;
    private List<String> feeds = List.of();
    private int flags;
    private long id;
    private long keptUntil;
    private long fingerprint;
    private long asOf;
    private int feed;
    private long partition;
    private long offset;
    private long readAt;
    private LastChanges lasts = LastChanges.NONE;

    RowCodec(byte[] bytes) {
        in = new ByteReader(bytes);
        feedsAt = in.skip(in.unsignedInt());
    }

    @SuppressWarnings("EnumOrdinal")
    static byte[] encode(List<Row> rows) {
        ByteWriter out = new ByteWriter(32 * rows.size());
        Map<String, Integer> feeds = new LinkedHashMap<>();
        long id = 0;
        long keptUntil = 0;
        long asOf = 0;
        Sequence before = new Sequence(0, 0);
        for (Row row : rows) {
            List<LastChanges.Last> lasts = row.lasts().all();
            out.unsigned(row.use().ordinal()
                            | (row.firstForgotten() ? FIRST_FORGOTTEN : 0)
                            | (row.ended() ? ENDED : 0)
                            | (row.fingerprint() == Row.NO_NAME ? 0 : NAMED)
                            | (row.hasTime() ? TIMED : 0)
                            | (lasts.isEmpty() ? 0 : SEQUENCED))
                    .signed(row.id() - id)
                    .signed(row.keptUntil() - keptUntil);
            id = row.id();
            keptUntil = row.keptUntil();
            if (row.fingerprint() != Row.NO_NAME) {
                out.signed(row.fingerprint());
            }
            if (row.hasTime()) {
                feeds.putIfAbsent(row.feed(), feeds.size());
                out.signed(row.asOf() - asOf).unsigned(Objects.requireNonNull(feeds.get(row.feed())));
                asOf = row.asOf();
            }
            if (!lasts.isEmpty()) {
                out.unsigned(lasts.size());
                for (LastChanges.Last last : lasts) {
                    before = write(last.sequence(), before, out);
                    out.unsigned(last.isEnd() ? 1 : 0);
                }
                out.unsigned(row.lasts().formerEnds().size());
                for (Sequence end : row.lasts().formerEnds()) {
                    before = write(end, before, out);
                }
            }
        }
        ByteWriter texts = new ByteWriter(16 * feeds.size()).unsigned(feeds.size());
        feeds.keySet().forEach(texts::text);
        return ByteWriter.ofSize(ByteWriter.unsignedBytes(texts.size()) + texts.size() + out.size())
                .block(texts.toArray())
                .raw(out.array(), 0, out.size())
                .toArray();
    }

    private static Sequence write(Sequence sequence, Sequence before, ByteWriter out) {
        out.signed(sequence.partition() - before.partition())
                .signed(sequence.offset() - before.offset())
                .signed(sequence.readAt() - before.readAt());
        return sequence;
    }

    static List<Row> decode(byte[] bytes) {
        List<Row> rows = new ArrayList<>();
        for (var run = new RowCodec(bytes); run.next(); ) {
            rows.add(run.row());
        }
        return rows;
    }

    /** False after the last row. */
    boolean next() {
        if (!in.hasMore()) {
            return false;
        }
        flags = in.unsignedInt();
        id += in.signed();
        keptUntil += in.signed();
        fingerprint = (flags & NAMED) == 0 ? Row.NO_NAME : in.signed();
        if ((flags & TIMED) != 0) {
            asOf += in.signed();
            feed = in.unsignedInt();
        }
        lasts = (flags & SEQUENCED) == 0 ? LastChanges.NONE : readLasts();
        return true;
    }

    private LastChanges readLasts() {
        List<LastChanges.Last> all = new ArrayList<>();
        for (int left = in.unsignedInt(); left > 0; left--) {
            all.add(new LastChanges.Last(readSequence(), in.unsigned() == 1));
        }
        List<Sequence> formerEnds = new ArrayList<>();
        for (int left = in.unsignedInt(); left > 0; left--) {
            formerEnds.add(readSequence());
        }
        return new LastChanges(all, formerEnds);
    }

    private Sequence readSequence() {
        partition += in.signed();
        offset += in.signed();
        readAt += in.signed();
        return new Sequence(partition, offset, readAt);
    }

    long id() {
        return id;
    }

    Row row() {
        boolean isTimed = (flags & TIMED) != 0;
        return new Row(
                id,
                USES[flags & USE_MASK],
                (flags & FIRST_FORGOTTEN) != 0,
                fingerprint,
                isTimed ? feeds().get(feed) : QueryBook.ANY_FEED,
                isTimed ? asOf : StandingQuery.NO_TIME,
                lasts,
                (flags & ENDED) != 0,
                keptUntil);
    }

    private List<String> feeds() {
        if (feeds.isEmpty()) {
            feeds = new ArrayList<>();
            ByteReader texts = new ByteReader(in.array(), feedsAt);
            for (int left = texts.unsignedInt(); left > 0; left--) {
                feeds.add(texts.text());
            }
        }
        return feeds;
    }
}
