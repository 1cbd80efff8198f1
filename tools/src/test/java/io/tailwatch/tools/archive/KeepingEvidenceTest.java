package io.tailwatch.tools.archive;

import static io.tailwatch.tools.archive.Town.query;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.ShardTick.Mark;
import io.tailwatch.model.Status;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.LogDescription;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An archive has every tick or says which it lacks, deletes none on one clock's word, and hides no doubt. */
class KeepingEvidenceTest extends ArchiverFixture {
    @Test
    void followsAClusterWhoseServersAreAllReplacedAlsoAfterARestart() throws Exception {
        first.servers = List.of(address);
        start();
        closeAndAwait(first, 1, 40);
        URI added = serve(() -> first);
        first.servers = List.of(address, added);
        first.awaitRound();
        first.servers = List.of(added);
        atAddress = null;
        closeAndAwait(first, 1, 60);
        stop();

        start();
        closeAndAwait(first, 1, 80);

        assertRight(10, 80);
    }

    /** The second cluster hands over at tick 80, while the archive has its positions only through 70. */
    private MockCluster switchTwice(MockCluster second, Supplier<MockCluster> atSecond) throws Exception {
        first.closed = 49;
        first.handOver(second, 50, serve(atSecond));
        start();
        closeAndAwait(second, 2, 70);
        awaitArchived(1, 49);
        atAddress = null;
        MockCluster third = new MockCluster("c", town.fingerprint(), WINDOW, 1, Town::traffic);
        third.takeOver(second, 80, 80);
        third.queries = first.queries;
        second.givesShards = false;
        second.closed = 79;
        second.handOver(third, 80, serve(() -> third));
        closeAndAwait(third, 3, 90);
        stop();
        return third;
    }

    @Test
    void getsTheMiddleClustersLastTicksAfterARestartAtItsSecondSwitch() throws Exception {
        MockCluster second = successor(town, WINDOW, 50, 0);
        var _ = switchTwice(second, () -> second);
        second.givesShards = true;

        start();
        awaitArchived(2, 79);

        assertRight(10, 90);
        assertThat(said).noneMatch(line -> line.contains("Missed"));
    }

    @Test
    void saysWhatItLacksOfAClusterThatIsGone() throws Exception {
        MockCluster second = successor(town, WINDOW, 50, 0);
        var atSecond = new AtomicReference<>(second);
        MockCluster third = switchTwice(second, atSecond::get);
        atSecond.set(null);
        start();
        third.awaitRound();

        third.closed = 400;

        awaitSaying("Missed ticks 71 to 79 of cluster b");
    }

    @Test
    void failsOnceItsTokenHasBeenRefusedForLong() throws Exception {
        first.tickMs = 10;
        start();
        closeAndAwait(first, 1, 20);

        first.takesToken = false;

        assertThatThrownBy(run::get).hasMessageContaining("401").hasMessageContaining("will soon leave");
    }

    @Test
    void failsIfTheClusterGoesOnAndGivesNoTicks() throws Exception {
        first.givesShards = false;
        start();

        while (!run.isDone()) {
            first.closed = first.describe().fixedThrough() + 1;
            Thread.sleep(10);
        }

        assertThatThrownBy(run::get).hasMessageContaining("does not give shard");
    }

    /** As they look to a machine whose clock has leapt ahead. */
    private void archiveAndAge() throws Exception {
        start();
        closeAndAwait(first, 1, 130);
        stop();
        for (Series series : archive.first().list().byName().values()) {
            for (Path file : series.files().values()) {
                Files.setLastModifiedTime(file, FileTime.from(Instant.EPOCH));
            }
        }
    }

    @Test
    void itsOwnClockAloneDeletesNothing() throws Exception {
        archiveAndAge();

        start();
        closeAndAwait(first, 1, 140);

        assertRight(10, 140);
    }

    @Test
    void theClustersClockAloneDeletesNothing() throws Exception {
        nowMillis = 131_000;
        archiveAndAge();

        leapTo(10_000);

        assertRight(10, 130);
    }

    private void leapTo(long tick) throws Exception {
        first.givesShards = false;
        first.closed = tick;
        start();
        first.awaitRound();
    }

