package io.tailwatch.log;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** What a gateway sends to a leader: batches for any of its shards.  */
record SaveRequest(long toldClosed, List<Item> items) {
    record Item(int shard, PackedPositions batch) {}

    /** A verdict for each item, and whether the leader is hearing from several gateways at once. */
    record Reply(boolean crowded, List<Verdict> verdicts) {
        static Reply read(byte[] bytes) {
            var in = new ByteReader(bytes);
            return new Reply(in.unsigned() == 1, Verdict.readAll(in.block()));
        }

        byte[] write() {
            return new ByteWriter(64)
                    .unsigned(crowded ? 1 : 0)
                    .block(Verdict.writeAll(verdicts))
                    .toArray();
        }
    }

    static SaveRequest read(byte[] bytes) {
        var in = new ByteReader(bytes);
        long toldClosed = in.signed();
        var items = new ArrayList<Item>();
        while (in.hasMore()) {
            items.add(new Item(in.unsignedInt(), PackedPositions.read(in)));
        }
        return new SaveRequest(toldClosed, items);
    }

    /** Whether it holds the batches of several requests. */
    boolean isMerged() {
        return items.stream()
                .skip(1)
                .anyMatch(item -> item.shard() == items.getFirst().shard());
    }

    byte[] write() {
        var out = ByteWriter.ofSize(ByteWriter.signedBytes(toldClosed)
                        + items.stream()
                                .mapToInt(item -> ByteWriter.unsignedBytes(item.shard())
                                        + item.batch().bytes())
                                .sum())
                .signed(toldClosed);
        items.forEach(item -> item.batch().write(out.unsigned(item.shard())));
        return out.toArray();
    }
}
