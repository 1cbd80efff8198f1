package io.tailwatch.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.Machine.Checkpoint;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.Schedule;
import io.tailwatch.net.ClusterConfig;
import io.tailwatch.paths.PositionTable;
import io.tailwatch.paths.Scratch;
import io.tailwatch.roads.Point;
import io.tailwatch.runtime.Priority;
import io.tailwatch.runtime.SimulatedTime;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ShardMachineTest {
    private static final int WINDOW = 6;
    private static final long START = 1_800_000_000;
    private static final long HERE = Point.of(1, 0);

    private final List<Entry> log = new ArrayList<>();

    @Test
    void aReplicaRestoredFromAnyCheckpointEqualsTheOthers() {
        for (int seed = 0; seed < 6; seed++) {
            log.clear();
            var random = new SplittableRandom(seed);
            ClusterConfig config = config(seed % 2 == 0 ? Schedule.WALL : Schedule.MANUAL);
            ShardMachine original = machine(config);
            ShardMachine restored = machine(config);
            long sealed = seed < 4 ? START : -1;
            int restores = 0;
            for (int step = 0; step < 2500; step++) {
                sealed += random.nextInt(4) != 0 ? 0 : random.nextInt(100) == 0 ? random.nextInt(600) : 1;
                Entry entry = randomEntry(random, config, sealed);
                byte[] reply = append(original, entry);
                assertThat(apply(restored, log.size() - 1)).isEqualTo(reply);
                assertThat(restored.table().retainedFrom())
                        .isEqualTo(original.table().retainedFrom());
                if (step % 50 == 49) {
                    long tick = Math.max(0, sealed - random.nextInt(90));
                    assertThat(read(restored, config, tick)).isEqualTo(read(original, config, tick));
                    Optional<Checkpoint> checkpoint = restored.checkpoint();
                    if (checkpoint.isPresent()) {
                        restored = restore(config, checkpoint.get(), original);
                        restores++;
                    }
                }
            }
            assertThat(restores).isGreaterThan(20);
            assertThat(original.checkpoint().orElseThrow().index()).isGreaterThan(index(1000));
        }
    }

    @Test
    void keepsWhatASlowResumeNeedsAndLittleMore() {
        ClusterConfig config = config(Schedule.WALL);
        ShardMachine machine = machine(config);
        for (long tick = START; tick < START + 300; tick++) {
            save(machine, tick - 1, tick);
        }
        long sealed = machine.table().sealed();
        assertThat(read(machine, config, sealed - 100)).isPresent();
        assertThat(read(machine, config, sealed - 110)).isEmpty();
    }

    @Test
    void remembersOutcomesForAMinuteAfterAnOutage() {
        ShardMachine machine = machine(config(Schedule.WALL));
        save(machine, START - 1, START);
        append(machine, new Entry(START + 2 * WINDOW - 1, START + 2 * WINDOW - 1, List.of()));
        long back = START + 86_400;
        for (int second = 0; second <= 60; second++) {
            assertThat(save(machine, back + second, START)).isEqualTo(Outcome.ACCEPTED);
        }
        for (int second = 61; second < 70; second++) {
            save(machine, back + second, START);
        }
        assertThat(save(machine, back + 70, START)).isEqualTo(Outcome.EXPIRED);
    }

    @Test
    void keepsUnpublishedTicksOnTheManualClock() {
        ShardMachine machine = machine(config(Schedule.MANUAL));
        save(machine, -1, 5);
        append(machine, new Entry(10_000, 4, List.of()));
        assertThat(machine.table().retainedFrom()).isZero();
        append(machine, new Entry(10_000, 10_000, List.of()));
        assertThat(machine.table().retainedFrom()).isGreaterThan(9_870);
    }

    @Test
    void aPositionFarAheadNeitherPinsTheLogNorGetsLost() {
        ClusterConfig config = config(Schedule.MANUAL);
        ShardMachine machine = machine(config);
        save(machine, -1, START);
        for (long tick = 0; tick < 300; tick++) {
            save(machine, tick - 1, tick);
        }
        Checkpoint checkpoint = machine.checkpoint().orElseThrow();
        assertThat(checkpoint.index()).isGreaterThan(index(170));
        assertThat(save(restore(config, checkpoint, machine), START, START)).isEqualTo(Outcome.ACCEPTED);
    }

    /** While it catches up, a restored replica must refuse a tick or give the true answer. */
    private ShardMachine restore(ClusterConfig config, Checkpoint checkpoint, ShardMachine original) {
        ShardMachine machine = machine(config);
        machine.restore(checkpoint);
        for (int at = 0; at < log.size(); at++) {
            if (index(at) > checkpoint.index()) {
                apply(machine, at);
                long tick = machine.table().sealed();
                if (at % 64 == 0 && tick >= 0) {
                    assertThat(read(machine, config, tick)).isEqualTo(read(original, config, tick));
                }
            }
        }
        return machine;
    }

    private static Entry randomEntry(SplittableRandom random, ClusterConfig config, long sealed) {
        boolean manual = config.schedule().manual();
        var batches = new ArrayList<PackedPositions>();
        for (int left = random.nextInt(3); left > 0; left--) {
            long ahead = switch (random.nextInt(20)) {
                case 0, 1, 2 -> -random.nextInt(150);
                case 3 -> manual && random.nextInt(10) == 0 ? 1100 + random.nextInt(50) : 3;
                default -> 1 + random.nextInt(2);
            };
            long[] points =
                    random.ints(4, 0, 2).mapToLong(edge -> Point.of(edge, 0)).toArray();
            batches.add(PackedPositions.pack(
                    Math.max(0, sealed + ahead), random.longs(4, 0, 25).toArray(), points, 4));
        }
        return new Entry(sealed, manual ? Math.max(-1, sealed - random.nextInt(20)) : sealed, batches);
    }

    private static Optional<String> read(ShardMachine machine, ClusterConfig config, long tick) {
        try {
            return tick > machine.table().sealed()
                    ? Optional.empty()
                    : Optional.of(Arrays.toString(machine.paths(Priority.LIVE).answer(Town.allPaths(config, 0, tick))));
        } catch (PositionTable.ExpiredException _) {
            return Optional.empty();
        }
    }

    private Outcome save(ShardMachine machine, long sealed, long tick) {
        var batch = PackedPositions.pack(tick, new long[] {1}, new long[] {HERE}, 1);
        byte[] reply = append(machine, new Entry(sealed, sealed, List.of(batch)));
        return Outcome.ofCode(Verdict.readAll(reply).getFirst().outcome(0));
    }

    private byte[] append(ShardMachine machine, Entry entry) {
        log.add(entry);
        return apply(machine, log.size() - 1);
    }

    private byte[] apply(ShardMachine machine, int at) {
        return machine.apply(index(at), ByteBuffer.wrap(log.get(at).write()));
    }

    /** Raft's own entries leave gaps. */
    private static long index(int at) {
        return 1L + at + at / 10;
    }

    private static ShardMachine machine(ClusterConfig config) {
        return new ShardMachine(
                config, Town.ROADS.plane(), Scratch.NONE, new SimulatedTime(1, Instant.EPOCH), () -> {});
    }

    private static ClusterConfig config(Schedule schedule) {
        return new ClusterConfig(ClusterConfig.FORMAT, "test", List.of(), 1, WINDOW, schedule, "cost");
    }
}
