package io.tailwatch.log.replica;

import static io.tailwatch.paths.store.PositionTable.NEWER_THAN_LATER;
import static io.tailwatch.paths.store.PositionTable.OLDER_THAN_EARLIER;
import static io.tailwatch.paths.store.PositionTable.REPEATED;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.Machine.Checkpoint;
import io.tailwatch.log.PositionLog;
import io.tailwatch.log.assembly.Town;
import io.tailwatch.log.batch.Entry;
import io.tailwatch.log.batch.NumberedPositions;
import io.tailwatch.log.batch.Outcomes;
import io.tailwatch.log.batch.PackedPositions;
import io.tailwatch.log.batch.Save;
import io.tailwatch.log.read.PathQuestion;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.VehicleNames;
import io.tailwatch.paths.store.HeapBytes;
import io.tailwatch.paths.store.PositionTable;
import io.tailwatch.paths.store.Scratch;
import io.tailwatch.paths.store.Stamp;
import io.tailwatch.roads.Point;
import io.tailwatch.testkit.SimulatedTime;
import io.tailwatch.transport.ClusterConfig;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaTimesTest {
    private static final long START = 1_800_000_000;
    private static final int VEHICLES = 12;
    private static final byte ACCEPTED = Outcome.ACCEPTED.code();

    /** The time is 0 if it has none. */
    private record Fix(long millis, long point) {}

    private record Offer(long vehicle, long tick, Fix fix) {}

    /** Counts the copies that it holds. */
    private static final class CountingScratch implements Scratch {
        int held;

        @Override
        public Copy copy(byte[] bytes) {
            held++;
            var own = new HeapBytes(bytes.clone());
            return new Copy() {
                @Override
                public int length() {
                    return own.length();
                }

                @Override
                public long longAt(int at) {
                    return own.longAt(at);
                }

                @Override
                public void read(int from, byte[] into, int at, int length) {
                    own.read(from, into, at, length);
                }

                @Override
                public void release() {
                    held--;
                }
            };
        }
    }

    private final List<byte[]> log = new ArrayList<>();
    private final Map<Long, TreeMap<Long, Fix>> saved = new HashMap<>();
    private final Map<Offer, Byte> firstOutcomes = new HashMap<>();
    private final Map<Byte, Integer> counts = new HashMap<>();
    private Schedule schedule = Schedule.WALL;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void noVehicleGoesBackAndEveryOutcomeIsFinalThoughAReplicaIsRestoredAfterEachEntry(int seed) {
        var random = new SplittableRandom(seed);
        schedule = seed % 2 == 0 ? Schedule.WALL : Schedule.MANUAL;
        ShardMachine original = machine(new CountingScratch());
        ShardMachine restored = machine(Scratch.NONE);
        var sent = new ArrayList<PackedPositions>();
        long sealed = START;
        for (int step = 0; step < 1500; step++) {
            sealed += random.nextInt(2) != 0 ? 0 : random.nextInt(60) == 0 ? random.nextInt(300) : 1;
            PackedPositions batch = sent.isEmpty() || random.nextInt(3) > 0
                    ? newBatch(random, sealed)
                    : sent.get(sent.size() - 1 - random.nextInt(Math.min(sent.size(), random.nextBoolean() ? 5 : 300)));
            sent.add(batch);
            apply(append(new Entry(sealed, false, sealed, List.of())), original, restored);
            NumberedPositions logged =
                    NumberedPositions.of(List.of(batch), (random.nextBoolean() ? original : restored).table());
            byte[] reply = apply(append(new Entry(sealed, false, sealed, List.of(logged.batch()))), original, restored);

            long keptFrom = original.table().retainedFrom();
            check(Save.unpack(batch), logged.unsorted(Outcomes.readAll(reply).getFirst()), sealed, keptFrom);
            restored = restore(random.nextInt(8) == 0 ? original : restored, random);
            for (ShardMachine replica : List.of(original, restored)) {
                checkTable(replica, Save.unpack(sent.get(random.nextInt(sent.size()))));
            }
        }
        assertThat(List.of(ACCEPTED, REPEATED, Outcome.CONFLICT.code(), OLDER_THAN_EARLIER, NEWER_THAN_LATER))
                .allMatch(code -> counts.getOrDefault(code, 0) > 50);
    }

    /** The last vehicles are seldom heard, so that what their fixes are refused for is about to expire. */
    private PackedPositions newBatch(SplittableRandom random, long sealed) {
        long tick = sealed
                + (schedule.manual() && random.nextInt(40) == 0 ? 1030 + random.nextInt(3) : 1 + random.nextInt(4));
        int count = 1 + random.nextInt(5);
        long[] vehicles = new long[count];
        long[] points = new long[count];
        long[] stamps = new long[count];
        String[] names = new String[count];
        for (int i = 0; i < count; i++) {
            vehicles[i] = random.nextInt(30) == 0 ? random.nextInt(VEHICLES) : random.nextInt(4);
            points[i] = Point.of(random.nextInt(2), 0);
            names[i] = vehicles[i] % 2 == 0 && random.nextBoolean() ? "van-" + vehicles[i] : null;
            long age = 500L * random.nextInt(vehicles[i] < 4 ? 12 : 800);
            stamps[i] = random.nextInt(20) == 0 ? Stamp.NONE : Stamp.of(tick * 1000 - age, Stamp.Kind.FOR_ANY_TICK);
        }
        return PackedPositions.pack(tick, vehicles, points, count, VehicleNames.of(names))
                .withStamps(stamps);
    }

    private NavigableMap<Long, Fix> savedOf(long vehicle, long keptFrom) {
        return saved.computeIfAbsent(vehicle, _ -> new TreeMap<>()).tailMap(keptFrom, true);
    }

    private void check(Save batch, Outcomes outcomes, long sealed, long keptFrom) {
        long tick = batch.tick();
        for (int i = 0; i < batch.count() && tick >= keptFrom; i++) {
            var fix = new Fix(Stamp.millis(batch.stamps()[i]), batch.points()[i]);
            NavigableMap<Long, Fix> own = savedOf(batch.vehicles()[i], keptFrom);
            byte outcome = outcomes.outcome(i);
            counts.merge(outcome, 1, Integer::sum);
            Byte first = firstOutcomes.putIfAbsent(new Offer(batch.vehicles()[i], tick, fix), outcome);
            if (first != null) {
                assertThat(outcome).isEqualTo(first == ACCEPTED ? REPEATED : first);
            }
            boolean older =
                    fix.millis > 0 && own.headMap(tick).values().stream().anyMatch(other -> other.millis > fix.millis);
            boolean newer = own.tailMap(tick, false).values().stream()
                    .anyMatch(other -> other.millis > 0 && other.millis < fix.millis);
            Fix stored = own.get(tick);
            if (outcome == OLDER_THAN_EARLIER || outcome == NEWER_THAN_LATER) {
                assertThat(first != null || older || newer).isTrue();
            } else if (stored != null) {
                boolean sameTime = stored.millis == fix.millis || stored.millis == 0 || fix.millis == 0;
                assertThat(outcome)
                        .isEqualTo(stored.point == fix.point && sameTime ? REPEATED : Outcome.CONFLICT.code());
            } else if (tick <= sealed) {
                assertThat(outcome).isEqualTo(Outcome.LATE.code());
            } else {
                assertThat(List.of(outcome, older, newer)).containsExactly(ACCEPTED, false, false);
                own.put(tick, fix);
            }
        }
    }

    /** Its positions, the times that it exports, and which of an earlier batch's fixes it knows without their tick. */
    private void checkTable(ShardMachine replica, Save earlier) {
        PositionTable table = replica.table();
        for (long vehicle = 0; vehicle < VEHICLES; vehicle++) {
            var points = new TreeMap<Long, Long>();
            savedOf(vehicle, table.retainedFrom()).forEach((tick, fix) -> points.put(tick, fix.point));
            assertThat(table.positions(vehicle, 0)).isEqualTo(points);
        }
        PositionLog.TickPositions exported = PathQuestion.positionsIn(
                PathQuestion.positions(0, table.sealed()).answerFrom(replica).body());
        for (int i = 0; i < exported.vehicles().length; i++) {
            assertThat(savedOf(exported.vehicles()[i], 0))
                    .containsEntry(
                            table.sealed(),
                            new Fix(
                                    exported.stamps().length == 0 ? 0 : Stamp.millis(exported.stamps()[i]),
                                    exported.points()[i]));
        }
        byte[] found = Outcomes.all(Outcome.LATE.code()).forEachOf(earlier.count());
        table.findRepeats(earlier.vehicles(), earlier.points(), earlier.stamps(), found);
        for (int i = 0; i < found.length; i++) {
            var fix = new Fix(Stamp.millis(earlier.stamps()[i]), earlier.points()[i]);
            assertThat(found[i] == REPEATED)
                    .isEqualTo(fix.millis > 0
                            && savedOf(earlier.vehicles()[i], table.retainedFrom())
                                    .containsValue(fix));
        }
    }

    @Test
    void aReplayStillRefusesAFixWhoseCauseHasExpiredSince() {
        schedule = Schedule.MANUAL;
        ShardMachine machine = machine(Scratch.NONE);
        assertThat(save(machine, 10, 9000)).isEqualTo(ACCEPTED);
        assertThat(save(machine, 100, 8000)).isEqualTo(OLDER_THAN_EARLIER);
        apply(append(new Entry(300, false, 300, List.of())), machine);
        assertThat(machine.table().retainedFrom()).isBetween(16L, 100L);

        assertThat(restore(machine, new SplittableRandom(1)).table().positions(0, 0))
                .isEmpty();
    }

    @Test
    void theTimesLeaveTheHeapAndThenGoWithTheirTicks() {
        var scratch = new CountingScratch();
        ShardMachine timed = machine(scratch);
        ShardMachine plain = machine(Scratch.NONE);
        long[] fleet = LongStream.range(0, 2000).toArray();
        long mostHeap = 0;
        for (long tick = START; tick < START + 700; tick++) {
            long start = tick * 1000;
            var batch = PackedPositions.pack(tick, fleet, new long[fleet.length], fleet.length);
            // A tenth are overtaken.
            long[] stamps = LongStream.of(fleet)
                    .map(vehicle -> Stamp.of(
                            start - vehicle - ((start / 1000 + vehicle) % 10 == 0 ? 3000 : 0), Stamp.Kind.FOR_ITS_TICK))
                    .toArray();
            PackedPositions withTimes = batch.withStamps(stamps);
            assertThat(withTimes.bytes() - batch.bytes()).isLessThan(2 * fleet.length);
            boolean silent = tick >= START + 300;
            apply(append(new Entry(tick - 2, false, tick - 2, silent ? List.of() : List.of(withTimes))), timed);
            apply(append(new Entry(tick - 2, false, tick - 2, silent ? List.of() : List.of(batch))), plain);
            mostHeap =
                    Math.max(mostHeap, timed.table().heapBytes() - plain.table().heapBytes());
            assertThat(timed.checkpoint().map(own -> own.state().length).orElse(0))
                    .isLessThan(2000 + 3 * fleet.length);
        }
        assertThat(mostHeap / fleet.length).isBetween(64L, 100L);
        assertThat(List.of(timed.table().extraBytes(), (long) timed.table().vehicleCount(), (long) scratch.held))
                .containsOnly(0L);
    }

    private byte save(ShardMachine machine, long tick, long millis) {
        var batch = PackedPositions.pack(tick, new long[1], new long[1], 1)
                .withStamps(new long[] {Stamp.of(millis, Stamp.Kind.FOR_ITS_TICK)});
        return Outcomes.readAll(apply(append(new Entry(tick - 1, false, tick - 1, List.of(batch))), machine))
                .getFirst()
                .outcome(0);
    }

    /** Now and then it stops half way, and starts again from its own checkpoint. */
    private ShardMachine restore(ShardMachine source, SplittableRandom random) {
        Optional<Checkpoint> checkpoint = source.checkpoint();
        ShardMachine machine = machine(Scratch.NONE);
        checkpoint.ifPresent(machine::restore);
        int stopAfter = random.nextInt(10) == 0 ? log.size() - random.nextInt(400) : -1;
        for (int index = checkpoint.map(own -> (int) own.index()).orElse(0) + 1; index <= log.size(); index++) {
            apply(index, machine);
            if (index == stopAfter) {
                return restore(machine, random);
            }
        }
        return machine;
    }

    /** Gives its index. */
    private int append(Entry entry) {
        log.add(entry.write());
        return log.size();
    }

    /** All must give the same reply. */
    private byte[] apply(int index, ShardMachine first, ShardMachine... others) {
        byte[] reply = first.apply(index, ByteBuffer.wrap(log.get(index - 1)));
        for (ShardMachine other : others) {
            assertThat(apply(index, other)).isEqualTo(reply);
        }
        return reply;
    }

    private ShardMachine machine(Scratch scratch) {
        return new ShardMachine(
                new ClusterConfig(ClusterConfig.FORMAT, "test", List.of(), 1, 6, schedule, "cost"),
                Town.ROADS.plane(),
                scratch,
                new ReplicaRoom(1L << 30, () -> 0, _ -> false).newShare(Groups.of(0, 0)),
                new SimulatedTime(1, Instant.EPOCH),
                () -> {},
                () -> -1);
    }
}
