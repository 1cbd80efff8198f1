package io.tailwatch.benchmarks.log;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.RatisGroups;
import io.tailwatch.log.ManualTicks;
import io.tailwatch.log.ShardedLog;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.Schedule;
import io.tailwatch.net.ClusterConfig;
import io.tailwatch.net.Member;
import io.tailwatch.net.Network;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.runtime.ThreadPlatform;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The log alone under an open-loop load: acknowledgements, seals and CPU. Positions are random, the worst to pack. */
@Command(name = "log", mixinStandardHelpOptions = true)
public final class LogBenchmark implements Callable<Integer> {
    private record Batch(long[] vehicles, long[] points) {}

    private record WallClock(long closed, long published) implements ManualTicks {
        @Override
        public void onChange(Runnable listener) {}
    }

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

    @Option(names = "--shuffled", description = "Vehicle ids in random order")
    boolean shuffled;

    @Option(names = "--warm-up")
    int warmUp = 15;

    @Option(names = "--seconds")
    int seconds = 15;

    private final Histogram ackMicros = new ConcurrentHistogram(3);
    private final Histogram sealMillis = new ConcurrentHistogram(3);
    private final LongAdder accepted = new LongAdder();
    private final List<ShardedLog> logs = new ArrayList<>();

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
        long first = Schedule.WALL.tickAt(System.currentTimeMillis()) + 2;
        send(load, first, warmUp, false);
        var times = new ThreadTimes();
        Thread seals = Thread.ofPlatform().name("seal-watcher").start(() -> watchSeals(first + warmUp));
        send(load, first + warmUp, seconds, true);
        times.print();
        seals.join();
        System.out.printf("accepted: %d of %d%n", accepted.sum(), (long) batches * batchSize * seconds);
        print("acknowledgement", ackMicros, 1000);
        print("close to last shard's seal", sealMillis, 1);
        return 0;
    }

    private List<Batch> load(RoadGraph roads) {
        var random = new SplittableRandom(1);
        long[] ids = LongStream.range(0, (long) batches * batchSize).toArray();
        if (shuffled) {
            Collections.shuffle(LongArrayList.wrap(ids), random);
        }
        return IntStream.range(0, batches)
                .mapToObj(batch -> new Batch(
                        Arrays.copyOfRange(ids, batch * batchSize, (batch + 1) * batchSize),
                        random.ints(batchSize, 0, roads.edgeCount())
                                .mapToLong(edge -> Point.of(edge, random.nextInt(roads.lengthDm(edge) + 1)))
                                .toArray()))
                .toList();
    }

    /** The control group runs a spare shard's machine, and gets no entries. */
    private void startServers(RoadIndex roads) {
        ClusterConfig config = loopback.config(shards);
        List<Network> networks = loopback.start(config);
        for (Member member : config.members()) {
            Network network = networks.get(member.id());
            Path data = loopback.dataOf(member);
            var groups = new RatisGroups(config, member, data, network.peers(), network.liveness());
            var log = new ShardedLog(
                    config,
                    roads,
                    new ThreadPlatform(Runtime.getRuntime().availableProcessors()),
                    network.peers(),
                    network.liveness(),
                    groups,
                    new WallClock(-1, -1),
                    () -> Long.MAX_VALUE,
                    ShardedLog.Storage.in(data));
            groups.start(group -> log.newMachine(group == Groups.CONTROL ? shards : group - 1));
            log.start();
            logs.add(log);
        }
    }

    /** Latency runs from when a batch was due, so a sender that falls behind hides nothing. */
    private void send(List<Batch> load, long firstTick, int ticks, boolean measured) {
        long start = System.nanoTime() + (firstTick * 1000 - System.currentTimeMillis()) * 1_000_000;
        for (int sent = 0; sent < ticks * batches; sent++) {
            long due = start + sent * 1_000_000_000L / batches;
            for (long wait = due - System.nanoTime(); wait > 0; wait = due - System.nanoTime()) {
                LockSupport.parkNanos(wait);
            }
            Batch batch = load.get(sent % batches);
            var outcomes =
                    logs.get(sent % logs.size()).save(firstTick + sent / batches, batch.vehicles(), batch.points());
            if (measured) {
                var _ = outcomes.thenAccept(codes -> record(due, codes));
            }
        }
    }

    private void record(long due, byte[] codes) {
        ackMicros.recordValue((System.nanoTime() - due) / 1000);
        int count = 0;
        for (byte code : codes) {
            count += code == Outcome.ACCEPTED.code() ? 1 : 0;
        }
        accepted.add(count);
    }

    private void watchSeals(long firstTick) {
        for (long tick = firstTick; tick < firstTick + seconds; tick++) {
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