    @Test
    void aRunThatIsRefusedDeletesNothing() throws Exception {
        archiveAndAge();
        MockCluster stranger = new MockCluster("b", town.fingerprint(), WINDOW, 3, Town::traffic);
        stranger.closed = 10_000;
        atAddress = stranger;

        start();

        assertThatThrownBy(run::get).hasMessageContaining("archive of another cluster");
        assertRight(10, 130);
    }

    @Test
    void aRunThatNamesNoHoursKeepsThoseOfTheLast() throws Exception {
        kept = Duration.ofDays(7);
        archiveAndAge();
        kept = null;

        leapTo(Duration.ofDays(4).toSeconds());

        assertRight(10, 130);
    }

    @Test
    void aDeletionThatIsCutShortHasNotedWhatExpired() throws Exception {
        archiveAndAge();
        List<Path> files = new ArrayList<>(
                archive.first().list().get(Series.ofShard(0)).files().values());
        files.add(folder.resolve("cannot be deleted"));

        assertThatThrownBy(() -> archive.first().delete(files)).isInstanceOf(IOException.class);

        assertThat(archive.first().expiredThrough()).isEqualTo(130);
    }

    @Test
    void keepsWhatAnOldSiteServedBeforeItStoodDown() throws Exception {
        MockCluster forced = successor(town, WINDOW, 50, 50);
        start(serve(() -> forced));
        closeAndAwait(first, 1, 90);
        closeAndAwait(forced, 2, 120);
        stop();
        first.closed = 100;
        first.handOver(forced, 50);

        start();
        first.awaitRound();

        assertRefused(70, 90, "name it with --history");
        assertRefused(95, 100, "history 1 went on in ticks 95 to 100");
        assertThat(incident(OptionalInt.of(1), 40, 90).results())
                .map(Result::toString)
                .isEqualTo(town.results(WINDOW, Town::traffic, 5, 40, 90));
        assertRight(101, 120);
        awaitSaying("Missed ticks 91 to 100 of cluster a");
    }

    @Test
    void namesAHoleThatCoversTheWholeRideOrOnlyItsSecondWindow() throws Exception {
        first.positions = tick -> {
            PositionBatch.Builder batch = new PositionBatch.Builder(tick);
            for (int vehicle = 0; vehicle < (tick >= 300 && tick < 900 ? 6 : 20); vehicle++) {
                batch.add(vehicle, 0, vehicle);
            }
            return batch.build();
        };
        start();
        closeAndAwait(first, 1, 880);
        assertThat(holes(700, 720)).containsExactly("686 to 720");

        closeAndAwait(first, 1, 950);
        assertThat(holes(910, 950)).containsExactly("896 to 899");
        assertThat(holes(100, 200)).isEmpty();
    }

    private List<String> holes(long from, long until) throws IOException {
        Incident incident = incident(OptionalInt.empty(), from, until);
        return incident.findings(incident.results()).holes().stream()
                .map(hole -> hole.firstTick() + " to " + hole.lastTick())
                .toList();
    }

