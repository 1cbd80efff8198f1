package io.tailwatch.log;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * A message to a relay or to a leader. Its reply is a {@link Verdict} for each item.
 *
 * @param toldClosed see {@link CloseSource#toldClosed}
 * @param sendByMillis until when a relay may hold it
 */
record SaveRequest(long toldClosed, long sendByMillis, List<Item> items) {
    /** The shard of an item that a relay has yet to split. */
    static final int ANY_SHARD = -1;

    record Item(int shard, PackedPositions batch) {}

    static SaveRequest read(byte[] bytes) {
        var in = new ByteReader(bytes);
        long toldClosed = in.signed();
        long sendByMillis = in.signed();
        var items = new ArrayList<Item>();
        while (in.hasMore()) {
            items.add(new Item((int) in.signed(), PackedPositions.read(in)));
        }
        return new SaveRequest(toldClosed, sendByMillis, items);
    }

    byte[] write() {
        int size = ByteWriter.signedBytes(toldClosed) + ByteWriter.signedBytes(sendByMillis);
        for (Item item : items) {
            size += ByteWriter.signedBytes(item.shard()) + item.batch().bytes();
        }
        var out = ByteWriter.ofSize(size).signed(toldClosed).signed(sendByMillis);
        items.forEach(item -> item.batch().write(out.signed(item.shard())));
        return out.toArray();
    }
}
