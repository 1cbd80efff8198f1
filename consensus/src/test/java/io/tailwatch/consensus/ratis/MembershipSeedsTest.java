package io.tailwatch.consensus.ratis;

import static io.tailwatch.consensus.ratis.TestCluster.SHARD;
import static io.tailwatch.consensus.ratis.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.Groups;
import io.tailwatch.runtime.disk.DurableFiles;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.MemberList;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Voters change on real Ratis while entries are committed and faults overlap. A seed decides the steps, but not the servers'
 * timing. {@code -Dseeds=A-B} and {@code -Drounds=N} make a longer run.
 */
@Execution(ExecutionMode.CONCURRENT)
class MembershipSeedsTest {
    private enum Change {
        REPLICAS,
        ZONES,
        RETIREMENT
    }

    private enum Fault {
        CRASH,
        CRASH_OF_LEADER,
        POWER_CUT,
        EMPTY_DISK,
        ROLLED_BACK_DISK,
        MUTE,
        CUT_OFF,
        /** Every server forgets who retires, as one does that has started and not yet read the control log. */
        UNKNOWN_PLACEMENT
    }

    private interface Cure {
        void run() throws IOException;
    }

    private static final Tuning IMPATIENT = TestCluster.tuning(Duration.ofMillis(500), Duration.ofSeconds(3));
    private static final int SERVERS = 7;
    private static final int SHARDS = 2;
    private static final int ENTRY_BYTES = 2000;
    private static final int LONGEST_STEP_MILLIS = 600;
    private static final Duration SEVERAL_ELECTIONS = Duration.ofSeconds(4);

    @TempDir
    Path folder;

    static LongStream seeds() {
        String[] ends = System.getProperty("seeds", "0-1").split("-", 2);
        return LongStream.rangeClosed(Long.parseLong(ends[0]), Long.parseLong(ends[ends.length - 1]));
    }

