package io.tailwatch.log.shards;

import io.tailwatch.log.lease.TickClock;
import io.tailwatch.log.replica.LocalReplicas;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Peers;

/**
 * What every part of this server's log shares.
 *
 * @param lookups for what may read the disk or make long lists. With one thread, a flood of that takes a core at most.
 */
public record LogParts(
        Shards shards,
        TickClock clock,
        LocalReplicas replicas,
        Peers peers,
        Platform platform,
        Loop loop,
        Loop lookups) {
    public Liveness liveness() {
        return shards.liveness();
    }

    public Rounds rounds() {
        return new Rounds(clock.schedule());
    }

    public long nanos() {
        return platform.nanos();
    }
}
