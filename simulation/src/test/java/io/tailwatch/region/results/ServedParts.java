package io.tailwatch.region.results;

import io.tailwatch.model.Status;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ResultCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads a store's reply whole, where a gateway would keep only the first result of each query. */
public final class ServedParts {
    /**
     * One part.
     *
     * @param map under which its region has answered for all of its riders, of so many regions; or 0
     * @param exact by query, its record
     */
    public record Served(long tick, int origin, long map, int regions, Map<Long, byte[]> exact) {}

    private ServedParts() {}

    public static List<Served> in(byte[] reply) {
        List<Served> parts = new ArrayList<>();
        if (Arrays.equals(reply, ResultReply.LACKS_THE_LIST)) {
            return parts;
        }
        ResultReply.read(reply, (label, in) -> {
            Map<Long, byte[]> exact = new HashMap<>();
            for (int length = ResultRun.readLength(in); length > 0; length = ResultRun.readLength(in)) {
                int start = in.skip(length);
                if (ResultCodec.statusOf(reply, start) == Status.EXACT) {
                    exact.put(new ByteReader(reply, start).id(), Arrays.copyOfRange(reply, start, start + length));
                }
            }
            parts.add(new Served(
                    label.tick(),
                    label.origin(),
                    label.coverage().map(),
                    label.coverage().regions(),
                    exact));
        });
        return parts;
    }
}
