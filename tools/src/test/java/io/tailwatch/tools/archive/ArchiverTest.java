package io.tailwatch.tools.archive;

import static io.tailwatch.tools.archive.Town.query;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Result;
import io.tailwatch.model.ShardTick.Mark;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.LogDescription;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An archive follows mock clusters, and its incidents are compared with the oracle. */
class ArchiverTest extends ArchiverFixture {
    private void makeAway(Mark mark) {
        first.marks = (shard, tick) -> shard == 1 && tick >= 50 && tick <= 80 ? mark : Mark.WHOLE;
    }

    @Test
    void goesOnWithoutAShardAndFillsTheHoleWhenItReturnsAlsoAfterARestart() throws Exception {
        makeAway(Mark.AWAY);
        start();
        closeAndAwait(first, 1, 300);
        assertThat(said).contains("Shard 1 is away for ticks 50 to 80. The archive goes on, and asks again");
        assertRefused(40, 100, "missing ticks 50 to 80 of shard 1,");
        assertRefused(94, 100, "missing tick 80 of shard 1,");
        assertRight(10, 49);
        assertRight(95, 300);

        stop();
        makeAway(Mark.WHOLE);
        start();
        awaitSaying("Got ticks 50 to 80 of shard 1");

        assertRight(10, 300);
        assertThat(said).noneMatch(line -> line.contains("Missed"));
    }

    @Test
    void saysWhatItMissedOfAShardThatNeverReturns() throws Exception {
        makeAway(Mark.AWAY);
        start();
        closeAndAwait(first, 1, 100);

        makeAway(Mark.GONE);

        awaitSaying("Missed ticks 50 to 80 of shard 1");
        assertRefused(60, 61, "missing ticks 50 to 61 of shard 1,");
        assertThat(archive.path().resolve("shard-1.awaited.json")).doesNotExist();
    }

    @Test
    void anAbsentShardHoldsUpNeitherTheOthersNorTheQueries() throws Exception {
        first.marks = (shard, tick) -> shard == 1 && tick >= 20 ? Mark.AWAY : Mark.WHOLE;
        first.queries = List.of(query(5, 10, 30L));
        first.closed = 400;
        start();
        await(() -> archive.first().exists()
                && archive.first().list().get(Series.QUERIES).lastTick(false).orElse(-1) == 400
                && archive.first().list().get(Series.ofShard(2)).lastTick(true).orElse(-1) == 400);

        first.queries = List.of();
        first.forgottenThrough = 160;
        first.marks = (shard, tick) -> shard != 1 && tick < 175 ? Mark.GONE : Mark.WHOLE;
        closeAndAwait(first, 1, 401);

        assertThat(results(0, 401)).isEqualTo(town.results(WINDOW, Town::traffic, 5, 10, 30));
    }

    @Test
    void saysWhatItMissedWhileItWasStoppedAndGuessesNoEnd() throws Exception {
        first.marks = (_, tick) -> tick < 3 ? Mark.GONE : Mark.WHOLE;
        start();
        closeAndAwait(first, 1, 40);
        stop();
        assertThat(said).noneMatch(line -> line.contains("Missed"));

        first.marks = (shard, tick) -> shard == 0 && tick < 60 ? Mark.GONE : Mark.WHOLE;
        first.queries = List.of();
        first.forgottenThrough = 50;
        first.closed = 100;
        start();
        awaitArchived(1, 100);

        assertThat(said)
                .contains(
                        "Missed ticks 41 to 59 of shard 0, which had left the cluster's log",
                        "Missed any queries that ended in ticks 41 to 50, which the cluster had forgotten");
        assertRight(17, 40);
        assertRefused(17, 41, "missing tick 41 of shard 0");
    }

    @Test
    void anEndInTheLastTickOfAFileIsKept() throws Exception {
        start();
        closeAndAwait(first, 1, 119);
        first.queries = List.of(query(5, 10, 119L));
        closeAndAwait(first, 1, 130);

        assertThat(results(100, 130)).hasSize(20);
    }

    private static PositionBatch stoppedFrom41To60(long tick) {
        return tick > 40 && tick <= 60 ? new PositionBatch.Builder(tick).build() : Town.traffic(tick);
    }

    @Test
    void ticksThatARollbackMayHaveEmptiedAreNoEvidence() throws Exception {
        first.marks = (shard, tick) -> tick > 40 - shard && tick <= 60 ? Mark.LEAPT : Mark.WHOLE;
        start();
        closeAndAwait(first, 1, 100);

        assertRefused(50, 50, "no shard was running in tick 50");
        assertRefused(30, 70, "no shard was running in ticks 39 to 60");
        assertRight(10, 38);
        assertRight(75, 100);
    }

