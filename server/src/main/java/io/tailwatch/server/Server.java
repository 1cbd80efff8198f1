package io.tailwatch.server;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.tailwatch.consensus.DataStamp;
import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.RatisGroups;
import io.tailwatch.control.Command;
import io.tailwatch.control.Control;
import io.tailwatch.control.ControlView;
import io.tailwatch.control.Membership;
import io.tailwatch.control.QueryLimit;
import io.tailwatch.control.ReplicatedQueryBook;
import io.tailwatch.log.ShardedLog;
import io.tailwatch.net.ClusterConfig;
import io.tailwatch.net.Liveness;
import io.tailwatch.net.Member;
import io.tailwatch.net.Network;
import io.tailwatch.net.Peers;
import io.tailwatch.paths.Window;
import io.tailwatch.roads.GraphFolder;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.runtime.Platform;
import io.tailwatch.runtime.Priority;
import io.tailwatch.runtime.ThreadPlatform;
import io.tailwatch.server.http.Admin;
import io.tailwatch.server.http.Gateway;
import io.tailwatch.server.results.ResultCollector;
import io.tailwatch.server.results.ResultStore;
import io.tailwatch.server.steering.Growth;
import io.tailwatch.server.steering.Steering;
import io.tailwatch.server.tick.TickDriver;
import io.tailwatch.server.tick.TickParts;
import io.tailwatch.server.tick.WarmUp;
import io.vertx.core.Vertx;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One server of a cluster. Every server plays every role. */
public final class Server implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Server.class);

    /** What has been started, newest first. */
    private final ArrayDeque<AutoCloseable> started = new ArrayDeque<>();

    private @Nullable Control controlGroup;
    private @Nullable TickDriver driver;

    private Server() {}

    public static Server start(ServerOptions options) {
        Server server = new Server();
        try {
            server.assemble(Identity.read(options.configFile(), options.id()), options);
        } catch (RuntimeException failure) {
            server.close();
            throw failure;
        }
        return server;
    }

    private void assemble(Identity identity, ServerOptions options) {
        ClusterConfig config = identity.config();
        Member self = identity.self();
        Path data = options.data();
        if (config.members().size() < 3) {
            LOG.warn(
                    "A cluster of {} cannot survive a crash; that takes three servers",
                    config.members().size() == 1 ? "one server" : "two servers");
        }
        String graph = GraphFolder.fingerprint(options.graph());
        DataStamp.check(data, config, graph);
        // Before the first heartbeat, so that a server which is up can take a region.
        RoadIndex roads = RoadIndexes.open(options.graph(), graph);
        // Only now, so that a graph which proves unreadable does not claim the folder.
        DataStamp.require(data, config, graph);
        int threads =
                options.threads() > 0 ? options.threads() : Runtime.getRuntime().availableProcessors();
        Platform platform = own(new ThreadPlatform(threads));
        if (!config.schedule().manual()) {
            WarmUp.run(roads, new Window(config.window()), platform);
        }
        Vertx vertx = Network.newVertx();
        onClose(() -> vertx.close().await());
        Network network = own(Network.start(vertx, config, self, data, graph, identity.keys()));
        Peers peers = network.peers();
        Liveness liveness = network.liveness();

        RatisGroups groups = own(new RatisGroups(config, self, data, peers, liveness));
        Control control = own(new Control(platform, config, peers, liveness, groups));
        controlGroup = control;
        ControlView view = control.view();
        view.onChange(() -> {
            Membership membership = view.layout().membership();
            liveness.setMembers(membership.version(), membership.members());
            groups.setRetiring(membership.retiring());
            groups.setWarmingUp(view.layout().withoutRegion());
        });
        ShardedLog log = own(new ShardedLog(config, roads, platform, peers, liveness, groups, view, data));
        log.onShortOfDisk(groups::setAvoided);
        Steering steering = own(
                new Steering(config.schedule(), roads, new Window(config.window()), peers, liveness, groups, control));

        Executor resultThreads = platform.workers(Priority.SAVING);
        ResultStore store = new ResultStore(peers, resultThreads);
        TickDriver ticks = new TickDriver(
                new TickParts(platform, config, roads, peers, liveness, log, view, store), steering::report);
        driver = own(ticks);

        PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        Supplier<ServerStatus> status =
                () -> ServerStatus.of(identity, liveness, groups, view.layout(), ticks.recentTicks());
        ServerGauges.register(registry, status);
        own(Gateway.start(
                vertx,
                new Gateway.Parts(
                        self,
                        config,
                        roads,
                        liveness,
                        log,
                        new ReplicatedQueryBook(platform, config.schedule(), liveness, control, () -> QueryLimit.NONE),
                        new ResultCollector(
                                peers, liveness, steering::newestTick, steering::requestBackfill, resultThreads),
                        () -> liveness.hasMajority()
                                && groups.ready()
                                && !isReplaying(self, view, log)
                                && !view.layout().plans().isEmpty(),
                        status::get,
                        adminOf(control, liveness, groups),
                        registry,
                        identity.keys(),
                        identity.tokens())));

        groups.start(group -> group == Groups.CONTROL ? control.newMachine() : log.newMachine(group - 1));
        control.start();
        log.start();
        steering.start();
        ticks.start();
        LOG.info("Server {} listens on {}", self.id(), identity.urlOf(self));
    }

    /** Lets a test order region maps of its own. */
    Control control() {
        return Objects.requireNonNull(controlGroup);
    }

    TickDriver ticks() {
        return Objects.requireNonNull(driver);
    }

    /** A returning server has its log well before it has applied it, and answers positions slowly meanwhile. */
    private static boolean isReplaying(Member self, ControlView view, ShardedLog log) {
        return view.layout().withoutRegion().contains(self.id()) && log.isBehind();
    }

    private static Admin adminOf(Control control, Liveness liveness, RatisGroups groups) {
        return new Admin() {
            @Override
            public CompletableFuture<Void> addMember(Member member) {
                Growth.requireRoomFor(member, liveness.members(), liveness::isUp, groups::holdsReplicas);
                return control.submit(new Command.AddMember(member));
            }

            @Override
            public CompletableFuture<Void> retireMember(int id) {
                return control.submit(new Command.RetireMember(id));
            }
        };
    }

    private <T extends AutoCloseable> T own(T part) {
        started.push(part);
        return part;
    }

    private void onClose(Runnable stop) {
        started.push(stop::run);
    }

    @Override
    public synchronized void close() {
        while (!started.isEmpty()) {
            try {
                started.pop().close();
            } catch (Exception failure) {
                LOG.warn("A part of the server did not stop cleanly", failure);
            }
        }
    }
}
