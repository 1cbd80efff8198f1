package io.tailwatch.benchmarks.delivery;

import io.tailwatch.benchmarks.log.ThreadTimes;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.tls.CertificateAuthority;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Real stores, links, gateways and subscribers in one process, all with TLS. Every region finishes each tick at the same
 * moment with made-up results, and the steps are timed from then.
 */
@Command(name = "delivery", mixinStandardHelpOptions = true)
public final class DeliveryBenchmark implements Callable<Integer> {
    static final Schedule SCHEDULE = new Schedule(false, 500, 250);

    private static final int SEARCH_MILLIS = 60;

    @Option(names = "--servers")
    int servers = 5;

    @Option(names = "--queries")
    int queries = 50_000;

    @Option(names = "--feed-size")
    int feedSize = 1000;

    @Option(names = "--json")
    boolean json;

    @Option(names = "--streams", description = "In place of feeds, so many single JSON streams on the first server")
    int streams;

    @Option(names = "--names", description = "A UUID for every vehicle and query")
    boolean names;

    @Option(names = "--vehicles", description = "With --names")
    int vehicles = 1_000_000;

    @Option(names = "--stay", description = "With --names, the ticks for which a vehicle stays in a list")
    int stayTicks = 10;

    @Option(names = "--ticks", description = "After as many of warm-up")
    int ticks = 40;

    @Option(names = "--port", description = "The first of two ports a server")
    int port = 22_500;

    @Option(names = "--data", required = true, description = "A new folder")
    Path data;

    private FakeFleet fleet = new FakeFleet(0, 1);

    public static void main(String[] args) {
        System.exit(new CommandLine(new DeliveryBenchmark()).execute(args));
    }

    @Override
    public Integer call() throws InterruptedException {
        List<Member> members = IntStream.range(0, servers)
                .mapToObj(id -> new Member(id, "127.0.0.1", port + 2 * id, port + 2 * id + 1))
                .toList();
        var config = new ClusterConfig(ClusterConfig.FORMAT, "benchmark", members, 2 * servers, 60, SCHEDULE, "cost");
        var random = new SplittableRandom();
        fleet = new FakeFleet(names ? vehicles : 0, stayTicks);
        List<Query> all = IntStream.range(0, queries)
                .mapToObj(i -> new Query(
                        random.nextLong(Long.MAX_VALUE),
                        i,
                        10,
                        "f" + i / feedSize,
                        List.of(),
                        Query.AT_ONCE,
                        Query.FOREVER))
                .map(fleet::named)
                .toList();
        var authority = CertificateAuthority.create(data, config.clusterId());
        var steps = new StepTimes();
        var book = FixedQueries.of(all);
        List<DeliveringServer> cluster = members.stream()
                .map(member -> new DeliveringServer(config, member, authority, data, book, fleet, steps))
                .toList();
        while (!cluster.stream().allMatch(DeliveringServer::seesAll)) {
            Thread.sleep(100);
        }
        var subscribers = new Subscribers(data.resolve(CertificateAuthority.CERT_FILE), fleet, steps);
        long firstTick = SCHEDULE.tickAt(System.currentTimeMillis()) + 4 + streams / 1000;
        all.stream()
                .limit(streams)
                .forEach(query -> subscribers.open(members.getFirst(), "queries/" + query.id(), firstTick, true));
        for (int feed = 0; streams == 0 && feed * feedSize < queries; feed++) {
            subscribers.open(members.get(feed % servers), "feeds/f" + feed, firstTick, json);
        }
        play(cluster, all, firstTick, steps);
        steps.clear();
        subscribers.beginChecks();
        var cpu = new ThreadTimes();
        play(cluster, all, firstTick + ticks, steps);
        cpu.print();
        steps.print();
        return subscribers.report(2 * ticks) ? 0 : 1;
    }

    private void play(List<DeliveringServer> cluster, List<Query> all, long firstTick, StepTimes steps)
            throws InterruptedException {
        for (long tick = firstTick; tick < firstTick + ticks; tick++) {
            sleepUntil(SCHEDULE.closeMillis(tick) - SCHEDULE.tickMillis() / 4);
            long now = tick;
            List<List<Result>> byRegion = IntStream.range(0, servers)
                    .mapToObj(region -> IntStream.iterate(region, i -> i < queries, i -> i + servers)
                            .mapToObj(i -> fleet.resultOf(all.get(i).id(), now))
                            .toList())
                    .toList();
            sleepUntil(SCHEDULE.closeMillis(tick) + SEARCH_MILLIS);
            steps.beginTick();
            for (int region = 0; region < servers; region++) {
                cluster.get(region).finish(tick, byRegion.get(region));
            }
        }
        Thread.sleep(SCHEDULE.tickMillis() / 2);
    }

    private static void sleepUntil(long millis) throws InterruptedException {
        Thread.sleep(Math.max(0, millis - System.currentTimeMillis()));
    }
}
