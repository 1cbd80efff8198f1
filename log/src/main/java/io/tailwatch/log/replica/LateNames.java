package io.tailwatch.log.replica;

import io.tailwatch.consensus.disk.StoredLog;
import io.tailwatch.log.batch.Entry;
import io.tailwatch.log.batch.PackedPositions;
import io.tailwatch.model.wire.ByteReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A stored log's batches that bring names for closed ticks. A replay that stops at a tick's seal would lack them. */
final class LateNames {
    private final NavigableMap<Long, List<PackedPositions>> byIndex = new TreeMap<>();
    private long sealed = -1;

    private LateNames() {}

    /** It reads the whole log. */
    static LateNames in(StoredLog log) throws IOException {
        var names = new LateNames();
        var _ = log.readAfter(0, names::take);
        return names;
    }

    private boolean take(long index, byte[] bytes) {
        Entry entry = Entry.read(new ByteReader(bytes));
        long closed = entry.sealsLast() ? sealed : Math.max(sealed, entry.sealThrough());
        sealed = Math.max(sealed, entry.sealThrough());
        List<PackedPositions> late = entry.batches().stream()
                .filter(batch -> batch.tick() <= closed && batch.hasNames())
                .map(PackedPositions::copy)
                .toList();
        // Until format 5 a closed tick took no names.
        if (!late.isEmpty() && Entry.checkFormat(new ByteReader(bytes)) >= 5) {
            byIndex.put(index, late);
        }
        return true;
    }

    /** Gives a machine that has replayed up to that index the later ones, for the ticks that it has sealed. */
    void applyTo(ShardMachine machine, long replayedThrough) {
        long closed = machine.table().sealed();
        byIndex.tailMap(replayedThrough, false).forEach((index, late) -> {
            List<PackedPositions> own =
                    late.stream().filter(batch -> batch.tick() <= closed).toList();
            var _ = machine.apply(index, ByteBuffer.wrap(new Entry(closed, false, -1, own).write()));
        });
    }
}
