package io.tailwatch.benchmarks.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.ratis.RatisGroups;
import io.tailwatch.log.Overload;
import io.tailwatch.log.VehicleRoom;
import io.tailwatch.log.assembly.ShardedLog;
import io.tailwatch.log.lease.Generations;
import io.tailwatch.log.lease.Lease;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.log.lease.TickClock;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.Schedule;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.runtime.ThreadPlatform;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.links.Network;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The log alone under a steady load: acknowledgements, seals, entries and CPU. Ids and positions are random. */
@Command(name = "log", mixinStandardHelpOptions = true)
public final class LogBenchmark implements Callable<Integer> {
    private record Batch(long[] vehicles, long[] points) {}

    private record Due(long nanos, long tick, Batch batch) {}

    private static final int ORDERS = 3;

    @Mixin
    Loopback loopback;

    @Option(names = "--graph", required = true)
    Path graph;

    @Option(names = "--shards")
    int shards = 12;

    @Option(names = "--batches", description = "A second")
    int batches = 1000;

    @Option(names = "--batch-size")
    int batchSize = 2000;

    @Option(names = "--connections", description = "Requests under way at most")
    int connections = Integer.MAX_VALUE;

    @Option(
            names = "--mobile-delay",
            description = "Delay each batch by 200 ms at the median, and 1 s at the 99th percentile")
    boolean mobileDelay;

    @Option(names = "--lose", description = "Then stop the last server, which gets no requests, and go on for 5 s")
    boolean lose;

    @Option(names = "--warm-up")
    int warmUp = 15;

    @Option(names = "--seconds")
    int seconds = 15;

    private final Histogram ackMicros = new ConcurrentHistogram(3);
    private final Histogram sealMillis = new ConcurrentHistogram(3);
    private final LongAdder accepted = new LongAdder();
    private final LongAdder late = new LongAdder();
    private final LongAdder entries = new LongAdder();
    private final LongAdder calls = new LongAdder();
    private final SplittableRandom random = new SplittableRandom();
    private final List<ShardedLog> logs = new ArrayList<>();
    private final List<Network> networks = new ArrayList<>();

    public static void main(String[] args) {
        System.exit(new CommandLine(new LogBenchmark()).execute(args));
    }

    @Override
    public Integer call() throws InterruptedException {
        RoadIndex roads = RoadIndexes.open(graph);
        List<Batch> load = load(roads.graph());
        startServers(roads);
        while (!sealedEverywhere(0)) {
            Thread.sleep(100);
        }
        send(load, warmUp);
        Thread.sleep(Math.floorMod(900 - System.currentTimeMillis(), 1000));
        var times = new ThreadTimes();
        send(load, seconds);
        times.print();
        report(seconds);
        if (lose) {
            logs.removeLast();
            var _ = CompletableFuture.runAsync(
                    networks.getLast()::close,
                    CompletableFuture.delayedExecutor(random.nextInt(1000, 2000), MILLISECONDS));
            send(load, 5);
            System.out.println("with a server lost:");
            report(5);
        }
        return 0;
    }

    private void report(int ticks) {
        System.out.printf(
                "accepted: %d, late: %d, of %d%n", accepted.sum(), late.sum(), (long) batches * batchSize * ticks);
        System.out.printf(
                "a second: %.1f entries a shard, %.1f calls a server besides Raft's%n",
                (double) entries.sum() / ticks / shards, (double) calls.sum() / ticks / loopback.servers);
        print("acknowledgement", ackMicros, 1000);
        print("close to last shard's seal", sealMillis, 1);
    }

    /** The fleet in a few different orders, one after another. */
    private List<Batch> load(RoadGraph roads) {
        long[] ids = random.longs((long) batches * batchSize, 0, Long.MAX_VALUE).toArray();
        var load = new ArrayList<Batch>();
        for (int order = 0; order < ORDERS; order++) {
            Collections.shuffle(LongArrayList.wrap(ids), random);
            for (int batch = 0; batch < batches; batch++) {
                load.add(new Batch(
                        Arrays.copyOfRange(ids, batch * batchSize, (batch + 1) * batchSize),
                        random.ints(batchSize, 0, roads.edgeCount())
                                .mapToLong(edge -> Point.of(edge, random.nextInt(roads.lengthDm(edge) + 1)))
                                .toArray()));
            }
        }
        return load;
    }

