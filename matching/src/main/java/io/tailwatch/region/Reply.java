package io.tailwatch.region;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/** The answer to one probe: its matches and the tier that they needed, or none and the tier to try next. */
record Reply(@Nullable Ranked matches, int tier) {
    void write(ByteWriter out) {
        out.unsigned(2L * tier + (matches == null ? 0 : 1));
        if (matches != null) {
            matches.write(out);
        }
    }

    static Reply read(ByteReader in) {
        int head = in.unsignedInt();
        return new Reply(head % 2 == 0 ? null : Ranked.read(in), head / 2);
    }
}
