package io.tailwatch.benchmarks.delivery;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.tailwatch.benchmarks.delivery.StepTimes.Step;
import io.tailwatch.control.QueryBook;
import io.tailwatch.gateway.http.Gateway;
import io.tailwatch.gateway.http.request.Admin;
import io.tailwatch.gateway.http.request.GatewayParts;
import io.tailwatch.gateway.streams.Streams;
import io.tailwatch.log.PositionLog;
import io.tailwatch.model.Result;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.paths.map.RegionView;
import io.tailwatch.region.results.ResultCollector;
import io.tailwatch.region.results.ResultSpace;
import io.tailwatch.region.results.ResultStore;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import io.tailwatch.runtime.Priority;
import io.tailwatch.runtime.ThreadPlatform;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.Topic;
import io.tailwatch.transport.links.Network;
import io.tailwatch.transport.tls.CertificateAuthority;
import io.tailwatch.transport.tls.KeyFiles;
import io.tailwatch.transport.tls.Keys;
import io.vertx.core.Vertx;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The parts of a server that a result passes on its way out. */
final class DeliveringServer {
    private static final RoadIndex ROADS = RoadIndexes.build(CityGenerator.generate(100, 1));

    private final Platform platform = new ThreadPlatform(Runtime.getRuntime().availableProcessors());
    private final Liveness liveness;
    private final ResultStore store;
    private final RegionMap map;
    private final boolean hasNames;

    DeliveringServer(
            ClusterConfig config,
            Member self,
            CertificateAuthority authority,
            Path data,
            QueryBook book,
            FakeFleet fleet,
            StepTimes steps) {
        Path folder = data.resolve("server-" + self.id());
        Keys keys = authority.issue(self, folder.resolve("cert.pem"), folder.resolve("key.pem"));
        Vertx vertx = Network.newVertx();
        vertx.runOnContext(_ -> Thread.currentThread().setName("network"));
        var network = new Network(vertx, config, self, folder, "benchmark", keys, InstantSource.system());
        Peers peers = timed(network, steps);
        liveness = network.liveness();
        map = RegionMap.even(1, config.members().stream().mapToInt(Member::id).toArray());
        store = new ResultStore(platform, peers, liveness, ResultSpace.in(folder, platform.newLoop("scratch-syncs")));
        Loop loop = platform.newLoop("streams");
        var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        var collector = new ResultCollector(loop, config.schedule(), peers, liveness, () -> -1, _ -> {});
        hasNames = fleet.hasNames();
        PositionLog log = fleet.asLog(peers, config.members().size());
        var _ = Gateway.start(new GatewayParts(
                platform,
                self,
                config,
                ROADS,
                liveness,
                log,
                book,
                new Streams(
                        platform, loop, config.schedule(), liveness, book, collector, log, config.shards(), registry),
                () -> true,
                Map::of,
                () -> new double[0],
                Optional::empty,
                FixedQueries.stub(Admin.class, (_, _, _) -> false),
                registry,
                new KeyFiles(keys),
                null,
                folder.resolve("audit"),
                "",
                folder));
    }

    boolean seesAll() {
        return liveness.members().stream().allMatch(member -> liveness.isUp(member.id()));
    }

    void finish(long tick, List<Result> results) {
        platform.workers(Priority.LIVE)
                .execute(() -> store.add(new RegionView(tick, 0, map), results, true, true, hasNames));
    }

    private static Peers timed(Network network, StepTimes steps) {
        return FixedQueries.stub(Peers.class, (_, method, arguments) -> {
            boolean isCopy = method.getName().equals("call") && arguments[1] == Topic.RESULT_COPY;
            if (isCopy) {
                steps.passed(Step.PACKED);
            }
            Object result = method.invoke(network, arguments);
            if (result instanceof CompletableFuture<?> reply && arguments[1] != Topic.READ_PATHS) {
                return reply.whenComplete((_, _) -> steps.passed(isCopy ? Step.COPIED : Step.COLLECTED));
            }
            return result;
        });
    }
}
