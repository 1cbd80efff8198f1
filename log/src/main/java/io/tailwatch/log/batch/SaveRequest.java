package io.tailwatch.log.batch;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.util.Collections;
import java.util.List;

/**
 * A message to a shard's leader. Its reply is the {@link Outcomes} of each batch.
 *
 * @param sender see {@code PositionLog.save}
 * @param toldClosed see {@code TickClock.toldClosed}
 * @param timely whether the positions reached their gateway before their ticks closed
 */
public record SaveRequest(int group, long sender, long toldClosed, boolean timely, List<PackedPositions> batches) {
    public static SaveRequest read(byte[] bytes) {
        var in = new ByteReader(bytes);
        return new SaveRequest(
                in.unsignedInt(), in.signed(), in.signed(), in.unsigned() == 1, PackedPositions.readAll(in));
    }

    public List<Outcomes> all(Outcomes each) {
        return Collections.nCopies(batches.size(), each);
    }

    public byte[] write() {
        return PackedPositions.writeAll(
                new ByteWriter(16)
                        .unsigned(group)
                        .signed(sender)
                        .signed(toldClosed)
                        .unsigned(timely ? 1 : 0),
                batches);
    }
}
