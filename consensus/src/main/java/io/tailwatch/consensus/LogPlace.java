package io.tailwatch.consensus;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;

/** A committed entry of a group's log. */
public record LogPlace(long term, long index) {
    public static final LogPlace NONE = new LogPlace(0, 0);

    public static LogPlace read(ByteReader in) {
        return new LogPlace(in.unsigned(), in.unsigned());
    }

    public ByteWriter write(ByteWriter out) {
        return out.unsigned(term).unsigned(index);
    }

    public LogPlace orLater(LogPlace other) {
        return other.term > term || (other.term == term && other.index > index) ? other : this;
    }
}
