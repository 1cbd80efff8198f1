package io.tailwatch.log.replica;

import io.tailwatch.consensus.LogPlace;
import io.tailwatch.consensus.Machine.Checkpoint;
import io.tailwatch.consensus.disk.StoredLog;
import io.tailwatch.log.batch.Entry;
import io.tailwatch.log.batch.PackedPositions;
import io.tailwatch.log.lease.Generations;
import io.tailwatch.model.wire.ByteReader;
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

    /** What earlier reads have learnt of a group's log. */
    private static final class Learnt {
        /** By tick: where a replay for that tick or a later one may begin. */
        final NavigableMap<Long, Checkpoint> shortcuts = new TreeMap<>();

        /** Whether it has names or fix times, by which earlier ticks decide what a later one saves. */
        boolean looksBack;

        long firstTickTooFar = END;

        final LateNames lateNames;

        Learnt(StoredLog log) throws IOException {
            lateNames = LateNames.in(log);
        }
    }

    /** A replay of all earlier ticks is made for each that is read, and must end while its reader waits. */
    private static final long MOST_BYTES_REPLAYED = 64L << 20;

    private final Path dataDir;
    private final String cluster;
    private final Supplier<ShardMachine> newMachine;
    private final Map<Integer, Learnt> byGroup = new HashMap<>();

    public LostGenerationFiles(Path dataDir, String cluster, Supplier<ShardMachine> newMachine) {
        this.dataDir = dataDir;
        this.cluster = cluster;
        this.newMachine = newMachine;
    }

    public Part read(int group, long fromTick, Generations kept) throws IOException {
        byGroup.keySet().removeIf(kept::hasForgotten);
        Optional<StoredLog> log = StoredLog.in(dataDir, cluster, group);
        if (log.isEmpty()) {
            return Part.NONE;
        }
        // It is kept only after a success, since a leader may have rewritten the log's end.
        Learnt learnt = byGroup.containsKey(group) ? byGroup.remove(group) : new Learnt(log.get());
        Part part = replay(log.get(), fromTick, learnt, false);
        if (learnt.looksBack) {
            Part exact = fromTick < learnt.firstTickTooFar ? replay(log.get(), fromTick, learnt, true) : Part.NONE;
            part = fromTick < learnt.firstTickTooFar
                    ? exact
                    : new Part(part.tick, part.readThrough, Proof.NONE, part.keptFrom, part.batches);
        }
        byGroup.put(group, learnt);
        return part;
    }

    private Part replay(StoredLog log, long fromTick, Learnt learnt, boolean withEarlierTicks) throws IOException {
        ShardMachine machine = newMachine.get();
        try {
            return replay(log, machine, fromTick, learnt, withEarlierTicks);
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
            StoredLog log, ShardMachine machine, long fromTick, Learnt learnt, boolean withEarlierTicks)
            throws IOException {
        NavigableMap<Long, Checkpoint> starts = withEarlierTicks ? new TreeMap<>() : learnt.shortcuts;
        Optional<Checkpoint> start = Stream.concat(
                        log.checkpoint().stream(),
                        Stream.ofNullable(starts.floorEntry(fromTick)).map(Map.Entry::getValue))
                .max(Comparator.comparingLong(Checkpoint::index));
        start.ifPresent(machine::restore);
        if (!withEarlierTicks) {
            machine.expireBefore(fromTick);
        }
        long[] bytes = {0};
        PositionTable table = machine.table();
        long startIndex = start.map(Checkpoint::index).orElse(0L);
        long[] sealedAt = {table.sealed() >= fromTick ? startIndex : Long.MAX_VALUE};
        LogPlace end = log.readAfter(startIndex, (index, entry) -> {
                    var _ = machine.apply(index, ByteBuffer.wrap(entry));
                    sealedAt[0] = table.sealed() >= fromTick ? Math.min(sealedAt[0], index) : sealedAt[0];
                    learnt.looksBack |= looksBack(entry);
                    bytes[0] += entry.length;
                    if (withEarlierTicks && bytes[0] > MOST_BYTES_REPLAYED) {
                        learnt.firstTickTooFar = fromTick;
                        return false;
                    }
                    return table.firstNotSilent(Math.max(fromTick, table.retainedFrom())) > table.sealed();
                })
                .end();
        long keptFrom = machine.exportedFrom();
        Proof proof = sealedAt[0] > log.committed() || keptFrom > fromTick
                ? Proof.NONE
                : machine.leaptOver(fromTick) ? Proof.LEAPT : Proof.WHOLE;
        Optional<Checkpoint> shortcut = machine.checkpoint();
        learnt.lateNames.applyTo(machine, end.index());
        // The last ticks were never sealed, but their positions may have been acknowledged.
        table.seal(END - 1);
        long tick = table.firstNotSilent(Math.max(fromTick, table.retainedFrom()));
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

    private static boolean looksBack(byte[] entry) {
        return Entry.read(new ByteReader(entry)).batches().stream()
                .anyMatch(batch -> batch.hasNames() || batch.hasStamps());
    }
}
