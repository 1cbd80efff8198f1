package io.tailwatch.server.standby;

import io.tailwatch.model.ShardTick;
import io.tailwatch.model.wire.LogDescription;
import io.tailwatch.model.wire.Switch;
import java.io.InputStream;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** All that one cluster asks of another. Every future ends by itself, and fails if no server of that cluster answers. */
public interface OtherCluster extends AutoCloseable {
    interface Finder {
        OtherCluster at(String clusterId, List<String> urls);
    }

    /** One shard's ticks. */
    interface Feed {
        /** Waits for the next to be sealed. One call at a time, and none after a failure. */
        CompletableFuture<ShardTick> next();

        void close();
    }

    CompletableFuture<LogDescription> describe();

    /** A {@link io.tailwatch.control.QueryFile} of that founding that has arrived in full, for the caller to close. */
    CompletableFuture<InputStream> queries(LogDescription cluster, OptionalLong since);

    /** The reply of {@link Switch#EDGES_PATH} in full, for the caller to close. Release 0.6.0 names no edges. */
    CompletableFuture<InputStream> edgeIds(LogDescription cluster);

    Feed read(LogDescription cluster, int shard, long fromTick);

    /** Has it {@link Switchover#answer answer} its successor, and gives the tick of its limit. */
    CompletableFuture<Long> ask(Switch.Claim claim);

    @Override
    void close();
}
