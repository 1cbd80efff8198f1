package io.tailwatch.simulation.cluster;

import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.tailwatch.consensus.HostedGroups;
import io.tailwatch.control.QueryBook;
import io.tailwatch.gateway.http.SimulatedGateway;
import io.tailwatch.log.PositionLog;
import io.tailwatch.log.assembly.ShardedLog;
import io.tailwatch.log.leader.DiskWatch;
import io.tailwatch.paths.store.Scratch;
import io.tailwatch.region.results.ResultSpace;
import io.tailwatch.server.Core;
import io.tailwatch.simulation.world.Host;
import io.tailwatch.simulation.world.Jvm;
import io.tailwatch.simulation.world.SimulatedLoop;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.MemberList;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.SimulatedPeers;
import java.util.concurrent.CompletableFuture;

/** One server through all its restarts. It assembles a real {@link Core}, as {@code Server} does, from fakes. */
public final class SimulatedServer {
    /** Its liveness is the detector itself, whatever the seams put round that. */
    public record Running(Jvm jvm, SimulatedLoop eventLoop, Liveness liveness, Core core, SimulatedGateway gateway) {}

    private static final long DISK_BYTES = 100L << 30;

    public final Host host;
    private final SimulatedCluster cluster;
    private MemberList memberFile;
    private Running running;
    private Running leaving;

    SimulatedServer(SimulatedCluster cluster, int id) {
        this.cluster = cluster;
        host = new Host(cluster.world, id);
        memberFile = new MemberList(0, cluster.config.members());
    }

    /** Null unless its process is alive. */
    public Running running() {
        return host.isRunning() ? running : null;
    }

    public void start() {
        if (host.isRunning()) {
            return;
        }
        Jvm jvm = host.launch();
        Seams seams = cluster.seams;
        var peers = new SimulatedPeers(
                jvm, cluster.wires, cluster.processes, cluster.config, memberFile, list -> memberFile = list);
        Liveness liveness = seams.around(jvm, Liveness.class, peers.liveness());
        Core core = new Core(
                jvm,
                seams.around(jvm, Peers.class, peers),
                liveness,
                seams.around(jvm, HostedGroups.class, cluster.consensus.join(jvm, peers.liveness(), seams)),
                cluster.config,
                SimulatedCluster.ROADS,
                new ShardedLog.Storage(
                        () -> new DiskWatch.Disk(host.diskFull ? 0 : DISK_BYTES, DISK_BYTES), _ -> Scratch.NONE),
                ResultSpace.HEAP_ONLY,
                cluster.abroad.apply(jvm),
                new CompositeMeterRegistry());
        SimulatedLoop eventLoop = jvm.newLoop("http");
        var gateway = new SimulatedGateway(
                eventLoop,
                cluster.config,
                SimulatedCluster.ROADS.graph(),
                liveness,
                seams.around(jvm, PositionLog.class, core.log()),
                seams.around(jvm, QueryBook.class, core.queries()),
                core.streams(),
                core.admin());
        running = new Running(jvm, eventLoop, peers.liveness(), core, gateway);
        core.start();
    }

    /** Without power, its connections fall silent instead of breaking. */
    public void stop(boolean losesPower) {
        if (host.isRunning()) {
            host.powered = !losesPower;
            host.jvm().close();
        }
    }

    /** Like SIGTERM. Completes when the process would exit. */
    public CompletableFuture<Void> leave() {
        leaving = running;
        return running.core().leave();
    }

    public boolean isLeaving() {
        return leaving != null && leaving.jvm().isAlive();
    }

    public void wipeDiskIfSafe() {
        if (!host.isRunning() && cluster.consensus.wipe(host.id)) {
            memberFile = new MemberList(0, cluster.config.members());
        }
    }
}
