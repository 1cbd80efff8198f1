package io.tailwatch.transport.links;

import static io.tailwatch.transport.links.LocalNetworks.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Schedule;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.MemberList;
import io.tailwatch.transport.Topic;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LivenessTest {
    /** Where no healthy server may be suspected. The allowed silence then lasts longer than a busy machine stalls. */
    private static final int SLOWER_BY = 5;

    private final ClusterConfig config = LocalNetworks.config(3, 1, 6, Schedule.WALL);
    private final LocalNetworks networks;
    private final Relays relays = new Relays();
    private final SlowClock clock = new SlowClock();

    LivenessTest(@TempDir Path folder) {
        networks = new LocalNetworks(folder);
    }

    @AfterEach
    void stop() {
        networks.close();
        relays.close();
    }

    @Test
    void followsServersAsTheyStopAndReturn() {
        start(0);
        assertThat(liveness(0).hasMajority()).isFalse();
        start(1);
        start(2);
        networks.awaitAllUp();
        liveness(2).announce("mood", new byte[] {7});
        await("the announcement", () -> liveness(0).announced(2, "mood").isPresent());
        assertThat(liveness(0).announced(2, "mood").orElseThrow()).containsExactly(7);

        networks.stop(2);
        await("2 down", () -> !liveness(0).isUp(2));
        await("2 ended", () -> liveness(0).hasEnded(2));
        assertThat(liveness(0).hasEnded(1)).isFalse();
        assertThat(liveness(0).hasMajority()).isTrue();
        networks.stop(1);
        await("no majority", () -> !liveness(0).hasMajority());
        start(2);
        networks.awaitAllUp();
        assertThat(liveness(0).announced(2, "mood")).isEmpty();
    }

    @Test
    void oneWayLossCostsTheMajorityAndHeals() {
        config.members().forEach(member -> networks.start(relays.seenBy(member.id(), config), member, clock));
        for (boolean deaf : new boolean[] {true, false}) {
            networks.awaitAllUp();
            clock.setSlowerBy(SLOWER_BY);
            for (int other = 1; other < 3; other++) {
                relays.cut(deaf ? other : 0, deaf ? 0 : other);
            }
            await(
                    "0 cut off",
                    () -> !liveness(0).hasMajority()
                            && !liveness(0).isUp(1)
                            && !liveness(1).isUp(0));
            assertThat(liveness(1).isUp(2)).isTrue();
            clock.setSlowerBy(1);
            relays.heal();
        }
        networks.awaitAllUp();
    }

    @Test
    void oneEndOfABrokenLinkStandsAsideUntilItHeals() {
        config.members().forEach(member -> networks.start(relays.seenBy(member.id(), config), member, clock));
        networks.awaitAllUp();
        clock.setSlowerBy(SLOWER_BY);
        relays.cut(0, 2);
        await("2 aside", () -> !liveness(2).hasMajority() && !liveness(1).isUp(2));
        assertThat(liveness(0).hasMajority()).isTrue();
        assertThat(liveness(1).isUp(0)).isTrue();
        clock.setSlowerBy(1);
        relays.heal();
        networks.awaitAllUp();
    }

    @Test
    void onlyTheReplicasMessagesCrossACutAndTheyKeepTheirCaller() {
        config.members().forEach(member -> networks.start(relays.seenBy(member.id(), config), member, clock));
        networks.awaitAllUp();
        relays.cut(0, 2);
        for (int from : new int[] {0, 2}) {
            int to = 2 - from;
            for (Topic topic : List.of(Topic.REPLICAS, Topic.REPLICA_SEEDS, Topic.SAVE_POSITIONS)) {
                networks.get(to)
                        .serve(topic, (caller, _) -> CompletableFuture.completedFuture(new byte[] {(byte) caller}));
            }
            await("a bridge", () -> liveness(from).bridgeTo(to).isPresent());
            await("an answer", () -> callerSeenBy(to, from, Topic.REPLICAS) == from);
            await("a bulk answer", () -> callerSeenBy(to, from, Topic.REPLICA_SEEDS) == from);
            assertThat(callerSeenBy(to, from, Topic.SAVE_POSITIONS)).isEqualTo(-1);
            assertThat(liveness(from).isUp(to)).isFalse();
        }
        relays.cut(1, 2);
        await(
                "no bridge",
                () -> liveness(0).bridgeTo(2).isEmpty() && !liveness(0).standsAside(2));
    }

    private int callerSeenBy(int server, int caller, Topic topic) {
        return networks.get(caller)
                .call(server, topic, new byte[0], Duration.ofSeconds(1))
                .handle((reply, failure) -> failure == null ? (int) reply[0] : -1)
                .join();
    }

    @Test
    void aLargeClusterNoticesFaultsBetweenServersThatAreNoNeighbours() {
        ClusterConfig large = LocalNetworks.config(10, 1, 6, Schedule.WALL);
        large.members().forEach(member -> networks.start(relays.seenBy(member.id(), large), member));
        networks.awaitAllUp();
        relays.cut(0, 5);
        await("5 aside", () -> !liveness(5).hasMajority() && !liveness(1).isUp(5));
        relays.heal();
        for (boolean deaf : new boolean[] {true, false}) {
            networks.awaitAllUp();
            IntStream.range(1, 10).forEach(other -> relays.cut(deaf ? other : 0, deaf ? 0 : other));
            await(
                    "0 cut off",
                    () -> IntStream.range(0, 10).noneMatch(id -> liveness(id).isUp(0)));
            await("a witness", () -> liveness(5).verdict(0) == Liveness.Verdict.LOST);
            relays.heal();
        }
        networks.awaitAllUp();
        liveness(0).gossip("mood", new byte[] {7});
        await("the mention", () -> liveness(5).announced(0, "mood").isPresent());
    }

    @Test
    void aServerThatWakesHasNoMajorityAndBlamesNobody() {
        config.members().forEach(member -> start(member.id()));
        networks.awaitAllUp();
        var paused = new AtomicBoolean(true);
        var afterWaking = new CompletableFuture<List<Boolean>>();
        Liveness sleeper = liveness(0);
        networks.vertx(0).runOnContext(_ -> {
            while (paused.get()) {
                LockSupport.parkNanos(1_000_000);
            }
            boolean majority = sleeper.hasMajority();
            // Runs after the step that is overdue.
            networks.vertx(0)
                    .setTimer(1, _ -> afterWaking.complete(List.of(majority, sleeper.isUp(1), sleeper.isUp(2))));
        });
        try {
            await("the pause noticed", () -> !liveness(1).isUp(0) && !sleeper.hasMajority());
        } finally {
            paused.set(false);
        }
        assertThat(afterWaking.join()).containsExactly(false, true, true);
        networks.awaitAllUp();
    }

    @Test
    void oneWrongOrSteppingClockMovesNobodysTime() {
        var errorMillis = new AtomicLong(5000);
        // The time is only as good as the round trips are quick.
        clock.setSlowerBy(25);
        config.members().subList(1, 3).forEach(member -> networks.start(config, member, clock));
        networks.start(
                config, config.members().get(0), clock, () -> clock.instant().plusMillis(errorMillis.get()));
        networks.awaitAllUp();
        for (int round = 0; round < 3; round++) {
            errorMillis.set(-errorMillis.get());
            if (round == 2) {
                networks.stop(2);
                await("2 down", () -> !liveness(0).isUp(2));
            }
            // Once this has arrived, so has the stepped clock.
            byte[] mark = {(byte) round};
            liveness(0).announce("round", mark);
            await(
                    "a beat",
                    () -> liveness(1)
                            .announced(0, "round")
                            .filter(heard -> Arrays.equals(heard, mark))
                            .isPresent());
            for (int id = 0; id < 2; id++) {
                long before = clock.millis();
                long time = liveness(id).nowMillis();
                assertThat(time).isBetween(before - 100, clock.millis() + 100);
            }
        }
    }

    @Test
    void anOutdatedListGivesNoMajorityAndIsReplaced() {
        var grown = new ArrayList<>(config.members());
        IntStream.range(3, 7).forEach(id -> grown.add(LocalNetworks.member(id)));
        start(0);
        liveness(0).setMembers(4, grown);
        // Two of the three founders are up, but only two of seven members.
        start(1);
        await("the newer list", () -> {
            assertThat(liveness(1).hasMajority()).isFalse();
            return liveness(1).members().equals(grown)
                    && Files.exists(networks.dataDir(1).resolve("raft/members.json"));
        });

        networks.start(config, grown.get(5));
        networks.start(config, grown.get(6));
        networks.awaitAllUp();
        networks.stop(0);
        networks.stop(5);
        networks.stop(6);
        networks.stop(1);
        start(1);
        assertThat(liveness(1).members()).isEqualTo(grown);
    }

    @Test
    void aLoneServerIsSureOfItsTimeThoughAJoinerIsSilent() {
        ClusterConfig one = LocalNetworks.config(1, 1, 6, Schedule.WALL);
        List<Member> grown =
                List.of(one.members().getFirst(), LocalNetworks.member(1).withJoining(true));
        networks.start(one, grown.getFirst());
        liveness(0).setMembers(2, grown);
        await(
                "the joiner's loss",
                () -> liveness(0).members().equals(grown) && liveness(0).verdict(1) == Liveness.Verdict.LOST);

        await(
                "a sure time",
                () -> !liveness(0).mayBeAhead() && liveness(0).checkTime().getAsBoolean());
    }

    @Test
    void aJoinerNeitherCostsAMajorityNorMakesOne() {
        var grown = new ArrayList<>(config.members());
        IntStream.range(3, 5).forEach(id -> grown.add(LocalNetworks.member(id).withJoining(true)));
        start(0);
        liveness(0).setMembers(2, grown);
        start(1);
        await(
                "two of three",
                () -> liveness(1).members().equals(grown) && liveness(1).hasMajority());

        networks.start(config, grown.get(3));
        networks.start(config, grown.get(4));
        networks.awaitAllUp();
        networks.stop(1);
        await(
                "one of three",
                () -> IntStream.of(0, 3, 4).noneMatch(id -> liveness(id).hasMajority()));
    }

    @Test
    void nobodyWaitsForTheListToBeSaved(@TempDir Path dumps) throws IOException {
        start(0);
        try (var recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            liveness(0).setMembers(4, config.members().subList(0, 2));
            await("the file", () -> Files.exists(networks.dataDir(0).resolve("raft/members.json")));
            recording.dump(dumps.resolve("syncs.jfr"));
        }
        assertThat(RecordingFile.readAllEvents(dumps.resolve("syncs.jfr")))
                .isNotEmpty()
                .noneMatch(sync -> sync.getThread().getJavaThreadId()
                        == Thread.currentThread().threadId());
    }

    @Test
    void aBugOnTheNetworkThreadIsUncaught() {
        var uncaught = new CompletableFuture<Throwable>();
        start(0);
        liveness(0).onVerdict(() -> {
            Thread.currentThread().setUncaughtExceptionHandler((_, bug) -> uncaught.complete(bug));
            throw new IllegalStateException("planted");
        });
        start(1);
        assertThat(uncaught.thenApply(Throwable::getMessage))
                .succeedsWithin(Duration.ofSeconds(30))
                .isEqualTo("planted");
    }

    @Test
    void aHugeIdThatAnEarlierReleaseSavedIsLeftOut() {
        var grown = new ArrayList<>(config.members());
        grown.add(LocalNetworks.member(3));
        grown.add(LocalNetworks.member(2_000_000_000));
        new MemberFile(networks.dataDir(0), config).save(new MemberList(2, grown));
        start(0);
        assertThat(liveness(0).members()).isEqualTo(grown.subList(0, 4));

        liveness(0).setMembers(3, grown);
        assertThat(liveness(0).members()).isEqualTo(grown.subList(0, 4));
    }

    @Test
    void aDamagedListCountsAsNone() throws IOException {
        start(0);
        liveness(0).setMembers(4, config.members().subList(0, 1));
        await("a majority of one", () -> liveness(0).hasMajority());
        networks.stop(0);
        Path file = networks.dataDir(0).resolve("raft/members.json");
        Files.writeString(file, Files.readString(file).replace("\"version\":4", "\"version\":5"));
        start(0);
        assertThat(liveness(0).members()).isEqualTo(config.members());
    }

    private void start(int id) {
        networks.start(config, config.members().get(id));
    }

    private Liveness liveness(int id) {
        return networks.get(id).liveness();
    }
}