    @Test
    void noFlippedBitInItsDescriptionGoesUnnoticed() throws Exception {
        ArchiveFolder held = archive.folderOf(first.describe());
        Path file = held.path().resolve("archive.json");
        byte[] sound = Files.readAllBytes(file);

        for (int bit = 0; bit < Byte.SIZE * sound.length; bit++) {
            byte[] flipped = sound.clone();
            flipped[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            Files.write(file, flipped);
            assertThatThrownBy(held::origin).hasMessageContaining("is damaged");
        }
    }

    @Test
    void aDamagedNoteOfAwaitedTicksLosesNone() throws Exception {
        first.marks = (shard, tick) -> shard == 1 && tick >= 50 && tick <= 80 ? Mark.AWAY : Mark.WHOLE;
        start();
        closeAndAwait(first, 1, 100);
        stop();
        Path note = archive.path().resolve("shard-1.awaited.json");
        Files.writeString(note, Files.readString(note).replace(":50", ":70"));
        first.marks = (_, _) -> Mark.WHOLE;

        start();
        awaitSaying("Got ticks");

        assertRight(10, 100);
    }

    @Test
    void anArchiveOfFormat4StillFindsItsSuccessor() throws Exception {
        MockCluster second = successor(town, WINDOW, 50, 0);
        first.closed = 49;
        first.handOver(second, 50, serve(() -> second));
        start();
        closeAndAwait(second, 2, 70);
        awaitArchived(1, 49);
        stop();
        atAddress = null;
        rewriteInFormat4();
        assertRight(10, 70);

        start();
        second.awaitRound();
        second.closed = 400;
        await(() -> archive.first().origin().isClosed());
        awaitArchived(2, 400);

        assertRight(10, 400);
        assertThat(said).noneMatch(line -> line.contains("Missed"));
    }

    @Test
    void anArchiveOfFormat4MissesNothingOfTwoClustersThatAreGone() throws Exception {
        MockCluster second = successor(town, WINDOW, 50, 0);
        var atSecond = new AtomicReference<>(second);
        MockCluster third = switchTwice(second, atSecond::get);
        second.givesShards = true;
        start();
        awaitArchived(2, 79);
        stop();
        atSecond.set(null);
        rewriteInFormat4();

        start();
        third.awaitRound();
        third.closed = 400;
        await(() -> archive.first().origin().isClosed()
                && archive.folders().get(2).origin().isClosed());
        awaitArchived(3, 400);

        assertRight(10, 400);
        assertThat(said).noneMatch(line -> line.contains("Missed"));
    }

    private void rewriteInFormat4() throws IOException {
        for (ArchiveFolder history : archive.folders().values()) {
            Path file = history.path().resolve("archive.json");
            ObjectNode fields =
                    Json.read(Files.readAllBytes(file), ObjectNode.class).put("format", 4);
            Files.write(file, Json.write(fields.remove(List.of("last_served", "addresses", "checksum"))));
        }
    }

    @Test
    void takesTheTicksThatAForcedSuccessorHadCopied() throws Exception {
        start();
        closeAndAwait(first, 1, 40);
        stop();
        MockCluster forced = successor(town, WINDOW, 100, 100);
        forced.hadCopied = tick -> tick <= 70;
        forced.copies = new LogDescription.Copies(0, true);
        atAddress = forced;

        start();
        closeAndAwait(forced, 2, 110);

        assertRight(10, 70);
        assertRefused(60, 110, "missing ticks 71 to 99");
    }

    @Test
    void aRideThatStoodOnBothSidesOfAForcedSwitchCanBeReadInPart() throws Exception {
        start();
        closeAndAwait(first, 1, 40);
        MockCluster forced = successor(town, WINDOW, 70, 70);
        atAddress = forced;
        closeAndAwait(forced, 2, 110);

        Incident partial = new Incident(archive, OptionalInt.empty(), List.of(town.folder()), "7", 10, 110, true);

        assertThat(partial.gaps(Wording.PLAIN)).containsExactly("ticks 41 to 69");
        assertThat(partial.results()).hasSize(101);
    }

    /** The archive has the first cluster until tick 40, and the second owns the ticks from 70 on. */
    private void loseTheFirstCluster(Consumer<MockCluster> change) throws Exception {
        start();
        closeAndAwait(first, 1, 40);
        MockCluster next = successor(town, WINDOW, 70, 70);
        change.accept(next);
        atAddress = next;
        closeAndAwait(next, 2, 110);
    }

    private List<Result> partialResults(long from, long until) throws Exception {
        return new Incident(archive, OptionalInt.empty(), List.of(town.folder()), "7", from, until, true).results();
    }

    @ParameterizedTest
    @ValueSource(ints = {45, 60, 110})
    void aRideThatEndedBetweenTwoOwnersIsReadUpToItsEnd(int until) throws Exception {
        loseTheFirstCluster(forced -> {
            forced.copies = new LogDescription.Copies(0, true);
            forced.hadCopied = tick -> tick < 40;
            forced.queries = List.of(query(5, 10, 50L));
        });

        List<Result> results = partialResults(10, until);

        assertThat(results.getLast().tick()).isEqualTo(Math.min(50, until));
        assertThat(results).allMatch(result -> (result.status() == Status.EXACT) == (result.tick() <= 40));
        assertRefused(10, until, "missing ticks 41 to");
    }

    @ParameterizedTest
    @ValueSource(longs = {20, 40})
    void aRideThatARestoreRevivedIsNotReadPastItsEnd(long end) throws Exception {
        first.queries = List.of(query(5, 10, end));
        loseTheFirstCluster(restored -> restored.queries = List.of(query(5, 10, null)));

        assertThatThrownBy(() -> partialResults(10, 110)).hasMessageContaining("stood in ticks %d to 69", end + 1);
        assertThatThrownBy(() -> partialResults(60, 110)).hasMessageContaining("stood in ticks 60 to 69");
    }

    @ParameterizedTest
    @ValueSource(ints = {41, 50, 69})
    void aRangeThatBeginsBetweenTwoOwnersIsReadInPart(int from) throws Exception {
        loseTheFirstCluster(_ -> {});
        List<Result> ofLongerRange = partialResults(10, 110).subList(from - 10, 101);
        Query supposed = new Query(7, 5, 3, "app", List.of(0L), 0, Query.FOREVER);

        assertThat(partialResults(from, 110)).hasToString(ofLongerRange.toString());
        assertThat(new Incident(archive, OptionalInt.empty(), List.of(town.folder()), supposed, from, 110, true)
                        .results())
                .hasToString(ofLongerRange.toString());
        assertThat(ofLongerRange)
                .allMatch(result -> (result.status() == Status.EXACT)
                        == (supposed.measure().oldestNeededBy(result.tick(), WINDOW) >= 70));
        assertRefused(from, 110, "is missing");
    }

    @Test
    void aRideThatNoLaterOwnerListsIsNotTakenToGoOn() throws Exception {
        loseTheFirstCluster(next -> next.queries = List.of());

        assertThatThrownBy(() -> partialResults(10, 60)).hasMessageContaining("stood in ticks 41 to 60");
    }

    /** The second cluster owned ticks 50 to 99, and is gone. */
    private MockCluster missTwoSwitches(long archived, Consumer<MockCluster> change) throws Exception {
        start();
        closeAndAwait(first, 1, archived);
        stop();
        MockCluster third = new MockCluster("c", town.fingerprint(), WINDOW, 1, Town::traffic);
        third.takeOver(successor(town, WINDOW, 50, 0), 100, 0);
        third.copies = new LogDescription.Copies(0, true);
        third.queries = first.queries;
        change.accept(third);
        atAddress = third;
        start();
        closeAndAwait(third, 2, 110);
        return third;
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 41})
    void takesTheCopiesOfAPredecessorThatItNeverMet(int oldestCopy) throws Exception {
        var _ = missTwoSwitches(40, third -> third.marks = (_, tick) -> tick < oldestCopy ? Mark.GONE : Mark.WHOLE);
        assertRight(10, 110);
        assertRight(42, 45);
        assertThat(said).noneMatch(line -> line.contains("Missed"));
    }

