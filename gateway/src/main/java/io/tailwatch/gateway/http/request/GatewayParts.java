package io.tailwatch.gateway.http.request;

import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.tailwatch.control.QueryBook;
import io.tailwatch.gateway.http.tokens.TokenSource;
import io.tailwatch.gateway.streams.Streams;
import io.tailwatch.log.PositionLog;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.runtime.Platform;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Drain;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.tls.KeyFiles;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a gateway needs of its server.
 *
 * @param status gives the body of {@code /v1/status}, as anything that Jackson writes as an object
 * @param matchCpuMs of each of its last ticks, oldest first
 * @param regions the map in force. Its cuts are vehicles and their places, so it is never given out as it is.
 * @param keys turn on TLS
 * @param tokens if null, every request is allowed
 * @param graph its fingerprint
 */
public record GatewayParts(
        Platform platform,
        Member self,
        ClusterConfig config,
        RoadIndex roads,
        Liveness liveness,
        PositionLog log,
        QueryBook book,
        Streams streams,
        BooleanSupplier ready,
        Supplier<Object> status,
        Supplier<double[]> matchCpuMs,
        Supplier<Optional<RegionMap>> regions,
        Admin admin,
        PrometheusMeterRegistry registry,
        @Nullable KeyFiles keys,
        @Nullable TokenSource tokens,
        Path auditFolder,
        String graph,
        Path graphFolder) {
    /** The host of {@code self} is where it listens. */
    public String calledHost() {
        return liveness.members().stream()
                .filter(member -> member.id() == self.id())
                .findFirst()
                .orElse(self)
                .host();
    }

    public boolean isStopping() {
        Drain drain = Drain.of(liveness, self.id());
        return drain.cause() == Drain.Cause.STOPPING && drain.givesUp(Drain.Work.CLIENTS);
    }
}
