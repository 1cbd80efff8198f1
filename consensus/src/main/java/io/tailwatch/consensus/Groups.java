package io.tailwatch.consensus;

import io.tailwatch.transport.ClusterConfig;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The cluster's replicated groups, as one server sees them: the control group, and one for each generation of each shard.
 * Replicas are placed, replaced and rebuilt without the caller's help. A group that is unknown here has no leader, voter
 * or replica.
 */
public interface Groups {
    int CONTROL = 0;

    /** The largest request to add queries is just over 4 MiB. */
    int MAX_ENTRY_BYTES = (4 << 20) + (128 << 10);

    /** Part of the names of folders. */
    int MAX_SHARDS = 10_000;

    /** The group of one generation of a shard. */
    static int of(int shard, int generation) {
        return Math.addExact(1 + shard, Math.multiplyExact(generation, MAX_SHARDS));
    }

    /** Not for the control group. */
    static int shardOf(int group) {
        return (group - 1) % MAX_SHARDS;
    }

    /** The cluster is founded with generation 0 of each shard, and the control group has no other. */
    static int generationOf(int group) {
        return (group - 1) / MAX_SHARDS;
    }

    /** How logs and problems call the group. */
    static String name(int group) {
        if (group == CONTROL) {
            return "the control group";
        }
        int generation = generationOf(group);
        return "shard " + shardOf(group) + (generation == 0 ? "" : " (generation " + generation + ")");
    }

    /** The entry was certainly not added to the log. After any other failure it may yet be committed. */
    final class NotProposedException extends RuntimeException {
        public NotProposedException(String message) {
            super(message);
        }
    }

    /**
     * Commits an entry to a group that this server leads, and gives the machine's reply. Entries proposed by one thread
     * are committed in that order.
     */
    CompletableFuture<byte[]> propose(int group, byte[] entry);

    /** The same for an entry that the followers wait for. They hear of its commit at once, and not with the next entry. */
    default CompletableFuture<byte[]> proposeAwaited(int group, byte[] entry) {
        return propose(group, entry);
    }

    /**
     * Says that the replica here waits for an entry which is overdue, and must be repeated every few milliseconds while it
     * does. If the leader has stalled, it is replaced. Never waits.
     */
    default void hurry(int group) {}

    /** Whether this server leads the group and has applied all that earlier leaders committed. */
    boolean leads(int group);

    /** The group of the shard's newest generation. */
    default int newestOf(int shard) {
        return of(shard, 0);
    }

    /** The control group and each current shard's newest. No other counts for readiness, problems or draining. */
    default IntStream current(int foundingShards) {
        return IntStream.concat(
                IntStream.of(CONTROL), IntStream.range(0, foundingShards).map(this::newestOf));
    }

    /** The best guess at a group's leader, known on every server. */
    OptionalInt leader(int group);

    /** The best guess at the servers with a caught-up replica of the group, known on every server. */
    List<Integer> replicas(int group);

    /** The best guess at how many replicas a commit needs. */
    default int majority(int group) {
        return ClusterConfig.USUAL_REPLICAS / 2 + 1;
    }

    /** Whether more than half of the group's voters are up or stand aside, as far as this server knows. */
    boolean hasQuorum(int group);

    /** How far this server's replica has applied the log. It is never behind what the machine has been given. */
    default LogPlace applied(int group) {
        return LogPlace.NONE;
    }

    /** Whether this server's replica knows that the group has gone on without that entry. */
    default boolean wasUndone(int group, LogPlace place) {
        return false;
    }

    /** Names the cluster's founding. Empty until this server has heard of it. Never waits. */
    default Optional<String> history() {
        return Optional.empty();
    }

    /** When an earlier release last restored the cluster in place or accepted a loss, or 0. Never waits. */
    default long brokenAtMillis() {
        return 0;
    }

    /** What an operator should know, such as a disk that nothing vouches for. Empty when all is well. */
    List<String> problems();
}