    @Test
    void saysWhichTicksNoCopyHas() throws Exception {
        MockCluster third = missTwoSwitches(40, it -> it.marks = (_, tick) -> tick < 60 ? Mark.GONE : Mark.WHOLE);
        assertRefused(10, 110, "missing ticks 41 to 59");
        assertRight(80, 110);
        third.awaitRound();
        third.closed = 500;
        awaitSaying("Missed ticks 41 to 59");
    }

    @Test
    void theCopiesOfAnUnmetClusterWithOtherRoadsAreReadOnlyByName() throws Exception {
        var _ = missTwoSwitches(40, third -> third.copies = new LogDescription.Copies(0, false));
        assertRefused(60, 90, "missing ticks 60 to 90");
        assertThat(incident(OptionalInt.of(2), 60, 90).results()).hasSize(31);
    }

    @Test
    void aCopyThatShowsAnUnmetSecondOwnerIsNotPassedOver() throws Exception {
        var _ = missTwoSwitches(
                60,
                third -> third.positions =
                        tick -> tick < 50 ? Town.traffic(tick) : new PositionBatch.Builder(tick).build());
        assertRight(10, 49);
        assertRefused(40, 60, "history 2 has other positions than history 1 in ticks 50 to 60");
    }

    @Test
    void aCopyFillsTheHoleOfAShardThatWasAwayAtItsOwner() throws Exception {
        first.marks = (shard, tick) -> shard == 1 && tick >= 20 && tick <= 30 ? Mark.AWAY : Mark.WHOLE;
        var _ = missTwoSwitches(40, _ -> {});
        assertRight(10, 110);
    }

    @Test
    void anArchiveThatBeginsAfterASwitchTakesTheCopiesToo() throws Exception {
        MockCluster next = successor(town, WINDOW, 100, 0);
        next.copies = new LogDescription.Copies(0, true);
        atAddress = next;
        start();
        closeAndAwait(next, 1, 110);
        assertRight(10, 110);
    }

