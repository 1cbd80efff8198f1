package io.tailwatch.consensus;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;

/** An entry of a group's log. Of two logs, the one whose last entry compares higher is the newer. */
public record LogPlace(long term, long index) implements Comparable<LogPlace> {
    public static final LogPlace NONE = new LogPlace(0, 0);

    public static LogPlace read(ByteReader in) {
        return new LogPlace(in.unsigned(), in.unsigned());
    }

    public ByteWriter write(ByteWriter out) {
        return out.unsigned(term).unsigned(index);
    }

    public LogPlace orLater(LogPlace other) {
        return other.compareTo(this) > 0 ? other : this;
    }

    @Override
    public int compareTo(LogPlace other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }
}
