package io.tailwatch.control;

import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** A run of rows in memory, a checkpoint or the log. Each is written as its difference from the one before. */
final class RowCodec {
    private static final int USE_MASK = 7;
    private static final int FIRST_FORGOTTEN = 1 << 3;
    private static final int ENDED = 1 << 4;
    private static final int NAMED = 1 << 5;
    private static final int TIMED = 1 << 6;

    private static final Row.Use[] USES = Row.Use.values();

    private RowCodec() {}

    @SuppressWarnings("EnumOrdinal")
    static byte[] encode(List<Row> rows) {
        ByteWriter out = new ByteWriter(32 * rows.size());
        List<String> feeds = new ArrayList<>();
        long id = 0;
        long keptUntil = 0;
        long asOf = 0;
        for (Row row : rows) {
            out.unsigned(row.use().ordinal()
                            | (row.firstForgotten() ? FIRST_FORGOTTEN : 0)
                            | (row.ended() ? ENDED : 0)
                            | (row.fingerprint() == Row.NO_NAME ? 0 : NAMED)
                            | (row.hasTime() ? TIMED : 0))
                    .signed(row.id() - id)
                    .signed(row.keptUntil() - keptUntil);
            id = row.id();
            keptUntil = row.keptUntil();
            if (row.fingerprint() != Row.NO_NAME) {
                out.signed(row.fingerprint());
            }
            if (row.hasTime()) {
                int known = feeds.indexOf(row.feed());
                out.signed(row.asOf() - asOf).unsigned(known + 1);
                asOf = row.asOf();
                if (known < 0) {
                    feeds.add(row.feed());
                    out.text(row.feed());
                }
            }
        }
        return out.toArray();
    }

    static List<Row> decode(byte[] bytes) {
        List<Row> rows = new ArrayList<>();
        List<String> feeds = new ArrayList<>();
        long id = 0;
        long keptUntil = 0;
        long asOf = 0;
        for (ByteReader in = new ByteReader(bytes); in.hasMore(); ) {
            int flags = in.unsignedInt();
            id += in.signed();
            keptUntil += in.signed();
            long fingerprint = (flags & NAMED) == 0 ? Row.NO_NAME : in.signed();
            String feed = QueryBook.ANY_FEED;
            if ((flags & TIMED) != 0) {
                asOf += in.signed();
                int known = in.unsignedInt() - 1;
                if (known < 0) {
                    feeds.add(in.text());
                }
                feed = known < 0 ? feeds.getLast() : feeds.get(known);
            }
            rows.add(new Row(
                    id,
                    USES[flags & USE_MASK],
                    (flags & FIRST_FORGOTTEN) != 0,
                    fingerprint,
                    feed,
                    (flags & TIMED) == 0 ? StandingQuery.NO_TIME : asOf,
                    (flags & ENDED) != 0,
                    keptUntil));
        }
        return rows;
    }
}
