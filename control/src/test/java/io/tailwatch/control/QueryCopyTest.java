package io.tailwatch.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.control.QueryBook.ChangeException;
import io.tailwatch.log.lease.Enlistment;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Measure;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Origin;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class QueryCopyTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final long DAY = Duration.ofDays(1).toMillis();

    private final AppliedLog old = new AppliedLog(Schedule.WALL);
    private AppliedLog next = successor();

    private static AppliedLog successor() {
        AppliedLog log = new AppliedLog(Schedule.WALL);
        log.state = ControlState.founding(new ClusterConfig(
                2, "next", AppliedLog.MEMBERS, 3, 60, Schedule.WALL, "cost", new Origin("test", "test", List.of())));
        return log;
    }

    private byte[] file(OptionalLong since) {
        var out = new ByteArrayOutputStream();
        new QuerySnapshot(old.state)
                .file(QueryFile.Source.of(AppliedLog.config(Schedule.WALL), "graph"), NOW, since)
                .forEachRemaining(out::writeBytes);
        return out.toByteArray();
    }

    private static QueryFileReader reader(byte[] file) throws IOException {
        return new QueryFileReader(new ByteArrayInputStream(file), "the file");
    }

    /** Gives up after so many commands, and returns those. */
    private List<Command.CopyQueries> copy(byte[] file, int most) throws IOException {
        var copy = new QueryCopy(reader(file), next.limit);
        List<Command.CopyQueries> sent = new ArrayList<>();
        while (!copy.isDone() && sent.size() < most) {
            sent.add(copy.next(next.state));
            assertThat(next.apply(sent.getLast()).refusal()).isNull();
        }
        return sent;
    }

    private List<Command.CopyQueries> copyAll() throws IOException {
        return copy(file(OptionalLong.empty()), Integer.MAX_VALUE);
    }

    private void addMany(long tick, long from, long until) {
        old.add(
                tick,
                LongStream.range(from, until)
                        .mapToObj(id -> Query.of(id, id, 5))
                        .toArray(Query[]::new));
    }

    private static List<QueryFile.Life> table(AppliedLog log) {
        List<QueryFile.Life> all = new ArrayList<>();
        QueryTable table = log.state.queries();
        for (var id = table.idAfter(-1); id.isPresent(); id = table.idAfter(id.getAsLong())) {
            table.lives(id.getAsLong()).forEach(life -> all.add(life.life()));
        }
        return all;
    }

    @Test
    void forceLeavesAllOrNoneOfABatch() throws IOException {
        next.state = ControlState.founding(new ClusterConfig(
                2,
                "next",
                AppliedLog.MEMBERS,
                3,
                60,
                Schedule.WALL,
                "cost",
                new Origin("test", "test", List.of("http://test"))));
        next.apply(new Command.AllowForce("next"));
        long number = next.state.clusterState().tenure().enlistment().number();
        next.apply(new Command.Grant(new Enlistment("next", List.of(), number, 40, true, 0, false), false));
        copyAll();
        addMany(10, 0, 1500);
        copy(file(OptionalLong.empty()), 2);

        next.apply(new Command.Force(41, 0));

        assertThat(next.state.clusterState().tenure().owns(41) ? table(next).size() : 0)
                .isIn(0, 1500);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void followsAnyChangesThoughCopiesAreCutOffAndDelayed(long seed) throws IOException {
        var random = new SplittableRandom(seed);
        List<Command.CopyQueries> delayed = new ArrayList<>();
        long tick = 10;
        for (int round = 0; round < 40; round++) {
            for (int i = random.nextInt(20); i > 0; i--) {
                long id = random.nextBoolean() ? random.nextInt(30) : Long.MAX_VALUE - random.nextInt(3);
                String feed = "feed \"" + random.nextInt(3) + "\"\n";
                long until = random.nextBoolean() ? Query.FOREVER : tick + random.nextInt(5);
                tick += random.nextInt(2);
                switch (random.nextInt(8)) {
                    case 0 -> old.apply(old.endingFeed(tick, feed));
                    case 1, 2, 3 -> old.end(tick, id);
                    default ->
                        old.add(
                                tick,
                                new Query(id, tick, 3, feed, List.of(id), Query.AT_ONCE, until)
                                        .by(id % 2 == 0 ? Measure.TRAIL : Measure.SAME_TICK));
                }
            }
            // Long enough for ended queries to be forgotten.
            for (long end = tick + (random.nextInt(10) == 0 ? 4000 : 1); tick < end; ) {
                old.apply(new Command.Fix(++tick));
            }
            OptionalLong since =
                    random.nextInt(4) == 0 ? OptionalLong.empty() : new QuerySnapshot(next.state).copiedThrough();
            boolean cutOff = random.nextInt(3) == 0;
            delayed.addAll(copy(file(since), cutOff ? 1 : Integer.MAX_VALUE));
            next = next.restored();
            next.apply(delayed.get(random.nextInt(delayed.size())));
            if (!cutOff) {
                assertThat(table(next))
                        .containsAll(table(old))
                        .filteredOn(
                                life -> life.lastTick() > old.state.queries().forgottenThrough())
                        .isSubsetOf(table(old));
                assertThat(next.state.changes().after(-1))
                        .isEqualTo(old.state.changes().after(-1));
                assertThat(next.state.queries().ids())
                        .isEqualTo(table(next).stream()
                                .map(life -> life.query().id())
                                .distinct()
                                .count());
            }
        }
    }

    @Test
    void aWholeFileComesInSmallCommandsAndAnotherServerSendsOnlyTheRest() throws IOException {
        addMany(10, 0, 5000);
        copy(file(OptionalLong.empty()), 4);
        assertThat(next.state.queries().ids()).isEqualTo(3000);
        assertThat(new QuerySnapshot(next.state).copiedThrough()).isEmpty();

        List<Integer> sent = copyAll().stream()
                .map(part -> CopiedRows.decode(part.rows(), List.of()).ids().size())
                .toList();

        assertThat(sent).allMatch(ids -> ids <= 1000);
        assertThat(sent.stream().mapToInt(ids -> ids).sum()).isEqualTo(2000);
        assertThat(table(next)).isEqualTo(table(old));
    }

    @Test
    void aWholeFileTakesAwayWhatItLacks() throws IOException {
        addMany(10, 0, 3000);
        copyAll();
        old.state = new AppliedLog(Schedule.WALL).state;
        old.apply(new Command.Leap(1000));
        addMany(20, 1500, 1501);

        copyAll();

        assertThat(table(next)).hasSize(1).isEqualTo(table(old));
    }

    @Test
    void aChangeThatThePredecessorHasForgottenStillTurnsAwayOlderOnes() {
        var listed = RecentChanges.NONE.with(List.of(new RecentChanges.Change(7, 10, 0)));

        assertThat(listed.copying(List.of(), 50).changedSince(7, 20)).isTrue();
    }

    @Test
    void changesThatDoNotFollowOnAreRefused() throws IOException {
        addMany(10, 0, 5);
        byte[] changes = file(OptionalLong.of(old.state.version()));

        assertThat(next.apply(new QueryCopy(reader(changes), QueryLimit.NONE).next(next.state))
                        .refusal())
                .isEqualTo(ChangeException.Kind.OVERTAKEN);
    }

    @Test
    void stopsBeforeTheQueriesOutgrowTheirMemory() {
        addMany(10, 0, 5000);
        next.limit = new QueryLimit(2500 * QueryLimit.TABLE_BYTES, 0, 0);

        assertThatThrownBy(this::copyAll).hasMessageContaining("full after 2500");
        assertThat(next.state.queries().ids()).isLessThanOrEqualTo(2500);
    }

    @Test
    void aFileThatIsCutAnywhereIsRefused() {
        addMany(10, 0, 2);
        byte[] whole = file(OptionalLong.empty());

        for (int length = 0; length < whole.length - 1; length++) {
            byte[] cut = Arrays.copyOf(whole, length);
            assertThatThrownBy(() -> reader(cut).finish()).isInstanceOf(BadInputException.class);
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "\"format\":1|\"format\":4|has format 4",
                "\"k\":5|\"Measure\":\"trail\",\"k\":5|there is no field",
                "\"rider\":1,|\"rider\":1,\"rider_text\":\"2\",|disagree",
                "\"taken_at_ms\"|\"other\"|not a Tailwatch backup",
                "\"window\":60,||window is missing",
                "\"k\":5|\"k\":500|line 2: k must be",
                "\"rider\":1,||line 3: rider must be",
                "\"rider\":1,|\"rider\":1.5,|line 3",
                "\"query\":0|\"query\":5|rising order",
                "\"query\":1|\"query\":0|cover the same tick",
                "\"end\":4|\"end\":5|should have 6 lines",
                "\"end\":4}|\"end\":4}{}|something follows"
            })
    void namesWhatIsWrongWithAFile(String good, String bad, String cause) {
        addMany(10, 0, 2);
        String text = new String(file(OptionalLong.empty()), UTF_8).replace(good, bad == null ? "" : bad);

        assertThatThrownBy(() -> reader(text.getBytes(UTF_8)).finish())
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(cause);
    }

    private void giveOldRowsAndFloors() {
        old.atSecond(100);
        old.change(100, Rides.start("ride", "rider", 90), Rides.end("other", 91));
        old.apply(new Command.RaiseFloor(100, "app", Rides.nanos(50), -1, 10));
        old.apply(old.endingFeed(100, "gone"));
    }

    @Test
    void everyFlippedBitOfAFileWithRowsIsRefused() {
        giveOldRowsAndFloors();
        byte[] sound = file(OptionalLong.empty());
        for (int bit = 0; bit < Byte.SIZE * sound.length; bit++) {
            byte[] flipped = sound.clone();
            flipped[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            assertThatThrownBy(() -> reader(flipped).finish(), "bit %d", bit).isInstanceOf(BadInputException.class);
        }
    }

    @Test
    void rowsOfIdsWithAndWithoutQueriesAreCopiedAndThoseThatTheOwnerHasForgottenGo() {
        giveOldRowsAndFloors();
        addMany(100, 0, 3000);
        LongStream.range(1500, 6000).filter(id -> id % 3 > 0).forEach(id -> old.end(100, id));
        next.atSecond(100).copy(old);
        assertThat(LongStream.range(0, 6000))
                .allMatch(id -> next.state.known(id).equals(old.state.known(id)));
        assertThat(next.state.rows().feeds().floor("app")).isEqualTo(Rides.nanos(50));

        old.skipTo(4000);
        old.pass(4002, 4010);
        assertThat(old.addPlain(-1, Query.of(5999, 1, 1)).refusal()).isNull();
        next.copy(old);

        assertThat(next.state.known(5999)).isEqualTo(old.state.known(5999));
        assertThat(next.state.rows().feeds().floor(Rides.FEED)).isEqualTo(Rides.nanos(91));
    }

    @Test
    void aStandbyThatCopiedNoRowsIsNotWholeUntilItHasThemAll() {
        AppliedLog standby = AppliedLog.successor("http://test");
        standby.copy(old);
        old.atSecond(100).end(100, 5);
        Draft copiedOn = new Draft(standby.state);
        copiedOn.copied = new CopyProgress(old.state.version(), old.state.version(), "test", false);
        standby.state = copiedOn.state();
        standby.atSecond(101).apply(new Command.KeepEnded(Draft.ENDED_KEPT_TICKS));
        old.atSecond(101);

        assertThatThrownBy(() -> standby.copy(old)).hasMessageContaining("OVERTAKEN");
        assertThat(new QuerySnapshot(standby.state).copiedThrough()).isEmpty();
        standby.copy(old);
        assertThat(standby.state.known(5).rows()).isNotEmpty();
        assertThat(standby.state.known(5)).isEqualTo(old.state.known(5));

        old.atSecond(102).end(102, 6);
        assertThat(standby.restored().copy(old))
                .allMatch(part -> part instanceof Command.CopyQueries queries && queries.since() != null);
    }

    @Test
    void aFileNamesTheShardsThatItsClusterHasNow() throws IOException {
        old.pass(100, 101);
        old.apply(new Command.BeginResharding(12, 12, Collections.nCopies(20, List.of())));
        assertThat(settings().shards()).isEqualTo(12);
        old.apply(new Command.CutOver(12, 0));
        assertThat(settings().shards()).isEqualTo(20);
    }

    private QueryFile.Settings settings() throws IOException {
        try (var file = new QueryFileReader(new ByteArrayInputStream(file(OptionalLong.empty())), "the file")) {
            return file.header().settings();
        }
    }

    @Test
    void readsAFileThatAnEditorHasSaved() throws IOException {
        addMany(10, 0, 2);
        String text = "\uFEFF" + new String(file(OptionalLong.empty()), UTF_8).replace("\n", "\r\n") + "\r\n";

        copy(text.getBytes(UTF_8), Integer.MAX_VALUE);

        assertThat(table(next)).hasSize(2).isEqualTo(table(old));
    }

    /** The days by which the old clock is out at the backup and a week later, and then the new one. */
    @ParameterizedTest
    @CsvSource({"0,0,0", "0,0,-9000", "9000,9000,0", "9000,0,0", "0,366,0", "0,0,9000", "-9000,-9000,-9000"})
    void aRestoredClusterGivesNoVersionAgainAndRefusesAllFromBefore(long atBackup, long later, long restored)
            throws IOException {
        old.apply(Command.Leap.at(NOW + atBackup * DAY, "test", true));
        addMany(10, 0, 2);
        byte[] backup = file(OptionalLong.empty());
        long backedUp = old.state.version();
        old.apply(Command.Leap.at(NOW + (7 + later) * DAY, "test", true));
        long lost = old.add(20, Query.of(9, 9, 5)).version();

        long first = restore(backup, NOW + (8 + restored) * DAY);

        assertThat(first).isGreaterThan(lost).isLessThan(1L << 53);
        for (long before : new long[] {0, backedUp, lost}) {
            assertThat(List.of(
                            new Command.EndQuery(-1, 0, null, before, Command.AT_ONCE, true),
                            new Command.EndFeed(-1, "default", -1, 10, before, Command.AT_ONCE, true),
                            new Command.AddQueries(
                                    -1, QueryCodec.encode(List.of(Query.of(9, 9, 5))), before, null, true, -1L)))
                    .allSatisfy(change -> {
                        CommandReply reply = next.apply(change);
                        // At version 0 the feed had no queries, so there is nothing to refuse.
                        assertThat(reply.refusal() == ChangeException.Kind.OVERTAKEN
                                        || (before == 0 && change instanceof Command.EndFeed && reply.ended() == 0))
                                .isTrue();
                    });
        }
        assertThat(table(next)).hasSize(2).noneMatch(QueryFile.Life::deleted);
        assertThat(next.add(-1, Query.of(9, 9, 5)).refusal()).isNull();

        next.apply(Command.Leap.at(NOW + (8 + restored) * DAY + 60_000, "next", true));
        long lastOfTheFirstTry = next.state.version();
        next = successor();
        assertThat(restore(backup, NOW + (9 + restored) * DAY)).isGreaterThan(lastOfTheFirstTry);
    }

    @Test
    void ticksThatTheOldClusterMayHaveTakenAheadAreNotWhole() throws IOException {
        QueryFile.Header backup = reader(file(OptionalLong.empty())).header();
        long tick = Schedule.WALL.tickAt(NOW);

        assertThat(Restorer.takeOver(backup, NOW, NOW).knownFrom()).isEqualTo(tick + 3);
        assertThat(Restorer.takeOver(backup, NOW - 5000, NOW).knownFrom()).isEqualTo(tick);
    }

    @Test
    void nothingIsCopiedOrTakenOverTwice() throws IOException {
        addMany(10, 0, 2);
        byte[] backup = file(OptionalLong.empty());
        List<Command.CopyQueries> parts = copy(backup, Integer.MAX_VALUE);
        restore(backup, NOW);
        next.end(-1, 0);
        ControlState before = next.state;

        parts.forEach(next::apply);
        next.apply(Restorer.takeOver(reader(backup).header(), NOW, NOW + DAY));

        assertThat(next.state.queries().newest(0).deleted()).isTrue();
        assertThat(next.state.clusterState()).isEqualTo(before.clusterState());
    }

    private long restore(byte[] backup, long nowMillis) throws IOException {
        next.apply(Command.Leap.at(nowMillis, "next", true));
        copy(backup, Integer.MAX_VALUE);
        return next.apply(Restorer.takeOver(reader(backup).header(), nowMillis, nowMillis))
                .version();
    }
}
