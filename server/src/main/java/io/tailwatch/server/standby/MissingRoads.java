package io.tailwatch.server.standby;

import io.tailwatch.roads.RoadGraph;
import io.tailwatch.runtime.Priority;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds the source's edges that this graph lacks. A position on one of them in the last ticks before a handover would
 * come too late to call that off, so a switch asks beforehand. Thread-safe.
 */
final class MissingRoads {
    private static final int BYTES_AT_ONCE = 1 << 16;

    private final Follower.Parts parts;
    private String comparedGraph = "";
    private @Nullable CompletableFuture<Optional<String>> comparison;

    MissingRoads(Follower.Parts parts) {
        this.parts = parts;
    }

    /** Gives the objection to a switch, if there is one. A comparison that has failed is given once, and then begun again. */
    synchronized CompletableFuture<Optional<String>> of(SourceCluster source) {
        String graph = source.description().graph();
        if (graph.equals(parts.abroad().graph())) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        CompletableFuture<Optional<String>> known = comparison;
        if (known == null || !graph.equals(comparedGraph)) {
            comparedGraph = graph;
            known = source.calls()
                    .edgeIds(source.description())
                    .thenApplyAsync(
                            ids -> compare(ids, source.id()), parts.platform().workers(Priority.BACKGROUND));
        }
        comparison = known.isCompletedExceptionally() ? null : known;
        return known;
    }

    private Optional<String> compare(InputStream edgeIds, String cluster) {
        RoadGraph own = parts.graph();
        long listed = 0;
        long lacked = 0;
        int lowest = Integer.MAX_VALUE;
        try (edgeIds) {
            for (byte[] bytes = edgeIds.readNBytes(BYTES_AT_ONCE);
                    bytes.length > 0;
                    bytes = edgeIds.readNBytes(BYTES_AT_ONCE)) {
                IntBuffer ids =
                        ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asIntBuffer();
                listed += ids.remaining();
                while (ids.hasRemaining()) {
                    int id = ids.get();
                    if (own.edgeIndex(id) < 0) {
                        lacked++;
                        lowest = Math.min(lowest, id);
                    }
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (listed == 0) {
            return Optional.of(
                    ("cluster %s has another graph, and its release does not list its edges. To do without any"
                                    + " positions on those that this standby lacks, give switch --drop-off-map")
                            .formatted(cluster));
        }
        return lacked == 0
                ? Optional.empty()
                : Optional.of(
                        ("this standby's graph lacks %d of the edges of cluster %s, such as edge %d. To do without"
                                        + " any positions on those, give switch --drop-off-map")
                                .formatted(lacked, cluster, lowest));
    }
}