    @Test
    void keepsWhatIsLeftOfALostGenerationAndNeverCallsItWhole() throws Exception {
        first.marks =
                (shard, tick) -> shard != 1 || tick < 30 || tick > 40 ? Mark.WHOLE : tick < 38 ? Mark.PART : Mark.AWAY;
        start();
        closeAndAwait(first, 1, 70);
        awaitSaying("Kept what is left of ticks 30 to 37 of shard 1");

        assertRefused(10, 70, "missing ticks 30 to 40 of shard 1");
        assertRefused(10, 35, "which --partial reads");
        Incident partial = new Incident(archive, OptionalInt.empty(), List.of(town.folder()), "7", 10, 70, true);
        List<Result> results = partial.results();
        assertThat(partial.gaps(Wording.PLAIN)).containsExactly("ticks 30 to 40");
        assertThat(results)
                .allMatch(result -> (result.status() == Status.INCOMPLETE)
                        == (result.tick() >= 30 && result.tick() <= 40 + 2 * WINDOW - 2));

        first.marks = (_, _) -> Mark.WHOLE;
        awaitSaying("Got ticks 30 to 40");
        assertRight(10, 70);
        Result whole = incident(OptionalInt.empty(), 37, 37).results().getFirst();
        assertThat(results.get(27).sameAnswer(whole)).isTrue();
    }

    @Test
    void aStopThatItDidNotSeeCanBeReadAsIncomplete() throws Exception {
        first.marks = (_, tick) -> tick >= 30 && tick <= 40 ? Mark.LEAPT : Mark.WHOLE;
        start();
        closeAndAwait(first, 1, 70);

        assertRefused(10, 70, "no shard was running in ticks 30 to 40");
        Incident partial = new Incident(archive, OptionalInt.empty(), List.of(town.folder()), "7", 10, 31, true);
        assertThat(new String(partial.findings(partial.results()).geoJson(), StandardCharsets.UTF_8))
                .contains("\"incomplete_ticks\":[30,31]");
    }

    @Test
    void aClusterAtTheEndOfItsLeaseIsNoSignThatAllIsArchived() throws Exception {
        first.tenure = new LogDescription.Tenure("owning", 0L, 0L, null, new LogDescription.Forcible("b", 40), false);
        start();
        closeAndAwait(first, 1, 40);
        first.awaitRound();

        assertThat(said).anyMatch(line -> line.contains("no cluster at these addresses is taking positions"));
    }

    @Test
    void ticksThatTookPositionsWereNoStopUnlessOneFollowsThem() throws Exception {
        first.marks = (_, tick) -> (tick >= 20 && tick <= 40) || (tick >= 60 && tick <= 70) ? Mark.LEAPT : Mark.WHOLE;
        first.savedInLeap = tick -> tick <= 62;
        start();
        closeAndAwait(first, 1, 80);

        assertRight(10, 59);
        assertRefused(10, 60, "no shard was running in tick 60");
    }

    @Test
    void anEmptyFileThatAFullDiskLeftHidesNoTicks() throws Exception {
        start();
        closeAndAwait(first, 1, 40);
        stop();
        Files.createFile(archive.first().file(Series.ofShard(1), 60));

        start();
        closeAndAwait(first, 1, 100);

        assertRight(80, 100);
    }

    @ParameterizedTest
    @ValueSource(ints = {WINDOW, 5})
    void takesTheTicksOfAClusterThatWasRemovedFromItsSuccessorsCopy(int window) throws Exception {
        start();
        closeAndAwait(first, 1, 40);
        stop();
        MockCluster next = successor(town, window, 100, 0);
        next.queries = List.of(query(5, 10, 60L), query(6, 70, 80L), query(5, 90, null));
        atAddress = next;

        start();
        closeAndAwait(next, 2, 110);

        if (window == WINDOW) {
            assertRight(10, 60);
            assertRight(90, 110);
        } else {
            assertRefused(30, 60, "missing ticks 41 to 60");
            assertRefused(90, 110, "missing ticks 90 to 99");
        }
        assertThat(incident(OptionalInt.of(2), 70, 80).results())
                .map(Result::toString)
                .isEqualTo(town.results(window, Town::traffic, 6, 70, 80));
    }
}
