package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Names;
import io.tailwatch.model.StandingQuery;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random records meet redelivery, rebalances, restarts and outages. A seed fixes what is written and done, and no check depends on speed. */
@Timeout(120)
class SinkSeedsTest {
    private static final int PARTITIONS = 3;
    private static final int STEPS = 1500;
    private static final long[] CLOCK_ERRORS = {0, 0, 0, -700, -5000, -86_400_000, 1_800_000};

    private final StubCluster cluster = new StubCluster(100, 100);

    SinkSeedsTest() throws IOException {}

    @AfterEach
    void close() {
        cluster.close();
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 2));
    }

    private void upset(SplittableRandom random, StubWorker worker) {
        switch (random.nextInt(400)) {
            case 0, 1 -> cluster.proxy = method -> 404;
            case 2 -> cluster.proxy = method -> 503;
            case 3 -> cluster.proxy = method -> method.equals("GET") ? 200 : 504;
            case 4, 5 -> cluster.majority = false;
            case 6, 7, 8 -> worker.revoke(random.nextInt(PARTITIONS));
            case 9 -> worker.restart();
            case 10 -> worker.resetOffsets();
            case 11, 12, 13, 14, 15, 16, 17, 18, 19, 20 -> heal(worker);
            default -> {}
        }
    }

    private void heal(StubWorker worker) {
        cluster.proxy = method -> 200;
        cluster.majority = true;
        worker.assignAll();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyPositionIsSavedInItsOwnTickOrIsADeadLetterBeforeItsOffsetIsCommitted(long seed)
            throws InterruptedException {
        SplittableRandom random = new SplittableRandom(seed);
        Settings settings = cluster.settings(PositionsSink.definition(), Map.of());
        Map<String, List<Long>> written = new HashMap<>();
        try (StubWorker worker = new StubWorker(PARTITIONS, own -> new PositionsIntake(settings, own, own::endsOf))) {
            int[] checked = new int[PARTITIONS];
            for (int step = 0; step < STEPS || !worker.hasCommittedAll(); step++) {
                if (step < STEPS) {
                    int partition = random.nextInt(PARTITIONS);
                    for (int left = step % 700 == 0 ? 5 * BacklogSkipper.LEAST_PASSED : random.nextInt(3);
                            left > 0;
                            left--) {
                        String device = "car-" + written.size();
                        long millis = wrongTime(random);
                        written.put(device, List.of(Names.number(device), cluster.schedule.tickAt(millis)));
                        worker.write(
                                partition,
                                wrongTime(random),
                                device,
                                "{'device':'" + device + "','time':" + millis + ",'edge':3,'offset_m':"
                                        + random.nextInt(-1, 50) + "}");
                    }
                    upset(random, worker);
                    Thread.sleep(1);
                } else {
                    heal(worker);
                }
                worker.step(step < STEPS ? random.nextInt(20) : 500);
                worker.logs.forEach((partition, log) -> {
                    int number = partition.partition();
                    while (checked[number] < worker.committed(number)) {
                        String device =
                                String.valueOf(log.get(checked[number]++).key());
                        assertThat(worker.refusals.containsKey(device) || cluster.saved.contains(written.get(device)))
                                .as("the outcome of %s", device)
                                .isTrue();
                    }
                });
            }
            assertThat(Set.copyOf(written.values()).containsAll(cluster.saved)).isTrue();
        }
    }

    private static long wrongTime(SplittableRandom random) {
        return System.currentTimeMillis() + CLOCK_ERRORS[random.nextInt(CLOCK_ERRORS.length)];
    }

    /** Even rides state their times, and are in any partition and order. Odd ones keep to a partition, and many share a timestamp. */
    @ParameterizedTest
    @MethodSource("seeds")
    void everyRideEndsUpAsItsLatestRecordSays(long seed) throws InterruptedException {
        record Said(long order, boolean ends, int k) {}
        SplittableRandom random = new SplittableRandom(seed);
        Settings settings = cluster.settings(RidesSink.definition(), Map.of());
        Map<Long, Said> latest = new HashMap<>();
        long start = System.currentTimeMillis();
        try (StubWorker worker =
                new StubWorker(PARTITIONS, own -> new RidesIntake(settings, own, new MemoryOldState()))) {
            for (int step = 1; step <= STEPS; step++) {
                long ride = random.nextInt(200);
                boolean states = ride % 2 == 0;
                int second = random.nextInt(6);
                Said said = new Said(states ? second : step, random.nextBoolean(), 1 + second);
                latest.merge(
                        ride,
                        said,
                        (old, next) -> next.order > old.order || (next.order == old.order && next.ends) ? next : old);
                worker.write(
                        states ? random.nextInt(PARTITIONS) : (int) (ride % PARTITIONS),
                        start + (states ? random.nextInt(-9000, 9000) : step / 300),
                        "",
                        "{'ride':%d,'event':'%s','rider':1,'k':%d,'time':%s}"
                                .formatted(
                                        ride,
                                        said.ends ? "end" : "start",
                                        said.k,
                                        states ? "" + (start + 1000L * second) : "null"));
                upset(random, worker);
                worker.step(random.nextInt(3));
                Thread.sleep(1);
                if (step % 500 == 0) {
                    heal(worker);
                    worker.drain();
                    Map<Long, StandingQuery> running = cluster.queries.running();
                    latest.forEach((id, last) -> assertThat(Optional.ofNullable(running.get(id))
                                    .map(one -> one.query().k()))
                            .as("ride %d", id)
                            .isEqualTo(last.ends ? Optional.empty() : Optional.of(last.k)));
                }
            }
            // An end that comes after a later start is a dead letter.
            assertThat(Set.copyOf(worker.refusals.values())).isSubsetOf("superseded");
        }
    }
}
