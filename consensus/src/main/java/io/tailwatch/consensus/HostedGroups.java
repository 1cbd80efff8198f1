package io.tailwatch.consensus;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.IntFunction;

/** The groups, for the server that hosts some of their replicas and has a say in where they are. */
public interface HostedGroups extends Groups {
    int HUNG_DISK_MILLIS = 2_000;

    /** Returns at once. A machine is made, on any thread, whenever this server opens a replica of a group. */
    void start(IntFunction<Machine> newMachine);

    /**
     * Tells what the control group knows, which every server must do. The rest is in each server's {@code Drain}.
     *
     * @param retiring hold no replica, whether or not they are up to say so
     * @param withoutRegion are still warming up, and are not handed a lead just to even the load
     */
    void place(Set<Integer> retiring, Set<Integer> withoutRegion);

    /**
     * Tells which groups of shards the control log keeps, which every server must do at each change. A group that is older
     * than the oldest of its shard, or whose shard is forgotten, is closed and its files are deleted. One that is newer than these is left alone. Never
     * waits.
     *
     * @param foundersByGroup the only runs that may begin each group empty; none for generation 0
     */
    default void host(KeptShards shards, Map<Integer, List<Run>> foundersByGroup) {}

    /**
     * Makes this server agree to found the cluster, if it was running at that time.
     *
     * @return false if that time, or the configuration's, is yet to come
     * @throws io.tailwatch.model.BadInputException if it started later
     */
    default boolean agreeToFound(Instant at) {
        throw new UnsupportedOperationException("these groups need no founding");
    }

    /** The id of that server's present {@link Run}, if it is up and could begin a group. Never waits. */
    default OptionalLong runOf(int server) {
        return OptionalLong.empty();
    }

    /** Runs for the shard's next generation, first those on the servers where its replicas belong. Empty if too few are able. */
    default List<Run> foundersFor(int shard) {
        return List.of();
    }

    /** The same for each of so many new shards. */
    default List<List<Run>> foundersOfNewShards(int count) {
        return List.of();
    }

    /** Whether servers that are up are still reading logs which could bring the group back. Never waits. */
    default boolean isReplaying(int group) {
        return false;
    }

    /** For how long the oldest write under way has waited for this server's disk. Never waits itself. */
    long diskWaitMillis();

    /** Whether this server's disk refuses to be written or read. Never waits. */
    boolean diskFails();

    /** Whether this server's disk neither fails nor hangs. Never waits. */
    default boolean hasWorkingDisk() {
        return !diskFails() && diskWaitMillis() < HUNG_DISK_MILLIS;
    }

    /** The group's voters as its leader last said, caught up or not. During a change, those before it and after. */
    List<Integer> voters(int group);

    /** Whether the group's voters are still to change. It has one too many in each step of that. */
    default boolean hasVotersToMove(int group) {
        return false;
    }

    /** Whether the group is led, and has the voters that it should, all working. */
    default boolean isInPlace(int group) {
        return leader(group).isPresent()
                && !hasVotersToMove(group)
                && absentFrom(group).isEmpty();
    }

    /**
     * False once every group's leader has said that the server is not one of its voters. A generation that has been succeeded
     * counts too, unless the server has been down for long.
     */
    boolean holdsReplicas(int server);

    /** While the group has fewer working replicas than it should: the servers that ought to have one, and do not. */
    List<Integer> absentFrom(int group);

    /**
     * Whether this server's replicas have caught up since it started, so that another server may stop. Groups that are
     * elsewhere do not count. Nor do those with too few voters up, once its replica of the control group is vouched for.
     */
    boolean ready();

    /** Whether it is ready, or has read its own logs and only waits to be sent the rest by shards that go on without it. */
    default boolean hasReplayed() {
        return ready();
    }
}
