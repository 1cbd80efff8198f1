package io.tailwatch.paths.handoff;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.paths.map.Cut;
import io.tailwatch.paths.map.RegionMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;

/** Where on the curve live paths lie at one tick. It comes from the shards, so it needs no region that could hold them. */
public record Census(List<Stretch> stretches) {
    /** A cut between regions is then off by at most this share of all paths. */
    static final int STRETCHES_PER_SHARD = 4096;

    /** So many of one shard's paths, from this one on. */
    public record Stretch(Cut start, int paths) {}

    /** From each shard's {@link PathServer#census}. */
    public static Census of(List<byte[]> replies) {
        List<Stretch> stretches = new ArrayList<>();
        for (byte[] reply : replies) {
            for (ByteReader in = new ByteReader(reply, 1); in.hasMore(); ) {
                stretches.add(new Stretch(new Cut(in.unsigned(), in.unsigned()), in.unsignedInt()));
            }
        }
        return new Census(stretches);
    }

    /** The first byte is not 0, which stands for a refusal. */
    public byte[] encode() {
        ByteWriter out = new ByteWriter(16 * stretches.size()).unsigned(1);
        stretches.forEach(each ->
                out.unsigned(each.start.key()).unsigned(each.start.vehicle()).unsigned(each.paths));
        return out.toArray();
    }

    public long paths() {
        return stretches.stream().mapToLong(Stretch::paths).sum();
    }

    /** A map that fills the same part of each server's room for paths. */
    public RegionMap sharedBy(SortedMap<Integer, Long> rooms) {
        int[] servers = rooms.keySet().stream().mapToInt(Integer::intValue).toArray();
        long[] room = rooms.values().stream().mapToLong(Long::longValue).toArray();
        double fullness =
                (double) paths() / (double) Math.max(1, Arrays.stream(room).sum());
        NavigableMap<Cut, Integer> ownerFrom = new TreeMap<>(Map.of(Cut.FIRST, servers[0]));
        int owner = 0;
        double due = fullness * (double) room[0];
        for (Stretch stretch :
                stretches.stream().sorted(Comparator.comparing(Stretch::start)).toList()) {
            while (due < stretch.paths / 2.0 && owner + 1 < servers.length) {
                due += fullness * (double) room[++owner];
                ownerFrom.put(stretch.start, servers[owner]);
            }
            due -= stretch.paths;
        }
        return RegionMap.of(0, servers, ownerFrom);
    }
}
