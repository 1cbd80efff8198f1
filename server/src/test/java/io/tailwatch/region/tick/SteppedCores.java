package io.tailwatch.region.tick;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.SoleVoter;
import io.tailwatch.control.Command;
import io.tailwatch.log.ShardHash;
import io.tailwatch.log.assembly.ShardedLog;
import io.tailwatch.log.leader.DiskWatch;
import io.tailwatch.model.Measure;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Status;
import io.tailwatch.paths.store.Scratch;
import io.tailwatch.region.results.ResultCollector;
import io.tailwatch.region.results.ResultSpace;
import io.tailwatch.region.results.TickResults;
import io.tailwatch.region.results.WantedQueries;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.server.Core;
import io.tailwatch.server.standby.Follower;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.Traffic;
import io.tailwatch.simulator.oracle.Oracle;
import io.tailwatch.testkit.SimulatedTime;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Origin;
import io.tailwatch.transport.detector.SteppedNetwork;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Whole servers in simulated time. Server 0 has the only replica of every group, and is the gateway. */
final class SteppedCores {
    static final int QUERIES = 60;
    static final int WINDOW = 12;
    private static final int SHARDS = 2;

    static final RoadIndex ROADS = RoadIndexes.build(CityGenerator.generate(400, 1));

    final SimulatedTime time;
    final SteppedNetwork network;
    final List<SlowPlatform> platforms = new ArrayList<>();
    final SoleVoter voter = new SoleVoter(0, 1 + SHARDS);
    final List<Core> cores = new ArrayList<>();
    final Core gateway;
    final ResultCollector collector;

    private final Traffic traffic;
    private final Oracle oracle;
    private final Oracle withoutShardZero;
    private final List<Query> queries;
    private long reported;

    /** Whether all vehicles report from one street. */
    boolean crowded;

    CompletableFuture<byte[]> lastSave = new CompletableFuture<>();

    SteppedCores(int servers, Schedule schedule, long seed) {
        this(servers, schedule, seed, 4L << 30);
    }

    SteppedCores(int servers, Schedule schedule, long seed, long heapBytes) {
        this(servers, schedule, seed, heapBytes, OptionalLong.empty());
    }

    /** @param knownFrom for a cluster that succeeds another, and lacks the positions before that tick */
    SteppedCores(int servers, Schedule schedule, long seed, long heapBytes, OptionalLong knownFrom) {
        this(servers, schedule, seed, heapBytes, knownFrom, Measure.SAME_TICK);
    }

    SteppedCores(int servers, Schedule schedule, long seed, long heapBytes, OptionalLong knownFrom, Measure measure) {
        this(servers, schedule, seed, heapBytes, knownFrom, measure, WINDOW);
    }

    SteppedCores(
            int servers,
            Schedule schedule,
            long seed,
            long heapBytes,
            OptionalLong knownFrom,
            Measure measure,
            int window) {
        oracle = new Oracle(ROADS.graph(), window);
        withoutShardZero = new Oracle(ROADS.graph(), window);
        time = new SimulatedTime(seed, Instant.ofEpochSecond(1000));
        network = new SteppedNetwork(time, servers);
        Origin origin = knownFrom.isPresent() ? new Origin("first", "first", List.of()) : null;
        var config = new ClusterConfig(
                ClusterConfig.FORMAT, "test", network.members, SHARDS, window, schedule, "cost", origin);
        ShardedLog.Storage storage =
                new ShardedLog.Storage(() -> new DiskWatch.Disk(1L << 40, 1L << 40), _ -> Scratch.NONE);

        for (SteppedNetwork.End end : network.ends) {
            platforms.add(new SlowPlatform(time));
            platforms.getLast().heapBytes = heapBytes;
            cores.add(new Core(
                    platforms.getLast(),
                    end,
                    end,
                    end.self() == 0 ? voter : voter.seenFrom(end.self()),
                    config,
                    ROADS,
                    storage,
                    ResultSpace.HEAP_ONLY,
                    Follower.Abroad.ALONE,
                    new SimpleMeterRegistry()));
        }
        cores.forEach(Core::start);
        gateway = cores.getFirst();
        SteppedNetwork.End end = network.ends.getFirst();
        collector = new ResultCollector(time.newLoop("collector"), schedule, end, end, () -> reported, _ -> {});
        traffic = new Traffic(ROADS.graph(), Scenario.STEADY, 600, QUERIES, seed);
        long[] riders = traffic.riders();
        queries = IntStream.range(0, QUERIES)
                .mapToObj(id -> Query.of(id, riders[id], 10).by(measure))
                .toList();
        time.advance(Duration.ofMillis(500));
        knownFrom.ifPresent(tick -> {
            var _ = gateway.control().submit(new Command.TakeOver(tick, tick, 0, 0, true));
            time.advance(Duration.ofMillis(200));
        });
        var added = gateway.queries()
                .version()
                .thenCompose(version -> gateway.queries().add(queries, version));
        time.advance(Duration.ofMillis(1500));
        assertThat(added).isCompleted();
    }

