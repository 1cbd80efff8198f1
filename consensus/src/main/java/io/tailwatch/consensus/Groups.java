package io.tailwatch.consensus;

import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;

/**
 * The cluster's replicated groups, as one server sees them. Group 0 is the control group and group {@code s + 1} is
 * shard {@code s}. Replicas are placed, replaced and rebuilt without the caller's help.
 */
public interface Groups {
    int CONTROL = 0;

    /** The largest request to add queries is just over 4 MiB. */
    int MAX_ENTRY_BYTES = (4 << 20) + (128 << 10);

    /** How logs and problems call the group. */
    static String name(int group) {
        return group == CONTROL ? "the control group" : "shard " + (group - 1);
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

    /** Whether this server leads the group and has applied all that earlier leaders committed. */
    boolean leads(int group);

    /** The best guess at a group's leader, known on every server. */
    OptionalInt leader(int group);

    /** The best guess at the servers with a caught-up replica of the group, known on every server. */
    List<Integer> replicas(int group);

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

    /**
     * Changes whenever the cluster is founded, is restored, or goes on after an accepted loss. Empty until this server has
     * heard of the founding. Never waits.
     */
    default Optional<String> history() {
        return Optional.empty();
    }

    /** When any group was last restored or accepted a loss, or 0. Never waits. */
    default long brokenAtMillis() {
        return 0;
    }

    /**
     * When the group last resumed from restarted replicas only, as far as this server's has applied, or 0. That may have been
     * a power cut or any kind of restore. Never waits.
     */
    default long resumedAtMillis(int group) {
        return UnprovenRestart.millisOf(applied(group).term());
    }

    /** What an operator should know, such as a disk that nothing vouches for. Empty when all is well. */
    List<String> problems();
}
