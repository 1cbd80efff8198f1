package io.tailwatch.consensus.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.Run;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every step of a change is safe by itself, in every cluster of up to twelve servers. A cluster is written as a letter for
 * each server's zone.
 */
class EveryPlacementTest {
    private static final int MOST_SERVERS = 12;

    /** Repairs take most of the time, so those of clusters with more zones are left to {@code -Dzones=12}. */
    private static final int MOST_ZONES_REPAIRED = Integer.getInteger("zones", 3);

    private record Stage(int group, List<Integer> voters) {}

    @ParameterizedTest
    @CsvSource({"3, 5", "5, 3"})
    void theReplicasChange(int from, int to) {
        inEveryCluster(5, MOST_SERVERS, from, (cluster, zones) -> cluster.change(zones, to, Set.of()));
    }

    @ParameterizedTest
    @CsvSource({"3, a", "3, z", "3, abc", "5, a", "5, z", "5, abc"})
    void serversAreAdded(int replicas, String added) {
        inEveryCluster(
                replicas,
                MOST_SERVERS - added.length(),
                replicas,
                (cluster, zones) -> cluster.change(zones + added, replicas, Set.of()));
    }

    @ParameterizedTest
    @CsvSource({"3, 1", "3, 2", "5, 1", "5, 2"})
    void serversRetire(int replicas, int count) {
        inEveryCluster(
                replicas + count,
                MOST_SERVERS,
                replicas,
                (cluster, zones) ->
                        cluster.change(zones, replicas, count == 1 ? Set.of(0) : Set.of(1, zones.length() - 1)));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void nothingChangesButTheLoss(int replicas) {
        inEveryCluster(replicas, MOST_SERVERS, replicas, (_, _) -> {});
    }

    /** Each group has given up one of the two by itself, and the other cannot take the last slot. */
    @ParameterizedTest
    @CsvSource({"------, 3", "------, 4", "abccab, 2", "abccab, 3"})
    void eitherOfTwoDeadServersCanRetireFirst(String zones, int retiring) {
        var cluster = new PlacedCluster(zones, 5);
        Set<Integer> dead = zones.startsWith("-") ? Set.of(3, 4) : Set.of(2, 3);
        cluster.lose(dead);
        cluster.giveUpTheLost();
        cluster.change(zones, 5, Set.of(retiring));
        List<Integer> working = cluster.servers().stream().filter(cluster::isUp).toList();

        for (int group = 0; group < cluster.groups; group++) {
            List<Integer> voters =
                    Stream.concat(working.stream(), Stream.of(retiring)).toList();
            assertThat(cluster.course(group, voters).getLast()).isEqualTo(working);
        }
    }

    @Test
    void threeServersBeginAGenerationWhoseMajorityIsThree() {
        var cluster = new PlacedCluster("-----", 3);
        cluster.change("-----", 5, Set.of());
        cluster.lose(Set.of(0, 1));

        assertThat(cluster.foundersFor(0))
                .hasSize(4)
                .contains(new Run(2, 1), new Run(3, 1), new Run(4, 1))
                .containsAnyOf(Run.absent(0), Run.absent(1));
        cluster.lose(Set.of(0, 1, 2));
        assertThat(cluster.foundersFor(0)).isEmpty();
    }

    private static void inEveryCluster(int least, int most, int replicas, BiConsumer<PlacedCluster, String> change) {
        IntStream.rangeClosed(least, most).boxed().flatMap(EveryPlacementTest::clusters).toList().parallelStream()
                .forEach(zones -> {
                    try {
                        check(new PlacedCluster(zones, replicas), cluster -> change.accept(cluster, zones));
                    } catch (AssertionError broken) {
                        throw new AssertionError("in " + zones + ": " + broken.getMessage(), broken);
                    }
                });
    }

    /** Every way to divide the servers among zones, with ids that go zone by zone, and round the zones. */
    private static Stream<String> clusters(int servers) {
        return divisions(servers, servers, 'a')
                .flatMap(zones -> Stream.of(zones, inTurn(zones)))
                .distinct();
    }

    private static Stream<String> divisions(int servers, int largest, char zone) {
        return servers == 0
                ? Stream.of("")
                : IntStream.rangeClosed(1, Math.min(servers, largest))
                        .boxed()
                        .flatMap(size -> divisions(servers - size, size, (char) (zone + 1))
                                .map(rest -> String.valueOf(zone).repeat(size) + rest));
    }

    private static String inTurn(String zones) {
        return IntStream.range(0, zones.length())
                .boxed()
                .sorted(Comparator.comparingInt(server -> server - zones.indexOf(zones.charAt(server))))
                .map(server -> zones.substring(server, server + 1))
                .collect(Collectors.joining());
    }

    private static void check(PlacedCluster cluster, Consumer<PlacedCluster> change) {
        List<Stage> before = IntStream.range(0, cluster.groups)
                .mapToObj(group -> new Stage(group, cluster.wanted(group)))
                .toList();
        change.accept(cluster);
        List<Stage> stages = before.stream()
                .flatMap(start -> follow(cluster, start).stream().map(voters -> new Stage(start.group, voters)))
                .toList();
        List<Integer> sizes = cluster.zones().sizes(cluster.servers());
        for (Set<Integer> lost : losses(cluster)) {
            cluster.lose(lost);
            if (!cluster.mostAreUp(cluster.servers())) {
                continue;
            }
            checkRenewal(cluster);
            if (sizes.size() <= MOST_ZONES_REPAIRED || sizes.getFirst() == 1) {
                checkRepair(
                        cluster,
                        stages.stream()
                                .filter(stage -> cluster.mostAreUp(stage.voters))
                                .toList());
            }
        }
    }

    /** A zone of each size, and two servers: of one zone, and of two. */
    private static Set<Set<Integer>> losses(PlacedCluster cluster) {
        List<Integer> servers = cluster.servers();
        Collection<Set<Integer>> zones = servers.stream()
                .collect(Collectors.groupingBy(cluster.zones()::nameOf, Collectors.toSet()))
                .values();
        Set<Set<Integer>> losses = new HashSet<>(zones.stream()
                .collect(Collectors.toMap(Set::size, Function.identity(), (first, _) -> first))
                .values());
        losses.addAll(List.of(Set.of(0, 1), Set.of(0, servers.getLast())));
        return losses;
    }

    private static void checkRenewal(PlacedCluster cluster) {
        for (int shard = 0; shard < cluster.groups - 1; shard++) {
            List<Integer> founders =
                    cluster.foundersFor(shard).stream().map(Run::server).toList();
            require(cluster.mostAreUp(founders), "a new generation can begin", founders);
            require(founders.size() / 2 == cluster.replicas() / 2, "its majority is as promised", founders);
        }
    }

    /** As the servers have just gone, when they have been given up, and when they are back. */
    private static void checkRepair(PlacedCluster cluster, List<Stage> stages) {
        List<Stage> waiting = settle(cluster, stages);
        cluster.giveUpTheLost();
        List<Stage> repaired = settle(cluster, waiting);
        for (Stage stage : repaired) {
            List<Integer> heirs =
                    cluster.wanted(stage.group).stream().filter(cluster::isUp).toList();
            // A retirement waits rather than leave a majority of fewer disks.
            if (heirs.size() >= cluster.replicas() - 1 || stage.voters.stream().noneMatch(cluster::isRetiring)) {
                require(stage.voters.containsAll(heirs), "it has all of " + heirs, stage);
                require(
                        stage.voters.stream().noneMatch(voter -> cluster.isRetiring(voter) && !cluster.isUp(voter)),
                        "a dead server can retire",
                        stage);
            }
        }
        cluster.lose(Set.of());
        var _ = settle(cluster, repaired);
    }

    private static List<Stage> settle(PlacedCluster cluster, List<Stage> stages) {
        return stages.stream()
                .map(stage -> new Stage(stage.group, follow(cluster, stage).getLast()))
                .distinct()
                .toList();
    }

    /** Checks each step from those voters on. */
    private static List<List<Integer>> follow(PlacedCluster cluster, Stage start) {
        List<List<Integer>> course = cluster.course(start.group, start.voters);
        List<Integer> wanted = cluster.wanted(start.group);
        boolean allUp = cluster.servers().stream().allMatch(cluster::isUp);
        List<Object> shown = List.of(
                course,
                "for",
                wanted,
                "up:",
                cluster.servers().stream().filter(cluster::isUp).toList());
        for (int step = 1; step < course.size(); step++) {
            List<Integer> before = course.get(step - 1);
            List<Integer> after = course.get(step);
            require(cluster.mostAreUp(after), "most voters are up", shown);
            require(
                    after.size() / 2 >= Math.min(before.size(), cluster.replicas()) / 2,
                    "an entry is on as many disks as before, or as promised",
                    shown);
            require(
                    !zoneCommitsAlone(cluster, after)
                            || zoneCommitsAlone(cluster, before)
                            || zoneCommitsAlone(cluster, wanted),
                    "no zone commits alone",
                    shown);
            if (allUp) {
                require(after.size() >= Math.min(before.size(), wanted.size()), "as many may be lost as before", shown);
                require(
                        cluster.zones().leaveAMajority(after)
                                || !cluster.zones().leaveAMajority(before)
                                || !cluster.zones().leaveAMajority(wanted),
                        "the group goes on without any zone",
                        shown);
            }
        }
        require(!allUp || Set.copyOf(course.getLast()).equals(Set.copyOf(wanted)), "it ends in place", shown);
        return course;
    }

    private static boolean zoneCommitsAlone(PlacedCluster cluster, List<Integer> voters) {
        return cluster.zones().sizes(voters).getFirst() > voters.size() / 2;
    }

    /** AssertJ would take most of the test's time. */
    private static void require(boolean holds, String rule, Object shown) {
        if (!holds) {
            throw new AssertionError("not true that " + rule + ": " + shown);
        }
    }
}