    long nowMillis() {
        return time.wall().millis();
    }

    void advanceTo(long millis) {
        time.advance(Duration.ofMillis(Math.max(0, millis - nowMillis())));
    }

    /** The traffic's next positions, for this tick. The oracle counts them all, so the test must save them all. */
    PositionBatch positions(long tick) {
        PositionBatch next = traffic.next(reported++);
        if (crowded) {
            Arrays.fill(next.edgeIds(), ROADS.graph().edgeId(0));
            Arrays.setAll(next.offsetsDm(), i -> i % ROADS.graph().lengthDm(0));
        }
        PositionBatch batch = new PositionBatch(tick, next.vehicles(), next.edgeIds(), next.offsetsDm());
        withoutShardZero.add(withoutShardZero(batch));
        PositionBatch saved = voter.leaderless.contains(Groups.of(0, 0)) ? withoutShardZero(batch) : batch;
        oracle.add(saved);
        return saved;
    }

    private static PositionBatch withoutShardZero(PositionBatch batch) {
        int[] kept = IntStream.range(0, batch.size())
                .filter(i -> ShardHash.shardOf(batch.vehicles()[i], SHARDS) != 0)
                .toArray();
        return new PositionBatch(
                batch.tick(),
                Arrays.stream(kept).mapToLong(i -> batch.vehicles()[i]).toArray(),
                Arrays.stream(kept).map(i -> batch.edgeIds()[i]).toArray(),
                Arrays.stream(kept).map(i -> batch.offsetsDm()[i]).toArray());
    }

    void save(PositionBatch batch) {
        long[] points = new long[batch.size()];
        Arrays.setAll(points, i -> Point.of(ROADS.graph().edgeIndex(batch.edgeIds()[i]), batch.offsetsDm()[i]));
        lastSave = gateway.log().save(batch.tick(), batch.vehicles(), points);
    }

    /** Gathers a tick's results as a stream would. */
    TickResults follow(long tick) {
        TickResults gathering = gathering(tick);
        collector.collect(List.of(gathering), () -> {});
        return gathering;
    }

    private TickResults gathering(long tick) {
        WantedQueries wanted = new WantedQueries(queries.size());
        queries.forEach(query -> wanted.add(query.id()));
        return new TickResults(tick, wanted);
    }

    /** What becomes of a query whose rider no region holds. */
    TickResults followUnseenRider(long tick) {
        WantedQueries wanted = new WantedQueries(1);
        wanted.add(QUERIES);
        TickResults gathering = new TickResults(tick, wanted);
        collector.collect(List.of(gathering), () -> {});
        return gathering;
    }

    /** The results, which must be final. */
    static List<Result> resultsOf(TickResults gathering) {
        int[] places = IntStream.range(0, gathering.queries().length).toArray();
        assertThat(gathering.areFinal(places)).isTrue();
        return gathering.pack(places, 0, List.of()).decoded().results();
    }

    Result answer(long query, long tick) {
        return oracle.answer(queries.get((int) query), tick);
    }

    Result answerWithoutShardZero(long query, long tick) {
        return withoutShardZero.answer(queries.get((int) query), tick);
    }

    /** How many of the results are certain. Each of those must be the oracle's. */
    long countCertain(TickResults gathering) {
        List<Result> results = gathering
                .pack(IntStream.range(0, QUERIES).toArray(), 0, List.of())
                .decoded()
                .results();
        return IntStream.range(0, QUERIES)
                .filter(place -> results.get(place).status() != Status.INCOMPLETE)
                .peek(place -> assertThat(results.get(place))
                        .matches(oracle.answer(queries.get(place), gathering.tick())::sameAnswer))
                .count();
    }
}
