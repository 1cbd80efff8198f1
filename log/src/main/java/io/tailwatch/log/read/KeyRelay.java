package io.tailwatch.log.read;

import io.tailwatch.consensus.Groups;
import io.tailwatch.log.shards.LogParts;
import io.tailwatch.log.shards.Shards;
import io.tailwatch.paths.Window;
import io.tailwatch.transport.Drain;
import io.tailwatch.transport.Topic;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Gets a replica each epoch's keys from one that has them or keys cheaply, so that they are worked out once and any replica can serve.
 * That one is the leader, or for a window after a change the leader before. See journal/keys-on-every-replica.md.
 */
record KeyRelay(LogParts parts, Window window) {
    /** In a smaller window each tick is an epoch, and keying from nothing is quick. */
    boolean isUsed() {
        return window.lag() > 0;
    }

    /** Empty if no replica gives them. It never fails. */
    CompletableFuture<Optional<byte[]>> ask(int group, long epoch) {
        byte[] question =
                PathQuestion.keys(Groups.shardOf(group), window, epoch).writeFor(group);
        CompletableFuture<Optional<byte[]>> keys = CompletableFuture.completedFuture(Optional.empty());
        for (int server : sources(group)) {
            keys = keys.thenCompose(
                    found -> found.isPresent() ? CompletableFuture.completedFuture(found) : ask(server, question));
        }
        return keys;
    }

    /** A server that gives up its leads has no time to key for its successor. */
    private List<Integer> sources(int group) {
        Shards shards = parts.shards();
        boolean leads = shards.groups().leads(group);
        return shards.replicas(group).stream()
                .filter(server -> server != parts.peers().self())
                .filter(server -> leads
                        ? Drain.accepts(parts.liveness(), server, Drain.Work.LEADS)
                        : server == shards.leader(group))
                .toList();
    }

    /** After the wait, a leader has time left to key for itself before the epoch begins. */
    private CompletableFuture<Optional<byte[]>> ask(int server, byte[] question) {
        Duration wait = Duration.ofMillis(parts.clock().schedule().tickMillis() * window.lag() / 2);
        return parts.peers()
                .call(server, Topic.READ_PATHS, question, wait)
                .thenApply(reply -> Optional.of(PathAnswer.read(reply))
                        .filter(answer -> answer.kind() == PathAnswer.Kind.BODY)
                        .map(PathAnswer::body))
                .exceptionally(_ -> Optional.empty());
    }
}
