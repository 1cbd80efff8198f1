package io.tailwatch.paths.handoff;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.paths.Workers;
import io.tailwatch.paths.store.Column;
import io.tailwatch.paths.store.PointCode;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** One tick's points for a list of paths, in the code of its column. They lie in {@code source} from {@code from} on. */
record Steps(PointCode code, int count, byte[] source, int from) {

    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** Under half a millisecond's work. */
    static final int PATHS_A_TASK = 32_768;

    static Steps of(int[] slots, Column now, Workers workers) {
        byte[] codes = new byte[slots.length * now.code().bytes() + PointCode.SLACK];
        workers.inBatches(slots.length, PATHS_A_TASK, (from, to) -> now.copyCodes(slots, from, to, codes));
        return new Steps(now.code(), slots.length, codes, 0);
    }

    static Steps read(ByteReader in) {
        PointCode code = new PointCode(in.unsignedInt(), in.unsignedInt());
        int count = in.unsignedInt();
        return new Steps(code, count, in.array(), in.skip(count * code.bytes() + PointCode.SLACK));
    }

    void write(ByteWriter out) {
        out.unsigned(code.edgeBits()).unsigned(code.bytes()).unsigned(count).raw(source, from, length());
    }

    /** What {@link #write} adds. */
    int bytes() {
        return 2 + ByteWriter.unsignedBytes(count) + length();
    }

    /** Gives the points of that many paths from the {@code first} on, with {@code Point.NONE} for a silent one. */
    void decode(int first, int paths, long[] points) {
        for (int i = 0; i < paths; i++) {
            points[i] = code.decode((long) LONG.get(source, from + (first + i) * code.bytes()) & code.mask());
        }
    }

    private int length() {
        return count * code.bytes() + PointCode.SLACK;
    }
}
