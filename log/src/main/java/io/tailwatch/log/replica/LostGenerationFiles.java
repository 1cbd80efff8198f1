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
 * else reads, so no result or outcome rests on it. One whose seal this server has seen committed is whole, whatever the others hold. For one thread, which waits for the disk.
 */
public final class LostGenerationFiles {
    /** Later than any tick. */
    private static final long END = Long.MAX_VALUE / 2;

    /**
     * The first tick, from the one that was asked for, of which a replica has positions.
     *
     * @param readThrough of two replicas, the one that is further has all that was acknowledged of the other's
     * @param proof what the replica shows of the tick that was asked for, which has no positions if this is a later one
     * @param keptFrom no earlier tick can be proven here
     */
    public record Part(long tick, LogPlace readThrough, Proof proof, long keptFrom, List<PackedPositions> batches) {
        public static final Part NONE = new Part(END, LogPlace.NONE, Proof.NONE, END, List.of());
    }

    /** Ordinals are part of the wire format. */
    public enum Proof {
        NONE,
        WHOLE,
        /** Whole, and sealed along with others: see {@link ShardMachine#leaptOver}. */
        LEAPT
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
        long startIndex = start.map(Checkpoint::index).orElse(0L);
        long[] sealedAt = {table.sealed() >= fromTick ? startIndex : Long.MAX_VALUE};
        LogPlace end = log.readAfter(startIndex, (index, entry) -> {
                    var _ = machine.apply(index, ByteBuffer.wrap(entry));
                    sealedAt[0] = table.sealed() >= fromTick ? Math.min(sealedAt[0], index) : sealedAt[0];
                    return table.firstNotSilent(table.retainedFrom()) > table.sealed();
                })
                .end();
        long keptFrom = machine.exportedFrom();
        Proof proof = sealedAt[0] > log.committed() || keptFrom > fromTick
                ? Proof.NONE
                : machine.leaptOver(fromTick) ? Proof.LEAPT : Proof.WHOLE;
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
                    (vehicles, points, names, stamps) ->
                            batches.add(PackedPositions.pack(tick, vehicles, points, points.length, names)
                                    .withStamps(stamps)));
        }
        return new Part(tick, end, proof, keptFrom, batches);
    }
}