    /** The control group runs a spare shard's machine, and gets no entries. */
    private void startServers(RoadIndex roads) {
        ClusterConfig config = loopback.config(shards);
        networks.addAll(loopback.start(config));
        var platform = new ThreadPlatform(Runtime.getRuntime().availableProcessors());
        for (Member member : config.members()) {
            Network network = networks.get(member.id());
            Path data = loopback.dataOf(member);
            var groups = new RatisGroups(config, data, data, network);
            var clock = new TickClock(config.schedule(), network.liveness());
            clock.grant(new Lease(Long.MAX_VALUE / 2, Generations.FIRST, Tenure.FOUNDER));
            var log = new ShardedLog(
                    config,
                    roads,
                    platform,
                    counting(Peers.class, network, "callRepeatable", calls),
                    network.liveness(),
                    counting(Groups.class, groups, "propose", entries),
                    clock,
                    VehicleRoom.UNLIMITED,
                    ShardedLog.Storage.in(data, Thread::startVirtualThread));
            groups.start(group -> log.newMachine(group == Groups.CONTROL ? Groups.of(shards, 0) : group));
            log.start();
            logs.add(log);
        }
    }

    private static <T> T counting(Class<T> type, T target, String name, LongAdder count) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    count.add(method.getName().equals(name) ? 1 : 0);
                    return method.invoke(target, arguments);
                }));
    }

    /** Latency runs from when a batch was due, so a sender that falls behind hides nothing. */
    private void send(List<Batch> load, int ticks) throws InterruptedException {
        long firstTick = Schedule.WALL.tickAt(System.currentTimeMillis()) + 1;
        long start = System.nanoTime() + (firstTick * 1000 - System.currentTimeMillis()) * 1_000_000;
        List<Due> plan = IntStream.range(0, ticks * batches)
                .mapToObj(sent -> new Due(
                        start + sent * 1_000_000_000L / batches + delayNanos(),
                        firstTick + sent / batches,
                        load.get(sent % load.size())))
                .filter(due -> due.nanos() - start < (ticks * 1000L + 400) * 1_000_000)
                .sorted(Comparator.comparingLong(Due::nanos))
                .toList();
        List.of(accepted, late, entries, calls).forEach(LongAdder::reset);
        List.of(ackMicros, sealMillis).forEach(Histogram::reset);
        Thread seals = Thread.ofPlatform().name("seal-watcher").start(() -> watchSeals(firstTick - 1, ticks));
        var idle = new Semaphore(connections);
        for (Due due : plan) {
            for (long wait = due.nanos() - System.nanoTime(); wait > 0; wait = due.nanos() - System.nanoTime()) {
                LockSupport.parkNanos(wait);
            }
            idle.acquire();
            var _ = logs.get(random.nextInt(logs.size()))
                    .save(due.tick(), due.batch().vehicles(), due.batch().points())
                    .thenAccept(codes -> record(due.nanos(), codes))
                    .whenComplete((_, _) -> idle.release());
        }
        idle.acquire(connections);
        seals.join();
    }

    private long delayNanos() {
        return mobileDelay ? (long) (200e6 * Math.exp(random.nextGaussian() * Math.log(5) / 2.326)) : 0;
    }

    private void record(long due, byte[] codes) {
        ackMicros.recordValue((System.nanoTime() - due) / 1000);
        int[] counts = new int[Byte.MAX_VALUE];
        for (byte code : codes) {
            counts[Overload.outcomeOf(code).code()]++;
        }
        accepted.add(counts[Outcome.ACCEPTED.code()]);
        late.add(counts[Outcome.LATE.code()]);
    }

    private void watchSeals(long firstTick, int ticks) {
        for (long tick = firstTick; tick < firstTick + ticks; tick++) {
            long close = Schedule.WALL.closeMillis(tick);
            while (!sealedEverywhere(tick)) {
                LockSupport.parkNanos(Math.max(500_000, (close - System.currentTimeMillis()) * 1_000_000));
            }
            sealMillis.recordValue(Math.max(0, System.currentTimeMillis() - close));
        }
    }

    private boolean sealedEverywhere(long tick) {
        return IntStream.range(0, shards)
                .allMatch(shard -> logs.stream().anyMatch(log -> log.sealedThrough(shard) >= tick));
    }

    private static void print(String what, Histogram values, double perMilli) {
        System.out.printf(
                "%s: p50 %.1f, p99 %.1f, max %.1f ms%n",
                what,
                (double) values.getValueAtPercentile(50) / perMilli,
                (double) values.getValueAtPercentile(99) / perMilli,
                (double) values.getMaxValue() / perMilli);
    }
}
