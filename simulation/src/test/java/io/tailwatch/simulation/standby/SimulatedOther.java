package io.tailwatch.simulation.standby;

import io.tailwatch.client.log.Exchange.Silence;
import io.tailwatch.control.QueryBook;
import io.tailwatch.control.QueryFile;
import io.tailwatch.log.PositionLog;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.ShardTick;
import io.tailwatch.model.ShardTick.Mark;
import io.tailwatch.model.wire.LogDescription;
import io.tailwatch.model.wire.Switch;
import io.tailwatch.roads.Point;
import io.tailwatch.server.standby.OtherCluster;
import io.tailwatch.simulation.clients.Crew;
import io.tailwatch.simulation.cluster.SimulatedCluster;
import io.tailwatch.simulation.cluster.SimulatedServer.Running;
import io.tailwatch.simulation.world.World;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Failures;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** What a cluster's routes under {@code /v1/log} do for another, over the link between their sites. */
final class SimulatedOther implements OtherCluster {
    static final String GRAPH = "graph";
    static final int EXTRA_EDGE = Integer.MAX_VALUE;

    /** A request that meets a cut is carried out once that is mended, however late. */
    static final class Link {
        double oneWayMillis;
        long cutUntilMillis;

        /** Whether the other cluster's map has {@link #EXTRA_EDGE} too. */
        boolean showsAnExtraEdge;

        boolean listsNoEdges;

        /** Whether it describes itself as an enlisted standby of release 0.6.0 does. */
        boolean showsItselfForcible;

        /** Whether it answers a description with an error. */
        boolean refuses;

        UnaryOperator<ShardTick> plantedBug = UnaryOperator.identity();
    }

    private final SimulatedCluster cluster;
    private final World world;
    private final Supplier<Link> link;

    SimulatedOther(SimulatedCluster cluster, Supplier<Link> link) {
        this.cluster = cluster;
        this.link = link;
        world = cluster.world;
    }

    @Override
    public CompletableFuture<LogDescription> describe() {
        ClusterConfig config = cluster.config;
        return call(Crew.TIMEOUT_MILLIS, server -> {
            if (link.get().refuses) {
                return CompletableFuture.failedFuture(new IOException("no such token"));
            }
            QueryBook book = server.core().queries();
            return CompletableFuture.completedFuture(new LogDescription(
                    1,
                    config.clusterId(),
                    config.lineage(),
                    null,
                    "",
                    link.get().showsAnExtraEdge ? "larger" : GRAPH,
                    config.shards(),
                    config.window(),
                    config.schedule().tickMillis(),
                    config.schedule().closeDelayMillis(),
                    "wall",
                    book.fixedThrough(),
                    0,
                    link.get().showsItselfForcible
                            ? new LogDescription.Tenure(
                                    "following",
                                    null,
                                    0L,
                                    null,
                                    new LogDescription.Forcible(config.clusterId(), 0),
                                    true)
                            : book.tenure().shown(),
                    List.of(),
                    List.of()));
        });
    }

    @Override
    public CompletableFuture<InputStream> queries(LogDescription described, OptionalLong since) {
        return call(
                2000,
                server -> server.core().queries().sync().thenApply(_ -> {
                    var file = new ByteArrayOutputStream();
                    server.core()
                            .queries()
                            .snapshot()
                            .file(QueryFile.Source.of(cluster.config, GRAPH), world.millis(), since)
                            .forEachRemaining(file::writeBytes);
                    return new ByteArrayInputStream(file.toByteArray());
                }));
    }

    @Override
    public CompletableFuture<Long> ask(Switch.Claim claim) {
        return call(1000, server -> server.core().admin().answer(claim));
    }

