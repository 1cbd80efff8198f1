package io.tailwatch.log.replica;

import io.tailwatch.consensus.LogPlace;
import io.tailwatch.consensus.Machine.Checkpoint;
import io.tailwatch.consensus.disk.StoredLog;
import io.tailwatch.log.batch.PackedPositions;
import io.tailwatch.log.lease.Generations;
import io.tailwatch.paths.store.PositionTable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * What this server's files hold of generations that have lost their majority. A tick is replayed into a machine that nothing
 * else reads, so no result or outcome rests on it. For one thread, which waits for the disk.
 */
public final class LostGenerationFiles {
    /** Later than any tick. */
    private static final long END = Long.MAX_VALUE / 2;

    /**
     * The first tick, from the one that was asked for, of which a replica has positions.
     *
     * @param readThrough of two replicas, the one that is further has all that was acknowledged of the other's
     */
    public record Part(long tick, LogPlace readThrough, List<PackedPositions> batches) {
        public static final Part NONE = new Part(END, LogPlace.NONE, List.of());
    }

    private final Path dataDir;
    private final String cluster;
    private final Supplier<ShardMachine> newMachine;

    /** By group and tick: where a replay for that tick or a later one may begin. */
    private final Map<Integer, NavigableMap<Long, Checkpoint>> shortcuts = new HashMap<>();

    public LostGenerationFiles(Path dataDir, String cluster, Supplier<ShardMachine> newMachine) {
        this.dataDir = dataDir;
        this.cluster = cluster;
        this.newMachine = newMachine;
    }

    public Part read(int group, long fromTick, Generations kept) throws IOException {
        shortcuts.keySet().removeIf(kept::hasForgotten);
        Optional<StoredLog> log = StoredLog.in(dataDir, cluster, group);
        if (log.isEmpty()) {
            return Part.NONE;
        }
        // They are kept only after a success, since a leader may have rewritten the log's end.
        NavigableMap<Long, Checkpoint> starts =
                shortcuts.containsKey(group) ? shortcuts.remove(group) : new TreeMap<>();
        ShardMachine machine = newMachine.get();
        try {
            Part part = replay(log.get(), machine, fromTick, starts);
            shortcuts.put(group, starts);
            return part;
        } catch (OutOfMemoryError e) {
            if (machine.damage().isEmpty()) {
                throw e;
            }
            throw new IOException(e.getMessage(), e);
        } finally {
            machine.close();
        }
    }

    private static Part replay(
            StoredLog log, ShardMachine machine, long fromTick, NavigableMap<Long, Checkpoint> starts)
            throws IOException {
        Optional<Checkpoint> start = Stream.concat(
                        log.checkpoint().stream(),
                        Stream.ofNullable(starts.floorEntry(fromTick)).map(Map.Entry::getValue))
                .max(Comparator.comparingLong(Checkpoint::index));
        start.ifPresent(machine::restore);
        machine.expireBefore(fromTick);
        PositionTable table = machine.table();
        LogPlace end = log.readAfter(start.map(Checkpoint::index).orElse(0L), (index, entry) -> {
                    var _ = machine.apply(index, ByteBuffer.wrap(entry));
                    return table.firstNotSilent(table.retainedFrom()) > table.sealed();
                })
                .end();
        Optional<Checkpoint> shortcut = machine.checkpoint();
        // The last ticks were never sealed, but their positions may have been acknowledged.
        table.seal(END - 1);
        long tick = table.firstNotSilent(table.retainedFrom());
        List<PackedPositions> batches = new ArrayList<>();
        if (tick == fromTick) {
            shortcut.ifPresent(checkpoint -> starts.put(tick, checkpoint));
            table.export(
                    tick,
                    tick,
                    PackedPositions.MAX_COUNT,
                    (vehicles, points, names, _) ->
                            batches.add(PackedPositions.pack(tick, vehicles, points, points.length, names)));
        }
        return new Part(tick, end, batches);
    }
}
