package io.tailwatch.control;

import io.tailwatch.control.QueryFile.OfId;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** What a {@link Command.CopyQueries} carries. Part of the log's format. */
record CopiedRows(List<OfId> ids, List<RecentChanges.Change> changes) {
    /** Without the ids' {@link Row rows}, which earlier releases' entries lack. */
    byte[] encode() {
        ByteWriter out = new ByteWriter(32 * (ids.size() + changes.size())).unsigned(ids.size());
        QueryCodec codec = new QueryCodec();
        for (OfId row : ids) {
            out.unsigned(row.id()).unsigned(row.lives().size());
            row.lives().forEach(life -> codec.write(life, out));
        }
        changes.forEach(
                change -> out.signed(change.key()).unsigned(change.version()).signed(change.tick()));
        return out.toArray();
    }

    static CopiedRows decode(byte[] bytes, List<Row> ofIds) {
        Map<Long, List<Row>> byId = ofIds.stream().collect(Collectors.groupingBy(Row::id));
        ByteReader in = new ByteReader(bytes);
        var rows = new CopiedRows(new ArrayList<>(), new ArrayList<>());
        QueryCodec codec = new QueryCodec();
        for (int ids = in.unsignedInt(); ids > 0; ids--) {
            long id = in.unsigned();
            var row = new OfId(id, new ArrayList<>(), byId.getOrDefault(id, List.of()));
            for (int lives = in.unsignedInt(); lives > 0; lives--) {
                row.lives().add(codec.readLife(in, true));
            }
            rows.ids().add(row);
        }
        while (in.hasMore()) {
            rows.changes().add(new RecentChanges.Change(in.signed(), in.unsigned(), in.signed()));
        }
        return rows;
    }
}
