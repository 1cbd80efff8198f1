package io.tailwatch.consensus;

import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;

/** The groups, for the server that hosts some of their replicas and has a say in where they are. */
public interface HostedGroups extends Groups {
    /**
     * The servers that should be spared some work.
     *
     * @param retiring hold no replica
     * @param avoided hold none either, or only lead none if three servers are all there is
     * @param warmingUp are not handed a lead just to even the load, but can still win an election
     */
    record Spared(Set<Integer> retiring, Set<Integer> avoided, Set<Integer> warmingUp) {
        public static final Spared NONE = new Spared(Set.of(), Set.of(), Set.of());
    }

    /** Returns at once. A machine is made, on any thread, whenever this server opens a replica of a group. */
    void start(IntFunction<Machine> newMachine);

    /** Every server must be told. */
    void spare(Spared servers);

    /** False once every group's leader has said that the server is not one of its voters. */
    boolean holdsReplicas(int server);

    /** While the group has fewer working replicas than it should: the servers that ought to have one, and do not. */
    List<Integer> absentFrom(int group);

    /**
     * Whether this server's replicas have caught up since it started, so that another server may stop. Groups that are
     * elsewhere, or that have too few voters up, do not count.
     */
    boolean ready();
}
