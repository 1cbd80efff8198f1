package io.tailwatch.consensus;

import java.util.Set;
import java.util.function.IntFunction;

/** The groups, for the server that hosts some of their replicas and has a say in where they are. */
public interface HostedGroups extends Groups {
    /** Returns at once. A machine is made, on any thread, whenever this server opens a replica of a group. */
    void start(IntFunction<Machine> newMachine);

    /** Moves every replica off these servers. Every server must be told. */
    void setRetiring(Set<Integer> servers);

    /** Moves replicas off these servers, or only the lead if three servers are all there is. Every server must be told. */
    void setAvoided(Set<Integer> servers);

    /** These servers are not handed a lead just to even the load. They can still win an election. */
    void setWarmingUp(Set<Integer> servers);

    /** False once every group's leader has said that the server is not one of its voters. */
    boolean holdsReplicas(int server);

    /**
     * Whether this server's replicas have caught up since it started, so that another server may stop. Groups that are
     * elsewhere, or that have too few voters up, do not count.
     */
    boolean ready();
}
