package io.tailwatch.paths.handoff;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.util.Collection;
import java.util.List;

/**
 * How many paths replies bring. Every reply starts with it, so that a region can reserve room before it takes any.
 *
 * @param withheld whether the paths themselves were left out, as more than the request allowed
 */
public record PathCount(long arrivals, boolean withheld) {
    /** The first byte of a reply, which leaves 0 for a refusal. */
    private static final int SENT = 1;

    private static final int WITHHELD = 2;

    /** Of all these replies together. */
    public static PathCount of(Collection<byte[]> replies) {
        List<PathCount> counts =
                replies.stream().map(ByteReader::new).map(PathCount::read).toList();
        return new PathCount(
                counts.stream().mapToLong(PathCount::arrivals).sum(),
                counts.stream().anyMatch(PathCount::withheld));
    }

    static PathCount read(ByteReader in) {
        boolean withheld = in.unsignedInt() == WITHHELD;
        return new PathCount(in.unsigned(), withheld);
    }

    ByteWriter write(ByteWriter out) {
        return out.unsigned(withheld ? WITHHELD : SENT).unsigned(arrivals);
    }
}
