package io.tailwatch.log.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.Machine.Checkpoint;
import io.tailwatch.log.PositionLog;
import io.tailwatch.log.Slice;
import io.tailwatch.log.assembly.Town;
import io.tailwatch.log.batch.Entry;
import io.tailwatch.log.batch.NumberedPositions;
import io.tailwatch.log.batch.Outcomes;
import io.tailwatch.log.batch.PackedPositions;
import io.tailwatch.log.batch.Save;
import io.tailwatch.log.read.PathAnswer;
import io.tailwatch.log.read.PathQuestion;
import io.tailwatch.model.Names;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.VehicleNames;
import io.tailwatch.paths.store.PositionTable;
import io.tailwatch.paths.store.Scratch;
import io.tailwatch.paths.store.TickSpans;
import io.tailwatch.roads.Point;
import io.tailwatch.testkit.Clashes;
import io.tailwatch.testkit.SimulatedTime;
import io.tailwatch.transport.ClusterConfig;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaNamesTest {
    private static final int WINDOW = 6;
    private static final long START = 1_800_000_000;
    private static final long HERE = Point.of(1, 0);

    /** The log checks no hash, so a test can give each number many names, as a very short hash would. */
    private static final long[] NUMBERS = LongStream.concat(
                    LongStream.of(Clashes.ONE.number(), Clashes.OTHER.number()), LongStream.range(0, 22))
            .toArray();

    private record Proposal(List<PackedPositions> sent, List<NumberedPositions> logged) {}

    private record Held(String name, long lastTick) {}

    /** The rules, with no log and no numbering. */
    private static final class Oracle {
        final Map<Long, TreeMap<Long, Long>> points = new HashMap<>();
        final Map<Long, Held> names = new HashMap<>();
        long keptFrom;
        int handedOn;
        int refused;

        @Nullable
        Held holder(long vehicle) {
            Held held = names.get(vehicle);
            return held == null || held.lastTick < keptFrom ? null : held;
        }

        byte store(long tick, long sealed, long vehicle, @Nullable String name, long point) {
            Held held = holder(vehicle);
            if (tick < keptFrom) {
                return Outcome.EXPIRED.code();
            }
            if (name != null && held != null && !held.name.equals(name)) {
                refused++;
                return PositionLog.NAME_TAKEN;
            }
            TreeMap<Long, Long> own = points.computeIfAbsent(vehicle, _ -> new TreeMap<>());
            Long stored = tick > sealed ? own.putIfAbsent(tick, point) : own.get(tick);
            if (stored != null && stored != point) {
                return Outcome.CONFLICT.code();
            }
            if (name != null && (tick > sealed || stored != null)) {
                Held before = names.put(vehicle, new Held(name, Math.max(tick, held == null ? 0 : held.lastTick)));
                handedOn += before != null && !before.name.equals(name) ? 1 : 0;
            }
            return stored != null ? PositionTable.REPEATED : (tick > sealed ? Outcome.ACCEPTED : Outcome.LATE).code();
        }
    }

    private final List<byte[]> log = new ArrayList<>();
    private ClusterConfig config = config(Schedule.WALL);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
    void aReplicaRestoredAfterEveryEntryHasTheSamePositionsAndNames(int seed) {
        var random = new SplittableRandom(seed);
        config = config(seed % 2 == 0 ? Schedule.WALL : Schedule.MANUAL);
        var oracle = new Oracle();
        ShardMachine original = machine();
        ShardMachine restored = machine();
        var proposed = new ArrayList<Proposal>();
        var reader = new Reader();
        long sealed = seed < 6 ? START : -1;
        for (int step = 0; step < 2000; step++) {
            sealed += random.nextInt(2) != 0 ? 0 : random.nextInt(80) == 0 ? random.nextInt(600) : 1;
            // Either replica may have led, and other entries may be committed before its own.
            do {
                proposed.add(propose(random, step, sealed, random.nextBoolean() ? original : restored));
            } while (proposed.size() < 3);
            Proposal next = proposed.remove(random.nextInt(proposed.size()));
            var entry = new Entry(
                    sealed,
                    random.nextBoolean(),
                    Math.max(-1, sealed - random.nextInt(4)),
                    next.logged.stream().map(NumberedPositions::batch).toList());
            long openAfter = entry.sealsLast() ? original.table().sealed() : sealed;
            byte[] reply = append(original, entry);
            oracle.keptFrom = original.table().retainedFrom();

            check(oracle, next, openAfter, Outcomes.readAll(reply));
            assertThat(apply(restored, log.size())).isEqualTo(reply);
            restored = restore(random.nextInt(8) == 0 ? original : restored, random);
            for (ShardMachine replica : List.of(original, restored)) {
                check(oracle, replica.table());
            }
            reader.readOn(oracle, random.nextBoolean() ? original : restored);
        }
        assertThat(oracle.handedOn).isGreaterThan(10);
        assertThat(oracle.refused).isGreaterThan(300);
        assertThat(reader.spared).isGreaterThan(100);
    }

    private Proposal propose(SplittableRandom random, int step, long sealed, ShardMachine leader) {
        var sent = new ArrayList<PackedPositions>();
        for (int left = random.nextInt(3); left > 0; left--) {
            long ahead = switch (random.nextInt(20)) {
                case 0, 1 -> -random.nextInt(150);
                case 2 -> config.schedule().manual() && random.nextInt(8) == 0 ? 1030 + random.nextInt(20) : 20;
                default -> 1 + random.nextInt(2);
            };
            long[] vehicles =
                    random.ints(4, 0, NUMBERS.length).mapToLong(i -> NUMBERS[i]).toArray();
            VehicleNames names = VehicleNames.of(LongStream.of(vehicles)
                    .mapToObj(vehicle -> nameOf(vehicle, step, random))
                    .toArray(String[]::new));
            long[] points =
                    random.ints(4, 0, 2).mapToLong(edge -> Point.of(edge, 0)).toArray();
            sent.add(PackedPositions.pack(Math.max(0, sealed + ahead), vehicles, points, 4, names));
        }
        return new Proposal(
                sent,
                sent.stream()
                        .map(batch -> NumberedPositions.of(List.of(batch), leader.table()))
                        .toList());
    }

    /** Each number's name changes now and then, and the new one is refused until the old one has expired. */
    private static @Nullable String nameOf(long vehicle, int step, SplittableRandom random) {
        long turn = (step + vehicle % 24 * 20) / 400 + (random.nextInt(60) == 0 ? 1 : 0);
        if (random.nextInt(vehicle % 3 == 0 ? 2 : 12) == 0) {
            return null;
        }
        for (Clashes.Pair pair : List.of(Clashes.ONE, Clashes.OTHER)) {
            if (vehicle == pair.number()) {
                return turn % 2 == 0 ? pair.first() : pair.second();
            }
        }
        return vehicle + "é".repeat((int) (1 + turn % 3 * 100));
    }

    /** A numbered batch says nothing once a seal has overtaken it. */
    private static void check(Oracle oracle, Proposal proposal, long sealed, List<Outcomes> logged) {
        for (int batch = 0; batch < logged.size(); batch++) {
            Save sent = Save.unpack(proposal.sent.get(batch));
            Outcomes actual = proposal.logged.get(batch).unsorted(logged.get(batch));
            boolean overtaken = sent.tick() <= sealed && actual.outcome(0) == Outcome.UNAVAILABLE.code();
            for (int i = 0; i < sent.count() && !overtaken; i++) {
                assertThat(actual.outcome(i))
                        .isEqualTo(oracle.store(
                                sent.tick(),
                                sealed,
                                sent.vehicles()[i],
                                sent.names().name(i),
                                sent.points()[i]));
            }
        }
    }

    private static void check(Oracle oracle, PositionTable table) {
        long tick = table.sealed();
        PositionTable.Holders holders = tick < 0 ? null : table.holders(tick, NUMBERS);
        for (int i = 0; i < NUMBERS.length; i++) {
            assertThat(table.positions(NUMBERS[i], 0))
                    .isEqualTo(oracle.points
                            .getOrDefault(NUMBERS[i], new TreeMap<>())
                            .tailMap(oracle.keptFrom));
            Held held = oracle.holder(NUMBERS[i]);
            if (holders != null) {
                assertThat(holders.names().name(i)).isEqualTo(held == null ? null : held.name);
                assertThat(holders.throughTicks()[i])
                        .isEqualTo(held == null ? tick : Math.max(tick, held.lastTick + 2 * WINDOW));
            }
        }
        assertThat(table.hasNames()).isEqualTo(LongStream.of(NUMBERS).anyMatch(id -> oracle.holder(id) != null));
    }

    /** Exports tick after tick, as one connection does, from whichever replica it is given. */
    private static final class Reader {
        final Map<Long, String> known = new HashMap<>();
        long next = -1;
        long since;
        int spared;

        void readOn(Oracle oracle, ShardMachine replica) {
            long sealed = replica.table().sealed();
            if (next < Math.max(0, sealed - 3)) {
                next = since = Math.max(0, sealed);
                known.clear();
            }
            for (; next <= sealed; next++) {
                if (next == TickSpans.startOf(next)) {
                    since = next;
                    known.clear();
                }
                PositionLog.TickPositions read = PathQuestion.positionsIn(
                        PathQuestion.positions(0, next, PathQuestion.Kind.POSITIONS, since, Slice.ALL)
                                .answerFrom(replica)
                                .body());
                for (int i = 0; i < read.vehicles().length; i++) {
                    long vehicle = read.vehicles()[i];
                    if (read.names().has(i)) {
                        known.put(vehicle, read.names().name(i));
                    }
                    Held held = oracle.holder(vehicle);
                    if (held != null) {
                        assertThat(known).containsEntry(vehicle, held.name);
                        spared += read.names().has(i) ? 0 : 1;
                    }
                }
            }
        }
    }

    /** Now and then it stops half way, and starts again from its own checkpoint. */
    private ShardMachine restore(ShardMachine source, SplittableRandom random) {
        Optional<Checkpoint> checkpoint = source.checkpoint();
        ShardMachine machine = machine();
        checkpoint.ifPresent(machine::restore);
        int stopAfter = random.nextInt(10) == 0 ? log.size() - random.nextInt(100) : -1;
        for (int index = checkpoint.map(own -> (int) own.index()).orElse(0) + 1; index <= log.size(); index++) {
            apply(machine, index);
            if (index == stopAfter) {
                return restore(machine, random);
            }
        }
        return machine;
    }

    @Test
    void aReplayStillRefusesANameWhoseRivalHasExpiredSince() {
        config = config(Schedule.MANUAL);
        ShardMachine machine = machine();
        assertThat(save(machine, -1, 0, Clashes.ONE.first())).isEqualTo(Outcome.ACCEPTED.code());
        assertThat(save(machine, 99, 100, Clashes.ONE.second())).isEqualTo(PositionLog.NAME_TAKEN);
        append(machine, new Entry(300, false, 300, List.of()));
        assertThat(machine.table().retainedFrom()).isBetween(16L, 100L);

        ShardMachine restored = restore(machine, new SplittableRandom(1));

        assertThat(restored.table().positions(Clashes.ONE.number(), 0)).isEmpty();
        assertThat(save(restored, 300, 301, Clashes.ONE.second())).isEqualTo(Outcome.ACCEPTED.code());
    }

    @ParameterizedTest
    @ValueSource(ints = {4, Entry.FORMAT})
    void aRepeatNamesAClosedTicksPositionUnlessItsEntryIsOfAnOlderFormat(int format) {
        ShardMachine machine = machine();
        long[] van = {Names.number("van")};
        append(
                machine,
                new Entry(START - 1, false, -1, List.of(PackedPositions.pack(START, van, new long[] {HERE}, 1))));
        var named = PackedPositions.pack(START, van, new long[] {HERE}, 1, VehicleNames.of("van"));
        byte[] entry = new Entry(START, false, -1, List.of(named)).write();
        entry[0] = (byte) format;

        log.add(entry);
        apply(machine, log.size());

        assertThat(machine.table().holders(START, van).names().name(0)).isEqualTo(format == 4 ? null : "van");
    }

    @Test
    void aReplicaGivesNoNamesUntilItHasReplayedItsLogNorForATickWhoseWindowHasExpired() {
        config = config(Schedule.MANUAL);
        ShardMachine machine = machine();
        LongStream.range(0, 400).forEach(tick -> save(machine, tick - 1, tick, "van"));
        long first = machine.table().retainedFrom() + WINDOW - 1;
        long[] van = {Names.number("van")};
        PathQuestion question = PathQuestion.names(0, first, van);

        PositionLog.HeldNames held =
                question.namesIn(question.answerFrom(machine).body(), 0);

        assertThat(held.names().name(0)).isEqualTo("van");
        assertThat(held.fromTick()).isEqualTo(first);
        assertThat(kindOf(PathQuestion.names(0, first - 1, van).answerFrom(machine)))
                .isEqualTo("EXPIRED");
        Checkpoint checkpoint = machine.checkpoint().orElseThrow();
        ShardMachine restored = machine();
        restored.restore(checkpoint);
        IntStream.range((int) checkpoint.index() + 1, log.size()).forEach(index -> apply(restored, index));
        assertThat(kindOf(question.answerFrom(restored))).isEqualTo("ELSEWHERE");
        apply(restored, log.size());
        assertThat(kindOf(question.answerFrom(restored))).isEqualTo("BODY");
    }

    private static String kindOf(PathAnswer answer) {
        return Objects.toString(answer.kind());
    }

    @Test
    void aFleetsNamesAreLoggedOnceASpanAndTheirMemoryIsCountedAndGivenBack() {
        ShardMachine machine = machine();
        ShardMachine numeric = machine();
        long extraBytes = 0;
        long mostHeap = 0;
        for (long tick = START; tick < START + 960; tick++) {
            // A hundredth of the fleet is new in each tick.
            String[] names = LongStream.range(10 * tick, 10 * tick + 1000)
                    .mapToObj(i -> new UUID(i, i).toString())
                    .toArray(String[]::new);
            long[] vehicles = Arrays.stream(names).mapToLong(Names::number).toArray();
            extraBytes += saveAll(machine, tick, vehicles, VehicleNames.of(names))
                    - saveAll(numeric, tick, vehicles, VehicleNames.NONE);
            mostHeap = Math.max(
                    mostHeap, machine.table().heapBytes() - numeric.table().heapBytes());
        }
        assertThat(extraBytes / (960 * 1000.0)).isBetween(37.0 / 16, 3.0);
        assertThat(mostHeap / machine.table().vehicleCount()).isBetween(68L, 100L);

        LongStream.range(START + 960, START + 1300)
                .forEach(tick -> saveAll(machine, tick, new long[] {1}, VehicleNames.NONE));
        assertThat(machine.table().nameBytes()).isZero();
        assertThat(machine.table().hasNames()).isFalse();
    }

    private int saveAll(ShardMachine machine, long tick, long[] vehicles, VehicleNames names) {
        append(machine, new Entry(tick - 1, false, tick - 1, List.of()));
        var batch = PackedPositions.pack(tick, vehicles, new long[vehicles.length], vehicles.length, names);
        PackedPositions logged =
                NumberedPositions.of(List.of(batch), machine.table()).batch();
        append(machine, new Entry(tick - 1, false, tick - 1, List.of(logged)));
        return logged.bytes();
    }

    private byte save(ShardMachine machine, long sealed, long tick, String name) {
        var batch = PackedPositions.pack(
                tick, new long[] {Names.number(name)}, new long[] {HERE}, 1, VehicleNames.of(name));
        return Outcomes.readAll(append(machine, new Entry(sealed, false, sealed, List.of(batch))))
                .getFirst()
                .outcome(0);
    }

    private byte[] append(ShardMachine machine, Entry entry) {
        log.add(entry.write());
        return apply(machine, log.size());
    }

    private byte[] apply(ShardMachine machine, int index) {
        return machine.apply(index, ByteBuffer.wrap(log.get(index - 1)));
    }

    private ShardMachine machine() {
        return new ShardMachine(
                config,
                Town.ROADS.plane(),
                Scratch.NONE,
                new ReplicaRoom(1L << 30, () -> 0, _ -> false).newShare(Groups.of(0, 0)),
                new SimulatedTime(1, Instant.EPOCH),
                () -> {},
                () -> -1);
    }

    private static ClusterConfig config(Schedule schedule) {
        return new ClusterConfig(ClusterConfig.FORMAT, "test", List.of(), 1, WINDOW, schedule, "cost");
    }
}
