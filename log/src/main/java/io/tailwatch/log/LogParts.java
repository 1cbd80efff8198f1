package io.tailwatch.log;

import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Peers;

/**
 * What every part of this server's log shares.
 *
 * @param lookups for what may read the disk or make long lists. With one thread, a flood of that takes a core at most.
 */
record LogParts(
        Shards shards,
        TickClock clock,
        LocalReplicas replicas,
        Peers peers,
        Platform platform,
        Loop loop,
        Loop lookups) {
    Liveness liveness() {
        return shards.liveness();
    }

    Rounds rounds() {
        return new Rounds(clock.schedule());
    }

    long nanos() {
        return platform.nanos();
    }
}
