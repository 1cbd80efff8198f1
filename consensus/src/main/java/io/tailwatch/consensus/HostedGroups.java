package io.tailwatch.consensus;

import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;

/** The groups, for the server that hosts some of their replicas and has a say in where they are. */
public interface HostedGroups extends Groups {
    /** Returns at once. A machine is made, on any thread, whenever this server opens a replica of a group. */
    void start(IntFunction<Machine> newMachine);

    /**
     * Tells what the control group knows, which every server must do. The rest is in each server's {@code Drain}.
     *
     * @param retiring hold no replica, whether or not they are up to say so
     * @param withoutRegion are still warming up, and are not handed a lead just to even the load
     */
    void place(Set<Integer> retiring, Set<Integer> withoutRegion);

    /** For how long the oldest write under way has waited for this server's disk. Never waits itself. */
    long diskWaitMillis();

    /** Whether this server's disk refuses to be written or read. Never waits. */
    boolean diskFails();

    /** The group's voters as its leader last said, caught up or not. During a change, those before it and after. */
    List<Integer> voters(int group);

    /** Whether the group's voters are still to change. It has one too many in each step of that. */
    default boolean hasVotersToMove(int group) {
        return false;
    }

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
