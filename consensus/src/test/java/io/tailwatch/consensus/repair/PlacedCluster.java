package io.tailwatch.consensus.repair;

import io.tailwatch.consensus.Run;
import io.tailwatch.consensus.SetLiveness;
import io.tailwatch.consensus.placement.LeaderDirectory;
import io.tailwatch.consensus.placement.TargetPlacement;
import io.tailwatch.consensus.repair.Moves.Step;
import io.tailwatch.consensus.repair.RollCall.Answer;
import io.tailwatch.model.Schedule;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.MemberList;
import io.tailwatch.transport.Zones;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;

/** The real placement and {@link Moves} of a cluster with a shard for each founder, in which every step succeeds at once. */
final class PlacedCluster {
    private static final Duration REPLACE_AFTER = Duration.ofSeconds(24);
    private static final int MOST_STEPS = 20;

    final int groups;
    private final SetLiveness liveness;
    private final TargetPlacement placement;
    private final LeaderDirectory directory;
    private Set<Integer> retiring = Set.of();
    private long now;

    /** @param zones a letter for each server's zone, or a dash for none */
    PlacedCluster(String zones, int replicas) {
        var config = new ClusterConfig(
                        ClusterConfig.FORMAT, "test", members(zones), zones.length(), 6, Schedule.MANUAL, "cost")
                .withReplicas(replicas);
        groups = 1 + config.shards();
        liveness = new SetLiveness(config.members());
        placement = new TargetPlacement(config, liveness, REPLACE_AFTER);
        directory = new LeaderDirectory(config, liveness);
        placement.refresh(now);
    }

    private static List<Member> members(String zones) {
        return IntStream.range(0, zones.length())
                .mapToObj(id ->
                        new Member(id, "", 0, 0, zones.substring(id, id + 1).replace("-", "")))
                .toList();
    }

    void change(String zones, int replicas, Set<Integer> retiring) {
        this.retiring = retiring;
        liveness.setMembers(new MemberList(1, members(zones), replicas));
        placement.place(retiring, Set.of());
        placement.refresh(now);
    }

    /** All others are up. */
    void lose(Set<Integer> servers) {
        liveness.down.clear();
        liveness.down.addAll(servers);
        placement.refresh(now);
    }

    void giveUpTheLost() {
        now += REPLACE_AFTER.toMillis();
        placement.refresh(now);
    }

    List<Integer> servers() {
        return liveness.members().stream().map(Member::id).toList();
    }

    Zones zones() {
        return Zones.of(liveness.members());
    }

    int replicas() {
        return placement.replicas();
    }

    boolean isUp(int server) {
        return liveness.isUp(server);
    }

    boolean isRetiring(int server) {
        return retiring.contains(server);
    }

    boolean mostAreUp(List<Integer> servers) {
        return servers.stream().filter(this::isUp).count() > servers.size() / 2;
    }

    List<Integer> wanted(int group) {
        return placement.of(group);
    }

    List<Run> foundersFor(int shard) {
        return placement.foundersFor(shard, server -> isUp(server) ? OptionalLong.of(1) : OptionalLong.empty());
    }

    /** These voters, and those after each change that the group's leaders then make. */
    List<List<Integer>> course(int group, List<Integer> voters) {
        List<List<Integer>> course = new ArrayList<>(List.of(voters));
        int leader = voters.stream().filter(this::isUp).findFirst().orElseThrow();
        for (int steps = 0; steps < MOST_STEPS; steps++) {
            switch (nextStep(group, leader, course.getLast()).orElse(null)) {
                case null -> {
                    return course;
                }
                case Step.CatchUp(List<Integer> after) -> course.add(after);
                case Step.Readmit(List<Integer> after) -> course.add(after);
                case Step.Drop(List<Integer> after) -> course.add(after);
                case Step.HandOver(OptionalInt successor) -> leader = successor.orElseThrow();
                case Step.GiveUpCatchUp _ -> throw new AssertionError("no step is under way");
            }
        }
        throw new AssertionError("the moves never end: " + course);
    }

    private Optional<Step> nextStep(int group, int self, List<Integer> voters) {
        var leader = new Leader(self, voters, liveness);
        var moves = new Moves(
                self,
                group,
                liveness,
                directory,
                placement,
                new CopyQueue(directory, placement, Duration.ZERO),
                Schedule.MANUAL,
                Duration.ZERO,
                now);
        moves.toCall(leader, now).stream()
                .filter(this::isUp)
                .forEach(server -> moves.rollCall().noteAnswer(server, Answer.SOUND, now));
        return moves.tend(leader, now);
    }

    private record Leader(int self, List<Integer> voters, SetLiveness liveness) implements Moves.Leader {
        @Override
        public boolean leads() {
            return true;
        }

        @Override
        public boolean votersSettled() {
            return true;
        }

        @Override
        public long keptUpMillis(int follower) {
            return follower != self && liveness.isUp(follower) ? 0 : -1;
        }
    }
}
