package io.tailwatch.log.assembly;

import io.tailwatch.consensus.Groups;
import io.tailwatch.log.Layout;
import io.tailwatch.log.lease.Generation;
import io.tailwatch.log.lease.Generations;
import io.tailwatch.log.lease.Lease;
import io.tailwatch.log.lease.ShardLine;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.log.lease.TickClock;
import io.tailwatch.log.shards.Shards;
import java.time.Instant;
import java.util.Optional;
import java.util.stream.Stream;

/** Tells an operator which shards are away or have been renewed, and when exact results return. */
record ShardProblems(Shards shards, int window) {
    /** A server that is cut off knows nothing of the shards. */
    Stream<String> lines() {
        if (!shards.liveness().hasMajority()) {
            return Stream.empty();
        }
        Generations generations = shards.generations();
        Layout layout = shards.layoutAt(shards.clock().closed() + 1);
        Stream<String> ofShards = layout.shards()
                .mapToObj(shard -> describe(shard, generations.of(shard)).map(text -> "shard " + shard + " " + text))
                .flatMap(Optional::stream);
        return Stream.concat(Stream.concat(lapse().stream(), brokenCopy(layout).stream()), ofShards);
    }

    private Optional<String> brokenCopy(Layout layout) {
        long exactFrom = exactFrom(layout.firstTick());
        return layout.copy() == Layout.Copy.GIVEN_UP && shards.clock().closed() < exactFrom
                ? Optional.of("a shard was lost as the cluster resharded at tick %d. Results are exact again from %s"
                        .formatted(layout.firstTick(), name(exactFrom)))
                : Optional.empty();
    }

    private Optional<String> lapse() {
        Lease lease = shards.clock().lease();
        boolean hasLapsed = !shards.clock().manual()
                && lease.tenure().role() == Tenure.Role.OWNING
                && shards.clock().closed()
                        >= lease.fixedThrough()
                                + TickClock.leasedTicks(shards.clock().schedule());
        return hasLapsed
                ? Optional.of(
                        "the shards' leases have run out, so positions are refused until the control group is heard from")
                : Optional.empty();
    }

    private Optional<String> describe(int shard, ShardLine line) {
        Generation newest = line.newest();
        if (shards.leader(Groups.of(shard, newest.number())) == Shards.NOBODY) {
            return Optional.of("has no leader, so its vehicles' positions are refused" + outlook(line));
        }
        long exactFrom = exactFrom(newest.firstTick());
        if (line.generations().size() == 1 || shards.clock().closed() >= exactFrom) {
            return Optional.empty();
        }
        return Optional.of("was lost, and generation %d has it from tick %d. Results are exact again from %s"
                .formatted(newest.number(), newest.firstTick(), name(exactFrom)));
    }

    private String outlook(ShardLine line) {
        if (shards.clock().manual()) {
            return ". On the manual clock it waits for its servers";
        }
        return line.isSuspended()
                ? ". Unless it returns, it gets a new generation by itself, and no result is exact before "
                        + name(exactFrom(line.leaseEnd() + 1))
                : "";
    }

    /** A path can need a position from 2W - 2 ticks before its last. */
    private long exactFrom(long firstTick) {
        return firstTick + 2L * window - 2;
    }

    private String name(long tick) {
        return "tick " + tick + ", at "
                + Instant.ofEpochSecond(Math.ceilDiv(shards.clock().schedule().closeMillis(tick), 1000));
    }
}
