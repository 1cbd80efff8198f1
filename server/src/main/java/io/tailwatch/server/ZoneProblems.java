package io.tailwatch.server;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.HostedGroups;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.Zones;
import java.util.List;
import java.util.Optional;

/** Why a cluster that has zones would not survive the loss of one just now. */
final class ZoneProblems {
    private ZoneProblems() {}

    /** Whether every group is led and has no voters to move, and each zone leaves a majority of them and of the servers. */
    static boolean survivesAnyLoss(Liveness liveness, HostedGroups groups, int shards) {
        Zones zones = Zones.of(liveness.members());
        return !zones.equals(Zones.NONE)
                && keepsItsMajority(zones, liveness)
                && groups.current(shards)
                        .allMatch(group -> groups.leader(group).isPresent()
                                && !groups.hasVotersToMove(group)
                                && survivesAnyLoss(zones, groups.voters(group), groups.replicas(group)));
    }

    static boolean keepsItsMajority(Zones zones, Liveness liveness) {
        List<Integer> counted = liveness.counted().stream().map(Member::id).toList();
        return survivesAnyLoss(
                zones, counted, counted.stream().filter(liveness::isUp).toList());
    }

    static boolean survivesAnyLoss(Zones zones, List<Integer> voters, List<Integer> caughtUp) {
        return voters.stream()
                .map(zones::nameOf)
                .allMatch(lost -> caughtUp.stream()
                                .filter(server -> !zones.nameOf(server).equals(lost))
                                .count()
                        > voters.size() / 2);
    }

    static Optional<String> of(List<Member> members, Groups groups, int shards) {
        Zones zones = Zones.of(members);
        if (zones.equals(Zones.NONE)) {
            return Optional.empty();
        }
        long exposed = groups.current(shards)
                .mapToObj(groups::replicas)
                .filter(voters -> !voters.isEmpty() && !zones.leaveAMajority(voters))
                .count();
        return zones.weakness(members.stream().map(Member::id).toList())
                .or(() -> Optional.of(
                                "%d of the %d groups have half of their replicas in one zone, until those have moved"
                                        .formatted(exposed, shards + 1))
                        .filter(_ -> exposed > 0));
    }
}
