package io.tailwatch.log.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.Machine.Checkpoint;
import io.tailwatch.log.assembly.Town;
import io.tailwatch.log.batch.Entry;
import io.tailwatch.log.batch.NumberedPositions;
import io.tailwatch.log.batch.Outcomes;
import io.tailwatch.log.batch.PackedPositions;
import io.tailwatch.log.read.PathAnswer;
import io.tailwatch.log.read.PathQuestion;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.Schedule;
import io.tailwatch.paths.store.PositionTable;
import io.tailwatch.paths.store.Scratch;
import io.tailwatch.roads.Point;
import io.tailwatch.testkit.SimulatedTime;
import io.tailwatch.transport.ClusterConfig;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardMachineTest {
    private static final int WINDOW = 6;
    private static final long START = 1_800_000_000;
    private static final long HERE = Point.of(1, 0);

    private record Proposal(Entry plain, List<NumberedPositions> shortened) {}

    private final List<Entry> log = new ArrayList<>();

    @Test
    void aColumnGoesToTheScratchWhenItsSearchesHaveEndedOrElseAfterTheNextSeal() {
        var searched = new AtomicLong(START - 1);
        var copies = new AtomicInteger();
        Scratch counting = _ -> {
            copies.incrementAndGet();
            return null;
        };
        var machine = new ShardMachine(
                config(Schedule.WALL),
                Town.ROADS.plane(),
                counting,
                new ReplicaRoom(1L << 30, () -> 0, _ -> false).newShare(Groups.of(0, 0)),
                new SimulatedTime(1, Instant.EPOCH),
                () -> {},
                searched::get);
        LongConsumer sealAndGoOn = tick -> {
            var position = PackedPositions.pack(tick, new long[] {1}, new long[] {HERE}, 1);
            append(machine, new Entry(tick, true, tick, List.of(position)));
            append(machine, new Entry(tick, false, tick, List.of()));
        };

        sealAndGoOn.accept(START);
        assertThat(copies).hasValue(0);
        searched.set(START);
        append(machine, new Entry(START, false, START, List.of()));
        assertThat(copies).hasValue(1);
        sealAndGoOn.accept(START + 1);
        sealAndGoOn.accept(START + 2);
        assertThat(copies).hasValue(2);
    }

    @Test
    void aYoungGroupExportsNoTicksFromLongBeforeItsFounding() {
        ShardMachine machine = machine(config(Schedule.WALL));
        long early = START - 1000;
        var position = PackedPositions.pack(early, new long[] {1}, new long[] {HERE}, 1);
        append(machine, new Entry(-1, false, early, List.of(position)));
        append(machine, new Entry(START, false, START, List.of()));

        PathAnswer answer = PathQuestion.positions(0, 0).answerFrom(machine);

        assertThat(answer.expiry(START).keptFrom()).isBetween(early - 300, early);
        assertThat(PathQuestion.positionsIn(PathQuestion.positions(0, early)
                                .answerFrom(machine)
                                .body())
                        .vehicles())
                .containsExactly(1);
    }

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
            var proposed = new ArrayList<Proposal>();
            ShardMachine reference = machine(config);
            for (int step = 0; step < 2500; step++) {
                sealed += random.nextInt(4) != 0 ? 0 : random.nextInt(100) == 0 ? random.nextInt(600) : 1;
                // Either replica may have led, and other entries may be committed before its own.
                Entry plain = randomEntry(random, config, sealed);
                ShardMachine leader = random.nextBoolean() ? original : restored;
                proposed.add(new Proposal(
                        plain,
                        plain.batches().stream()
                                .map(batch -> NumberedPositions.of(List.of(batch), leader.table()))
                                .toList()));
                Proposal next = proposed.remove(random.nextInt(proposed.size()));
                if (step < 3) {
                    proposed.addAll(List.of(next, next));
                }
                byte[] reply = append(
                        original,
                        new Entry(
                                sealed,
                                random.nextBoolean(),
                                plain.published(),
                                next.shortened().stream()
                                        .map(NumberedPositions::batch)
                                        .toList()));
                checkAgainstPlain(reference, log.getLast(), next, reply);
                assertThat(apply(restored, log.size() - 1)).isEqualTo(reply);
                assertThat(restored.table().retainedFrom())
                        .isEqualTo(original.table().retainedFrom());
                if (step % 50 == 49) {
                    long tick = Math.max(0, sealed - random.nextInt(90));
                    assertThat(read(restored, config, tick))
                            .isEqualTo(read(original, config, tick))
                            .isEqualTo(read(reference, config, tick));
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
    void numbersMoreThanHalveTheLogOfAFleetWithSparseIds() {
        var random = new SplittableRandom(1);
        ShardMachine machine = machine(config(Schedule.WALL));
        long[] vehicles = random.longs(3000, 0, Long.MAX_VALUE).toArray();
        long plainBytes = 0;
        for (long tick = START; tick < START + 32; tick++) {
            append(machine, new Entry(tick - 1, false, tick - 1, List.of()));
            LongArrays.shuffle(vehicles, new Random(tick));
            long[] points = random.ints(3000, 0, 1_000_000)
                    .mapToLong(edge -> Point.of(edge, random.nextInt(4000)))
                    .toArray();
            var plain = PackedPositions.pack(tick, vehicles, points, vehicles.length);
            plainBytes += plain.bytes();
            append(machine, new Entry(tick - 1, false, tick - 1, List.of(shorten(machine, plain))));
            assertThat(saved(machine, vehicles[0])).endsWith(tick + ":" + points[0] + ",");
        }
        assertThat(log.stream().mapToLong(entry -> entry.write().length).sum()).isLessThan(plainBytes * 9 / 20);
    }

    @Test
    void aReplicaThatNumbersOtherwiseStopsInsteadOfStoringUnderAnotherVehicle() {
        List<ShardMachine> machines = List.of(machine(config(Schedule.MANUAL)), machine(config(Schedule.MANUAL)));
        for (int vehicle = 0; vehicle < 2; vehicle++) {
            var first = PackedPositions.pack(0, new long[] {vehicle}, new long[] {HERE}, 1);
            append(machines.get(vehicle), new Entry(-1, false, -1, List.of(shorten(machines.get(vehicle), first))));
        }
        var next = shorten(machines.getFirst(), PackedPositions.pack(1, new long[] {0}, new long[] {HERE}, 1));
        assertThatThrownBy(() -> append(machines.getLast(), new Entry(-1, false, -1, List.of(next))))
                .hasMessageContaining("differently");
    }

    /** The files hold what c7d8627 (format 1), 55da99f (format 2) and d8e8f43 (format 4) wrote, and the positions that they then had. */
    @ParameterizedTest
    @ValueSource(strings = {"1-wall", "1-manual", "2-wall", "2-manual", "4-wall", "4-manual"})
    void opensAnEarlierReleasesShardAndCarriesOn(String name) throws IOException {
        ClusterConfig config = config(name.endsWith("wall") ? Schedule.WALL : Schedule.MANUAL);
        List<String[]> lines = Files.readAllLines(Path.of("src/test/resources/log/shard-" + name + ".txt")).stream()
                .map(line -> line.split(" "))
                .toList();
        NavigableMap<Long, byte[]> entries = new TreeMap<>();
        lines.stream()
                .filter(line -> line[0].equals("entry"))
                .forEach(line ->
                        entries.put(Long.parseLong(line[1]), HexFormat.of().parseHex(line[2])));
        var checkpoint = new Checkpoint(
                Long.parseLong(lines.getFirst()[1]), HexFormat.of().parseHex(lines.getFirst()[2]));
        ShardMachine machine = replay(config, checkpoint, entries);
        List<String[]> fleet =
                lines.stream().filter(line -> line[0].equals("saved")).toList();
        assertThat(fleet)
                .hasSize(12)
                .allSatisfy(line ->
                        assertThat(saved(machine, Long.parseLong(line[1]))).isEqualTo(line[2]));

        long[] vehicles =
                fleet.stream().mapToLong(line -> Long.parseLong(line[1])).toArray();
        var random = new SplittableRandom(1);
        for (int step = 0; step < 150; step++) {
            long sealed = machine.table().sealed() + 1;
            var batch = shorten(machine, PackedPositions.pack(sealed + 1, vehicles, Town.points(random, 12), 12));
            entries.put(entries.lastKey() + 1, new Entry(sealed, false, sealed, List.of(batch)).write());
            machine.apply(entries.lastKey(), ByteBuffer.wrap(entries.lastEntry().getValue()));
            ShardMachine restarted = replay(config, machine.checkpoint().orElseThrow(), entries);
            for (long vehicle : vehicles) {
                assertThat(saved(restarted, vehicle))
                        .isEqualTo(saved(machine, vehicle))
                        .contains((sealed + 1) + ":");
            }
        }
    }

    private static PackedPositions shorten(ShardMachine leader, PackedPositions batch) {
        return NumberedPositions.of(List.of(batch), leader.table()).batch();
    }

    private static ShardMachine replay(
            ClusterConfig config, Checkpoint checkpoint, NavigableMap<Long, byte[]> entries) {
        ShardMachine machine = machine(config);
        machine.restore(checkpoint);
        entries.tailMap(checkpoint.index(), false)
                .forEach((index, entry) -> machine.apply(index, ByteBuffer.wrap(entry)));
        return machine;
    }

    private static String saved(ShardMachine machine, long vehicle) {
        var saved = new StringBuilder();
        machine.table().positions(vehicle, 0).forEach((tick, point) -> saved.append(tick + ":" + point + ","));
        return saved.toString();
    }

    @Test
    void keepsWhatAnArchiveNeedsAndLittleMore() {
        ClusterConfig config = config(Schedule.WALL);
        ShardMachine machine = machine(config);
        for (long tick = START; tick < START + 300; tick++) {
            save(machine, tick - 1, tick);
        }
        long sealed = machine.table().sealed();
        assertThat(read(machine, config, sealed - 208)).isPresent();
        assertThat(read(machine, config, sealed - 218)).isEmpty();
    }

    @Test
    void remembersOutcomesForAMinuteAfterAnOutage() {
        ShardMachine machine = machine(config(Schedule.WALL));
        save(machine, START - 1, START);
        append(machine, new Entry(START + 2 * WINDOW - 1, false, START + 2 * WINDOW - 1, List.of()));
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
        append(machine, new Entry(10_000, false, 4, List.of()));
        assertThat(machine.table().retainedFrom()).isZero();
        append(machine, new Entry(10_000, false, 10_000, List.of()));
        assertThat(machine.table().retainedFrom()).isGreaterThan(9_762);
    }

    @Test
    void aPositionFarAheadNeitherPinsTheLogNorGetsLost() {
        ClusterConfig config = config(Schedule.MANUAL);
        ShardMachine machine = machine(config);
        save(machine, -1, START);
        for (long tick = 0; tick < 408; tick++) {
            save(machine, tick - 1, tick);
        }
        Checkpoint checkpoint = machine.checkpoint().orElseThrow();
        assertThat(checkpoint.index()).isGreaterThan(index(170));
        assertThat(save(restore(config, checkpoint, machine), START, START)).isEqualTo(Outcome.ACCEPTED);
    }

    @Test
    void aReplicaWithoutRoomServesAndForgetsNothingAndLeavesTheRoomToTheOthers() {
        var room = new ReplicaRoom(4 << 20, () -> 0, _ -> false);
        ShardMachine small = machine(config(Schedule.MANUAL), room.newShare(Groups.of(0, 0)));
        ShardMachine large = machine(config(Schedule.MANUAL), room.newShare(Groups.of(1, 0)));
        long[] vehicles = LongStream.range(0, 10_000).toArray();
        LongFunction<Entry> open = tick ->
                new Entry(-1, false, -1, List.of(PackedPositions.pack(tick, vehicles, new long[10_000], 10_000)));
        append(small, open.apply(0));
        append(large, open.apply(0));

        assertThatThrownBy(() -> LongStream.range(1, 10).forEach(tick -> append(large, open.apply(tick))))
                .isInstanceOf(OutOfMemoryError.class);

        assertThat(large.isClosed()).isTrue();
        assertThat(large.checkpoint()).isEmpty();
        assertThatThrownBy(() -> save(large, -1, 0)).isSameAs(large.damage().orElseThrow());
        assertThat(room.problems()).singleElement().asString().contains("shard 1", "memory");
        append(small, open.apply(1));
        assertThat(small.isClosed()).isFalse();
    }

    @Test
    void theReplicaThatFillsTheRoomIsClosedAndNotTheSmallOneThatGrowsNext() {
        var room = new ReplicaRoom(4 << 20, () -> 0, _ -> false);
        ShardMachine small = machine(config(Schedule.MANUAL), room.newShare(Groups.of(0, 0)));
        ShardMachine large = machine(config(Schedule.MANUAL), room.newShare(Groups.of(1, 0)));
        for (long tick = 0; large.table().heapBytes() < ReplicaRoom.bytesIn(4 << 20) - 10_000; tick++) {
            save(large, -1, tick);
        }

        LongStream.range(0, 10).forEach(tick -> save(small, -1, tick));

        assertThat(small.isClosed()).isFalse();
        assertThat(large.damage()).get().isInstanceOf(OutOfMemoryError.class);
        assertThatThrownBy(() -> save(large, -1, 0)).isSameAs(large.damage().orElseThrow());
        assertThat(room.problems()).singleElement().asString().contains("shard 1");
    }

    @Test
    void aCheckpointThatDoesNotFitIsNotServedInPart() {
        ShardMachine original = machine(config(Schedule.MANUAL));
        for (long tick = START; tick < START + 100; tick++) {
            save(original, -1, tick);
        }
        ShardMachine restored = machine(
                config(Schedule.MANUAL), new ReplicaRoom(20_000, () -> 0, _ -> false).newShare(Groups.of(0, 0)));

        restored.restore(original.checkpoint().orElseThrow());

        assertThat(restored.isClosed()).isTrue();
        assertThat(restored.damage().orElseThrow()).isInstanceOf(OutOfMemoryError.class);
    }

    /** A log without numbers gives the same outcomes, except that a numbered batch says nothing once it is late. */
    private void checkAgainstPlain(ShardMachine reference, Entry logged, Proposal proposal, byte[] reply) {
        Entry plain = proposal.plain();
        var entry = new Entry(logged.sealThrough(), logged.sealsLast(), logged.published(), plain.batches());
        List<Outcomes> expected =
                Outcomes.readAll(reference.apply(index(log.size() - 1), ByteBuffer.wrap(entry.write())));
        List<Outcomes> actual = Outcomes.readAll(reply);
        for (int batch = 0; batch < expected.size(); batch++) {
            boolean overtaken = plain.batches().get(batch).tick() <= logged.sealThrough()
                    && actual.get(batch).outcome(0) == Outcome.UNAVAILABLE.code();
            for (int i = 0; i < 4 && !overtaken; i++) {
                assertThat(proposal.shortened()
                                .get(batch)
                                .unsorted(actual.get(batch))
                                .outcome(i))
                        .isEqualTo(expected.get(batch).outcome(i));
            }
        }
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
        // The fleet drifts, so that slots are freed and used again.
        long fleet = Math.max(0, sealed) / 8;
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
                    Math.max(0, sealed + ahead),
                    random.longs(4, fleet, fleet + 25).toArray(),
                    points,
                    4));
        }
        return new Entry(sealed, false, manual ? Math.max(-1, sealed - random.nextInt(20)) : sealed, batches);
    }

    private static Optional<String> read(ShardMachine machine, ClusterConfig config, long tick) {
        try {
            return tick > machine.table().sealed()
                    ? Optional.empty()
                    : Optional.of(Arrays.toString(machine.paths().answer(Town.allPaths(config, 0, tick))));
        } catch (PositionTable.ExpiredException _) {
            return Optional.empty();
        }
    }

    private Outcome save(ShardMachine machine, long sealed, long tick) {
        var batch = PackedPositions.pack(tick, new long[] {1}, new long[] {HERE}, 1);
        byte[] reply = append(machine, new Entry(sealed, false, sealed, List.of(batch)));
        byte code = Outcomes.readAll(reply).getFirst().outcome(0);
        return code == PositionTable.REPEATED ? Outcome.ACCEPTED : Outcome.ofCode(code);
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
        return machine(config, new ReplicaRoom(1L << 30, () -> 0, _ -> false).newShare(Groups.of(0, 0)));
    }

    private static ShardMachine machine(ClusterConfig config, ReplicaRoom.Share room) {
        return new ShardMachine(
                config,
                Town.ROADS.plane(),
                Scratch.NONE,
                room,
                new SimulatedTime(1, Instant.EPOCH),
                () -> {},
                () -> -1);
    }

    private static ClusterConfig config(Schedule schedule) {
        return new ClusterConfig(ClusterConfig.FORMAT, "test", List.of(), 1, WINDOW, schedule, "cost");
    }
}
