package io.tailwatch.control.steering;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.HostedGroups;
import io.tailwatch.control.ClusterState;
import io.tailwatch.log.lease.Layouts;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.DiskRoom;
import io.tailwatch.transport.Drain;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.Zones;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/**
 * Which long operations may overlap, and what each needs of servers, disks and heaps. Thread-safe.
 *
 * <ul>
 *   <li>A repair, a retirement, a switch and a change to fewer replicas wait for no other.
 *   <li>A change to more replicas is refused during a resharding, and unless servers that are up have room for them in enough zones.
 *   <li>A resharding can be put off, so it begins only beside none of the others, and yields to a switch or a lost shard.
 * </ul>
 *
 * These are judged before a command is proposed, so two may pass at once. That costs only time: each step keeps the
 * zones' rule and a disk's reserve by itself, and a resharding is abandoned when room runs short.
 *
 * @param foundingShards the count that the cluster was founded with
 */
public record LongOperations(int foundingShards, Liveness liveness, HostedGroups groups) {
    /** Why the shards cannot get more replicas now. {@code heaps} objects to a count that would not fit. */
    public Optional<String> objectionToMoreReplicas(
            ClusterState state, int count, IntFunction<Optional<String>> heaps) {
        if (layouts(state).kept().size() > 1) {
            return Optional.of("the cluster holds its log twice while it reshards: try again in some minutes");
        }
        List<Integer> staying = state.membership().staying();
        return objectionOfZones(staying, count)
                .or(() -> objectionOfDisks(up(staying)).map(lack -> lack + " for more replicas"))
                .or(() -> heaps.apply(count));
    }

    /** The same for a cause that a server's restart may end in a moment. */
    public Optional<String> absenceAgainstMoreReplicas(ClusterState state, int count) {
        List<Integer> staying = state.membership().staying();
        return up(staying).size() < count
                        || objectionOfZones(up(staying), count).isPresent()
                ? Optional.of("%d replicas have no place while servers %s are down: start or replace them first"
                        .formatted(count, down(staying)))
                : Optional.empty();
    }

    /** Three zones keep three replicas apart whatever their sizes, but not five. */
    private Optional<String> objectionOfZones(List<Integer> servers, int count) {
        List<Integer> sizes = Zones.of(liveness.members()).sizes(servers);
        int places = sizes.stream().mapToInt(size -> Math.min(size, count / 2)).sum();
        return sizes.size() >= ClusterConfig.USUAL_REPLICAS && places < count
                ? Optional.of(
                        "one zone would have most of %d replicas, and its loss would lose positions: add a server to a smaller zone first"
                                .formatted(count))
                : Optional.empty();
    }

    private Optional<String> objectionOfDisks(List<Integer> up) {
        List<Integer> full = up.stream()
                .filter(server -> DiskRoom.of(liveness, server) != DiskRoom.ENOUGH)
                .toList();
        return full.isEmpty() ? Optional.empty() : Optional.of("servers " + full + " have too little free disk");
    }

    /** {@code heaps} says whether they could hold the log in so many more shards as well. */
    boolean allowResharding(ClusterState state, int count, IntPredicate heaps) {
        List<Integer> up = up(state.membership().staying());
        return state.tenure().isSteady()
                && state.membership().retiring().isEmpty()
                && up.stream().allMatch(server -> Drain.of(liveness, server).cause() == Drain.Cause.NONE)
                && objectionOfDisks(up).isEmpty()
                && layouts(state)
                        .currentShards()
                        .map(state.generations()::newestGroup)
                        .allMatch(groups::isInPlace)
                && heaps.test(count);
    }

    /** Why a resharding whose cut has not been named is to be abandoned. */
    Optional<String> objectionToCopying(ClusterState state) {
        if (!state.tenure().isSteady()) {
            return Optional.of("it is switching to another cluster");
        }
        if (!state.generations().isCopiedUnbroken()) {
            return Optional.of("one of them was lost");
        }
        return objectionOfDisks(up(state.membership().staying())).map(lack -> lack + " for the new ones");
    }

    /** What a retiring server waits for. It may be removed once that is nothing. */
    public Optional<String> obstacleToRetiring(ClusterState state, int server, long publishedTick) {
        if (groups.holdsReplicas(server)) {
            return Optional.of(whyReplicasStay(state, server));
        }
        if (state.usesRegionOf(server, publishedTick)) {
            return Optional.of("its region has yet to move");
        }
        List<Integer> others = state.membership().members().stream()
                .filter(member -> !member.joining() && member.id() != server)
                .map(Member::id)
                .toList();
        return up(others).size() > others.size() / 2
                ? Optional.empty()
                : Optional.of("the others would have no majority while servers " + down(others) + " are down");
    }

    private String whyReplicasStay(ClusterState state, int server) {
        List<Integer> held = groups.current(foundingShards)
                .filter(group -> groups.voters(group).contains(server))
                .boxed()
                .toList();
        if (held.isEmpty()) {
            return "it may hold ticks of a shard that has been succeeded, until those expire";
        }
        List<Integer> heirs = state.membership().members().stream()
                .map(Member::id)
                .filter(id -> !state.membership().retiring().contains(id))
                .toList();
        Optional<Integer> unled =
                held.stream().filter(group -> groups.leader(group).isEmpty()).findFirst();
        String cause = unled.map(group -> Groups.name(group) + " has no leader")
                .or(() -> Optional.of(down(heirs))
                        .filter(down -> !down.isEmpty())
                        .map(down -> "servers " + down + " are down, and may have to be started or replaced first"))
                .or(() -> objectionOfDisks(heirs))
                .orElse("they move one at a time");
        return "it still has %d replicas, since %s".formatted(held.size(), cause);
    }

    private Layouts layouts(ClusterState state) {
        return state.generations().layouts(foundingShards);
    }

    private List<Integer> up(List<Integer> servers) {
        return servers.stream().filter(liveness::isUp).toList();
    }

    private List<Integer> down(List<Integer> servers) {
        return servers.stream().filter(server -> !liveness.isUp(server)).toList();
    }
}
