package io.tailwatch.model.wire;

import io.tailwatch.model.VehicleNames;

/** Names between servers and in the position log: a count, that many lengths, and the UTF-8. */
public final class VehicleNamesCodec {
    private VehicleNamesCodec() {}

    public static ByteWriter write(VehicleNames names, ByteWriter out) {
        out.unsigned(names.size());
        for (int i = 0; i < names.size(); i++) {
            out.unsigned(names.length(i));
        }
        return out.raw(names.array(), names.start(0), names.bytes());
    }

    /** The names stay in the reader's array. */
    public static VehicleNames read(ByteReader in) {
        int size = in.unsignedInt();
        int[] starts = new int[size + 1];
        for (int i = 0; i < size; i++) {
            starts[i + 1] = starts[i] + in.unsignedInt();
        }
        int first = in.skip(starts[size]);
        for (int i = 0; i <= size; i++) {
            starts[i] += first;
        }
        return VehicleNames.within(in.array(), starts);
    }
}
