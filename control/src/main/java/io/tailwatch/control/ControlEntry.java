package io.tailwatch.control;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** An entry of the control log, or the reply to one: the format's number, then each command or reply as a block. */
final class ControlEntry {
    private static final byte FORMAT = 2;

    /** An entry of format 1 is one command, with nothing around it. */
    private static final byte FIRST_BYTE_OF_FORMAT_1 = '{';

    private ControlEntry() {}

    static byte[] join(List<byte[]> parts) {
        ByteWriter out = new ByteWriter(256).unsigned(FORMAT);
        parts.forEach(out::block);
        return out.toArray();
    }

    static List<byte[]> split(byte[] entry) {
        if (entry[0] == FIRST_BYTE_OF_FORMAT_1) {
            return List.of(entry);
        }
        if (entry[0] != FORMAT) {
            throw new BadInputException("a control entry has format " + entry[0] + "; this release reads 1 and 2");
        }
        List<byte[]> parts = new ArrayList<>();
        for (ByteReader in = new ByteReader(entry, 1); in.hasMore(); ) {
            parts.add(in.block());
        }
        return parts;
    }
}