    @Test
    void anOutageThatTheArchiveSawOrThatSparedAShardIsAnswered() throws Exception {
        first.marks = (shard, tick) -> (tick > 40 && tick <= 60) || (tick > 80 && shard > 0) ? Mark.LEAPT : Mark.WHOLE;
        nowMillis = 42_000;
        start();
        closeAndAwait(first, 1, 40);
        sufferOutage();
        closeAndAwait(first, 1, 100);

        assertThat(results(30, 80)).isEqualTo(town.results(WINDOW, ArchiverTest::stoppedFrom41To60, 5, 30, 80));
        assertThat(results(81, 100)).hasSize(20);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anOutageLastsThroughTicksThatAreSealedOneByOneIfTheyAreEmpty(boolean areEmpty) throws Exception {
        first.positions = areEmpty ? ArchiverTest::stoppedFrom41To60 : Town::traffic;
        first.marks = (_, tick) -> (tick > 40 && tick <= 46) || (tick > 50 && tick <= 60) ? Mark.LEAPT : Mark.WHOLE;
        nowMillis = 42_000;
        start();
        closeAndAwait(first, 1, 40);
        sufferOutage();
        closeAndAwait(first, 1, 100);

        if (areEmpty) {
            assertThat(results(30, 80)).isEqualTo(town.results(WINDOW, ArchiverTest::stoppedFrom41To60, 5, 30, 80));
        } else {
            assertRefused(30, 80, "no shard was running in ticks 51 to 60");
        }
    }

    private void sufferOutage() throws Exception {
        atAddress = null;
        awaitSaying("Waiting for tick 41");
        nowMillis = Long.MAX_VALUE;
        Thread.sleep(Holdings.QUICKEST_ROLLBACK);
        atAddress = first;
    }

    @Test
    void anArchiveThatWasOnlyCutOffHasNotSeenTheShardsStop() throws Exception {
        nowMillis = 42_000;
        start();
        closeAndAwait(first, 1, 40);
        first.marks = (_, tick) -> tick > 30 && tick <= 60 ? Mark.LEAPT : Mark.WHOLE;
        sufferOutage();
        closeAndAwait(first, 1, 100);

        assertRight(10, 40);
        assertRefused(10, 100, "no shard was running in ticks 41 to 60");
    }

    @Test
    void afterARollbackTheQueriesAreThoseThatTheClusterThenHas() throws Exception {
        first.queries = List.of(query(5, 10, 30L), query(6, 31, null));
        start();
        closeAndAwait(first, 1, 40);
        atAddress = null;
        awaitSaying("Waiting for tick 41");
        Thread.sleep(Holdings.QUICKEST_ROLLBACK);
        first.queries = List.of(query(5, 10, null));
        first.closed = 100;
        atAddress = first;
        awaitArchived(1, 100);

        assertThat(incident(OptionalInt.empty(), 31, 40).query().rider()).isEqualTo(6);
        assertRight(70, 100);
        assertRefused(35, 45, "2 queries had the id 7");
    }

    @ParameterizedTest
    @ValueSource(strings = {"wall", "manual"})
    void anIncidentGivesTheLengthOfItsTicksOnlyIfTheyAreTimes(String clock) throws Exception {
        first.clock = clock;
        start();
        closeAndAwait(first, 1, 90);

        Incident incident = incident(OptionalInt.empty(), 80, 90);

        JsonNode paths = Json.read(incident.findings(incident.results()).geoJson(), JsonNode.class);
        assertThat(paths.path("tick_ms").asLong()).isEqualTo(clock.equals("wall") ? 1000 : 0);
    }

    @Test
    void aManualClockThatGoesBackStopsIt() throws Exception {
        first.clock = "manual";
        start();
        closeAndAwait(first, 1, 40);

        first.closed = 20;

        assertThatThrownBy(run::get).hasMessageContaining("gone back from tick 40 to 20");
    }

    @Test
    void stopsAtAClusterOfAnotherLineage() throws Exception {
        start();
        closeAndAwait(first, 1, 40);
        MockCluster stranger = new MockCluster("b", town.fingerprint(), WINDOW, 3, Town::traffic);
        stranger.closed = 100;

        atAddress = stranger;

        assertThatThrownBy(run::get).hasMessageContaining("archive of another cluster");
        assertRefused(30, 41, "missing tick 41,");
    }

    @Test
    void aSecondFoundingFromTheSameFilesIsKeptApart() throws Exception {
        start();
        closeAndAwait(first, 1, 40);
        MockCluster again = new MockCluster("a", town.fingerprint(), WINDOW, 3, Town::traffic);
        again.history = "again";
        again.queries = List.of(query(6, 10, null));
        again.closed = 50;
        atAddress = again;
        awaitArchived(2, 50);
        closeAndAwait(again, 2, 70);

        assertRight(10, 40);
        assertThat(incident(OptionalInt.empty(), 51, 70).query().rider()).isEqualTo(6);
        assertRefused(45, 50, "only from tick 51");
    }

    @Test
    void findsTheSuccessorOfASwitchAndAnswersAcrossItWithAnotherMapWindowAndShards() throws Exception {
        start();
        closeAndAwait(first, 1, 90);
        MockCluster next = successor(otherTown, 20, 100, 30);
        next.queries = List.of(query(5, 10, 140L));
        first.handOver(next, 100, serve(() -> next));
        closeAndAwait(first, 1, 99);
        awaitSaying("Cluster b is kept in");
        atAddress = null;
        stop();
        start();
        closeAndAwait(next, 2, 150);

        List<String> expected = new ArrayList<>(town.results(WINDOW, Town::traffic, 5, 80, 99));
        expected.addAll(otherTown.results(20, Town::traffic, 5, 100, 140));
        assertThat(results(80, 150)).isEqualTo(expected);
        Incident incident = incident(OptionalInt.empty(), 80, 150);
        JsonNode rider = Json.read(incident.findings(incident.results()).geoJson(), JsonNode.class)
                .at("/features/0/properties");
        assertThat(rider.get("ticks").valueStream().map(JsonNode::asLong).toList())
                .isSorted()
                .doesNotHaveDuplicates()
                .anyMatch(tick -> tick < 100)
                .anyMatch(tick -> tick >= 100);
        assertThatThrownBy(
                        () -> new Incident(archive, OptionalInt.empty(), List.of(town.folder()), "7", 80, 150, false))
                .hasMessageContaining("had in ticks 100 to 140; give --graph for each");
    }

    @Test
    void goesBackWithAClusterThatFollowsItsSuccessorAndTakesOverAgain() throws Exception {
        MockCluster next = successor(otherTown, WINDOW, 100, 0);
        next.tenure = new LogDescription.Tenure("following", null, 0L, null);
        start(serve(() -> next));
        closeAndAwait(first, 1, 69);
        assertThat(archive.folders()).hasSize(1);
        first.handOver(next, 100);
        closeAndAwait(first, 1, 99);
        next.takeOver(first, 100, 0);
        first.tenure = new LogDescription.Tenure("following", null, 0L, null);
        first.closed = 150;
        closeAndAwait(next, 2, 150);
        next.handOver(first, 200);
        closeAndAwait(next, 2, 199);
        first.takeOver(next, 200, 0);
        closeAndAwait(first, 3, 220);

        List<String> expected = new ArrayList<>(town.results(WINDOW, Town::traffic, 5, 90, 99));
        expected.addAll(otherTown.results(WINDOW, Town::traffic, 5, 100, 199));
        expected.addAll(town.results(WINDOW, Town::traffic, 5, 200, 220));
        assertThat(results(90, 220)).isEqualTo(expected);
    }

    @Test
    void aRestoreAtTheSameAddressLeavesTheOutageMissing() throws Exception {
        start();
        closeAndAwait(first, 1, 40);
        MockCluster restored = successor(town, WINDOW, 60, 60);
        atAddress = restored;
        closeAndAwait(restored, 2, 100);

        assertRight(10, 40);
        assertRight(74, 100);
        assertRefused(73, 100, "missing tick 59,");
        assertRefused(30, 80, "missing ticks 41 to 59,");
        assertRefused(50, 80, "missing ticks 50 to 59,");
    }

    @Test
    void aRestoreWithLongerTicksHasLowerOnesThatAreItsOwn() throws Exception {
        first.oldestTick = 200;
        first.marks = (_, tick) -> tick < 200 ? Mark.GONE : Mark.WHOLE;
        first.queries = List.of(query(5, 190, null));
        start();
        closeAndAwait(first, 1, 220);
        MockCluster restored = successor(town, WINDOW, 110, 110);
        restored.queries = List.of(query(5, 110, null));
        atAddress = restored;
        closeAndAwait(restored, 2, 140);

        assertRight(124, 140);
        assertRight(214, 220);
    }

    @Test
    void saysSoIfItGetsPositionsButNoQueries() throws Exception {
        first.listsQueries = false;
        first.closed = 40;
        start();

        awaitSaying("does not give the queries");

        assertRefused(20, 30, "missing ticks 20 to 30");
    }

    @Test
    void ticksThatTwoClustersServedAreAnsweredOnlyByName() throws Exception {
        first.clock = "manual";
        start();
        closeAndAwait(first, 1, 60);
        MockCluster restored = successor(town, WINDOW, 51, 51);
        LongFunction<PositionBatch> other = tick -> {
            PositionBatch moved = Town.traffic(tick <= 50 ? tick : tick + 1000);
            return new PositionBatch(tick, moved.vehicles(), moved.edgeIds(), moved.offsetsDm());
        };
        restored.clock = "manual";
        restored.positions = other;
        atAddress = restored;
        closeAndAwait(restored, 2, 100);

        assertRefused(45, 70, "history 1 served ticks 45 to 60; history 2 served ticks 51 to 70");
        assertRight(10, 50);
        assertThat(results(61, 100)).isEqualTo(town.results(WINDOW, other, 5, 61, 100));
        assertThat(incident(OptionalInt.of(2), 51, 70).results())
                .map(Result::toString)
                .isEqualTo(town.results(WINDOW, other, 5, 51, 70));
        assertThat(incident(OptionalInt.of(1), 45, 60).results())
                .map(Result::toString)
                .isEqualTo(town.results(WINDOW, Town::traffic, 5, 45, 60));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void anArchiveOfAnEarlierFormatGoesOnInItsNewestFolder(int format) throws Exception {
        ArchiveFolder newest = EarlierArchive.begin(archive.path(), format, town, WINDOW, "lost", 0);
        if (format > 1) {
            EarlierArchive.write(newest, 0, 20, query(6, 10, null));
            newest = EarlierArchive.begin(archive.path().resolve("history-2"), format, town, WINDOW, "founded", 30);
        }
        EarlierArchive.write(newest, 0, 130, query(5, 10, null));
        first.marks = (_, tick) -> tick < 100 ? Mark.GONE : Mark.WHOLE;
        first.closed = 130;
        start();
        closeAndAwait(first, Math.min(format, 2), 200);

        assertRight(30, 200);
        assertThat(archive.folders()).hasSize(Math.min(format, 2));
        assertThat(newest.list().get(Series.ofShard(0)).files()).containsOnlyKeys(131L);
        assertThat(said).noneMatch(line -> line.contains("Missed"));
    }

    @Test
    void filesExpireWhileTheClockStandsStillAndTheirTicksAreNotKeptAgain() throws Exception {
        first.clock = "manual";
        first.closed = 40;
        kept = Duration.ofSeconds(1);
        start();
        await(() -> archive.first().expiredThrough() == 40
                && archive.first().list().byName().isEmpty());
        stop();

        kept = Duration.ofHours(1);
        start();
        closeAndAwait(first, 1, 70);

        assertRight(55, 70);
        assertRefused(54, 70, "missing tick 40,");
    }

    @Test
    void expiredFilesGoBeforeAnythingIsWritten() throws Exception {
        start();
        closeAndAwait(first, 1, 250);
        stop();
        // Every write fails, as on a full disk.
        for (String name : List.of("keep.json", "archive.json", "expired")) {
            Files.createDirectories(archive.path().resolve(name + ".draft/in-the-way"));
        }
        first.servers = List.of(address, serve(() -> first));
        kept = Duration.ofSeconds(125);

        start();

        assertThatThrownBy(run::get).hasMessageContaining(".draft");
        assertThat(archive.first().list().get(Series.ofShard(0)).files()).containsOnlyKeys(120L, 240L);
        assertRight(134, 250);
    }

    @Test
    void aTornOrDamagedFrameIsMissingAndATornOneIsFetchedAgain() throws Exception {
        start();
        closeAndAwait(first, 1, 150);
        stop();
        for (long file : List.of(0L, 120L)) {
            Path path = archive.first().file(Series.ofShard(2), file);
            byte[] bytes = Files.readAllBytes(path);
            bytes[bytes.length - 1] ^= 1;
            Files.write(path, bytes);
        }
        assertRefused(140, 150, "missing tick 150 of shard 2,");

        start();
        closeAndAwait(first, 1, 160);

        assertRight(134, 160);
        assertRefused(133, 160, "missing tick 119 of shard 2,");
    }
}