    @Override
    public CompletableFuture<InputStream> edgeIds(LogDescription described) {
        ByteBuffer ids = ByteBuffer.allocate(2 * Integer.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(SimulatedCluster.ROADS.graph().edgeId(0))
                .putInt(EXTRA_EDGE);
        byte[] reply = link.get().listsNoEdges ? new byte[0] : ids.array();
        return call(2000, _ -> CompletableFuture.completedFuture(new ByteArrayInputStream(reply)));
    }

    @Override
    public Feed read(LogDescription described, int shard, long fromTick) {
        return new Feed() {
            private long tick = fromTick;

            @Override
            public CompletableFuture<ShardTick> next() {
                long wanted = tick;
                return call(4000, server -> read(server, described, shard, wanted))
                        .thenApply(link.get().plantedBug)
                        .whenComplete((read, _) -> tick = read == null ? tick : read.tick() + 1);
            }

            @Override
            public void close() {}
        };
    }

    private CompletableFuture<ShardTick> read(Running server, LogDescription described, int shard, long tick) {
        long knownFrom = tenure(server, described).knownFrom();
        if (tick < knownFrom) {
            return CompletableFuture.completedFuture(new ShardTick(knownFrom - 1, Mark.GONE, List.of()));
        }
        var read = server.core().log().readTickUnlessAway(shard, tick);
        server.eventLoop().later(4000, () -> read.cancel(false));
        return read.handle((saved, failure) -> {
            Tenure tenure = tenure(server, described);
            return switch (failure == null ? saved : Failures.cause(failure)) {
                case PositionLog.ExpiredException _ -> new ShardTick(tick, Mark.GONE, List.of());
                case PositionLog.AwayException _ -> new ShardTick(tick, Mark.AWAY, List.of());
                case PositionLog.TickPositions _
                when tick < tenure.knownFrom() -> new ShardTick(tick, Mark.GONE, List.of());
                case PositionLog.TickPositions positions
                when tick <= tenure.lastToClose() -> new ShardTick(tick, Mark.WHOLE, batchesOf(tick, positions));
                default -> throw new IllegalStateException("tick " + tick + " cannot be read now");
            };
        });
    }

    private static Tenure tenure(Running server, LogDescription described) {
        Tenure tenure = server.core().queries().tenure();
        if (!tenure.shown().name().equals(described.tenure().name())) {
            throw new IllegalStateException("the cluster's tenure has changed");
        }
        return tenure;
    }

    private static List<PositionBatch> batchesOf(long tick, PositionLog.TickPositions saved) {
        var batch = new PositionBatch.Builder(tick);
        for (int i = 0; i < saved.points().length; i++) {
            long point = saved.points()[i];
            batch.add(
                    saved.vehicles()[i], SimulatedCluster.ROADS.graph().edgeId(Point.edge(point)), Point.offset(point));
        }
        return batch.size() == 0 ? List.of() : List.of(batch.build());
    }

    <T> CompletableFuture<T> call(double timeoutMillis, Function<Running, CompletableFuture<T>> request) {
        var reply = new CompletableFuture<T>();
        world.after(timeoutMillis, () -> reply.completeExceptionally(new Silence("no reply")));
        cross(() -> {
            var target = world.any(cluster.servers());
            Running server = target.running();
            if (server != null) {
                server.eventLoop().execute(() -> serve(server, request, reply));
            } else if (target.host.powered) {
                cross(() -> reply.completeExceptionally(new Silence("refused")));
            }
        });
        return reply;
    }

    private <T> void serve(
            Running server, Function<Running, CompletableFuture<T>> request, CompletableFuture<T> reply) {
        CompletableFuture<T> answer = server.liveness().hasMajority()
                ? CompletableFuture.completedFuture(server).thenCompose(request)
                : CompletableFuture.failedFuture(new IOException("no majority"));
        var _ = answer.whenCompleteAsync(
                (value, failure) -> cross(() -> {
                    if (failure == null) {
                        reply.complete(value);
                    } else {
                        reply.completeExceptionally(failure);
                    }
                }),
                server.eventLoop());
    }

    private void cross(Runnable arrival) {
        world.after(
                Math.max(0, link.get().cutUntilMillis - world.millis())
                        + link.get().oneWayMillis
                        + world.between(0.05, 1),
                arrival);
    }

    @Override
    public void close() {}
}
