package io.tailwatch.control;

import io.tailwatch.control.QueryFile.Life;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** What a {@link Command.CopyQueries} carries. Part of the log's format. */
record CopiedRows(List<OfId> ids, List<RecentChanges.Change> changes) {
    /** @param lives oldest first; none if the predecessor does not know the id */
    record OfId(long id, List<Life> lives) {}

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

    static CopiedRows decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        var rows = new CopiedRows(new ArrayList<>(), new ArrayList<>());
        QueryCodec codec = new QueryCodec();
        for (int ids = in.unsignedInt(); ids > 0; ids--) {
            var row = new OfId(in.unsigned(), new ArrayList<>());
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