    /** The cluster itself fails the test if an entry comes after a gap, or a server stops itself. */
    @ParameterizedTest
    @MethodSource("seeds")
    void noEntryIsLostAndEveryChangeEnds(long seed) throws IOException {
        play(seed, new TestCluster(folder, SERVERS, SHARDS, IMPATIENT).behindRelays());
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void norWhileAppendsArePipelined(long seed) throws IOException {
        play(seed, new TestCluster(folder, SERVERS, SHARDS, IMPATIENT).distant());
    }

    private static void play(long seed, TestCluster cluster) throws IOException {
        try (cluster) {
            var play = new Play(cluster, new SplittableRandom(seed));
            try {
                for (int round = 0; round < Integer.getInteger("rounds", 2); round++) {
                    play.round();
                    play.rollBackBesideLaggards((seed + round) % 2 == 0);
                }
            } catch (AssertionError broken) {
                throw new AssertionError("seed %d, after %s: %s".formatted(seed, play.steps, play.views()), broken);
            }
        }
    }

    private static final class Play {
        final List<String> steps = new ArrayList<>();

        private final TestCluster cluster;
        private final SplittableRandom random;
        private final List<Member> members;
        private final Set<Integer> down = new HashSet<>();
        private final List<Cure> cures = new ArrayList<>();
        private final List<CompletableFuture<Void>> writers = new CopyOnWriteArrayList<>();
        private Set<Integer> retiring = Set.of();
        private long version;
        private int replicas = ClusterConfig.USUAL_REPLICAS;
        private boolean hasHarmedADisk;
        private volatile boolean writes;

        Play(TestCluster cluster, SplittableRandom random) {
            this.cluster = cluster;
            this.random = random;
            members = new ArrayList<>(cluster.config.members());
            cluster.startAll();
            settle();
        }

        void round() throws IOException {
            writes = true;
            groups().forEach(group ->
                    writers.add(CompletableFuture.runAsync(() -> write(group), Thread::startVirtualThread)));
            try {
                for (int step = 0; step < 8; step++) {
                    if (step % 4 == 0) {
                        change(any(List.of(Change.values())));
                    } else if (!cures.isEmpty() && random.nextInt(3) == 0) {
                        cures.remove(random.nextInt(cures.size())).run();
                    } else {
                        inject(any(List.of(Fault.values())));
                    }
                    // So that the next step lands anywhere in what this one has set off.
                    LockSupport.parkNanos(Duration.ofMillis(random.nextInt(LONGEST_STEP_MILLIS))
                            .toNanos());
                }
                cureAll();
            } finally {
                writes = false;
            }
            settle();
        }

        /**
         * A bare majority holds the newest entries, and one of it forgets them. With those that lag it is then a majority, and
         * only its fence keeps it from electing one of them.
         *
         * @param holdersAnswer whether the rest of that majority is there to give it a fence
         */
        void rollBackBesideLaggards(boolean holdersAnswer) throws IOException {
            int leader = cluster.leader(SHARD);
            List<Integer> followers = cluster.get(leader).voters(SHARD).stream()
                    .filter(voter -> voter != leader)
                    .toList();
            List<Integer> laggards = followers.subList(0, followers.size() / 2);
            int forgetful = followers.getLast();
            List<Integer> holders = Stream.concat(Stream.of(leader), followers.stream())
                    .filter(voter -> voter != forgetful && !laggards.contains(voter))
                    .toList();
            steps.add("ROLLED_BACK_DISK %d beside %s, and %s hold more".formatted(forgetful, laggards, holders));
            Path snapshot = cluster.snapshot(forgetful);
            cluster.refuse((to, request) -> laggards.contains(to)
                    && Messenger.kind(request) == Messenger.Kind.APPEND
                    && Messenger.group(request) == SHARD);
            cluster.commit(SHARD, 3, ENTRY_BYTES);
            cluster.gag(holders);
            cluster.stop(forgetful);
            if (!holdersAnswer) {
                holders.forEach(this::crash);
            }
            cluster.rollBack(forgetful, snapshot);
            cluster.start(forgetful);
            cluster.refuse((_, _) -> false);
            LockSupport.parkNanos(SEVERAL_ELECTIONS.toNanos());
            cluster.gag(List.of());
            cureAll();
            settle();
        }

        private void cureAll() throws IOException {
            while (!cures.isEmpty()) {
                cures.removeFirst().run();
            }
        }

        private void write(int group) {
            while (writes) {
                cluster.commit(group, 1, ENTRY_BYTES);
                LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
            }
        }

        private void change(Change change) {
            switch (change) {
                case REPLICAS -> replicas = ClusterConfig.USUAL_REPLICAS + ClusterConfig.MOST_REPLICAS - replicas;
                case ZONES -> members.replaceAll(member -> member.inZone("zone-" + random.nextInt(4)));
                case RETIREMENT ->
                    retiring = members.size() > ClusterConfig.MOST_REPLICAS ? Set.of(any(ids())) : retiring;
            }
            steps.add("%s to %d replicas without %s".formatted(change, replicas, retiring));
            version += change == Change.RETIREMENT ? 0 : 1;
            tell();
        }

        /** As the control log does. */
        private void tell() {
            for (int server : up()) {
                liveness(server).setMembers(new MemberList(version, members, replicas));
                cluster.get(server).place(retiring, Set.of());
            }
        }

        private void inject(Fault fault) throws IOException {
            int drawn = any(ids());
            int server =
                    fault == Fault.CRASH_OF_LEADER ? cluster.findLeader(SHARD).orElse(drawn) : drawn;
            boolean harmsADisk = fault == Fault.EMPTY_DISK || fault == Fault.ROLLED_BACK_DISK;
            // Only one disk at a time is promised.
            if (down.contains(server) || (harmsADisk && hasHarmedADisk)) {
                return;
            }
            hasHarmedADisk |= harmsADisk;
            steps.add(fault + " " + server);
            switch (fault) {
                case CRASH, CRASH_OF_LEADER -> crash(server);
                case POWER_CUT -> up().forEach(this::crash);
                case EMPTY_DISK -> {
                    crash(server);
                    DurableFiles.deleteTree(cluster.disk(server));
                }
                case ROLLED_BACK_DISK -> {
                    Path snapshot = cluster.snapshot(server);
                    LockSupport.parkNanos(Duration.ofMillis(LONGEST_STEP_MILLIS).toNanos());
                    crash(server);
                    cluster.rollBack(server, snapshot);
                }
                case MUTE -> {
                    cluster.mute(server);
                    cures.add(() -> cluster.unmute(server));
                }
                case CUT_OFF -> {
                    cluster.cutOff(server);
                    cures.add(cluster::heal);
                }
                case UNKNOWN_PLACEMENT -> cluster.all().forEach(each -> each.place(Set.of(), Set.of()));
            }
        }

        /** It starts again knowing only what its disk and its peers tell it. */
        private void crash(int server) {
            cluster.stop(server);
            down.add(server);
            cures.add(() -> {
                steps.add("start " + server);
                cluster.start(server);
                down.remove(server);
            });
        }

        private void settle() {
            tell();
            await("the writers' last entries", () -> writers.stream().allMatch(CompletableFuture::isDone));
            assertThat(writers).allMatch(writer -> !writer.isCompletedExceptionally());
            groups().forEach(group -> cluster.commit(group, 1, ENTRY_BYTES));
            await("every replica in place", () -> cluster.all().stream().allMatch(this::isSettled));
            for (int group : groups().toArray()) {
                List<Integer> voters = cluster.get(cluster.leader(group)).voters(group);
                await(
                        "all entries of group " + group,
                        () -> voters.stream()
                                .filter(cluster.get(cluster.leader(group)).voters(group)::contains)
                                .allMatch(voter -> cluster.tally(voter, group).count() == cluster.acknowledged(group)));
            }
            hasHarmedADisk = false;
            for (int server : retiring) {
                cluster.stop(server);
                members.removeIf(member -> member.id() == server);
                version++;
            }
            retiring = Set.of();
            tell();
        }

        private boolean isSettled(RatisGroups server) {
            return server.problems().isEmpty()
                    && retiring.stream().noneMatch(server::holdsReplicas)
                    && groups().allMatch(group -> server.isInPlace(group)
                            && server.voters(group).size() == (group == Groups.CONTROL ? 5 : replicas));
        }

        List<String> views() {
            return up().stream()
                    .map(cluster::get)
                    .map(server -> "%n%s %s"
                            .formatted(
                                    groups().mapToObj(group ->
                                                    server.leader(group).orElse(-1) + " leads " + server.voters(group)
                                                            + server.replicas(group))
                                            .toList(),
                                    server.problems()))
                    .toList();
        }

        private Liveness liveness(int server) {
            return cluster.networks.get(server).liveness();
        }

        private static IntStream groups() {
            return IntStream.rangeClosed(0, SHARDS);
        }

        private List<Integer> ids() {
            return members.stream().map(Member::id).toList();
        }

        private List<Integer> up() {
            return ids().stream().filter(server -> !down.contains(server)).toList();
        }

        private <T> T any(List<T> choice) {
            return choice.get(random.nextInt(choice.size()));
        }
    }
}
