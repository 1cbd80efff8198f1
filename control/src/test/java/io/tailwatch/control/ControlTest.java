package io.tailwatch.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.consensus.Machine;
import io.tailwatch.control.QueryBook.ChangeException;
import io.tailwatch.control.QueryBook.ChangeException.Kind;
import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ControlTest {
    private final SimulatedControl cluster = new SimulatedControl();
    private final SimulatedControl.Server voter = cluster.servers.get(1);
    private final SimulatedControl.Server follower = cluster.servers.get(3);

    private CompletableFuture<List<StandingQuery>> add(SimulatedControl.Server server, Query... queries) {
        return server.book.version().thenCompose(since -> server.book.add(List.of(queries), since));
    }

    private CompletableFuture<StandingQuery> end(SimulatedControl.Server server, long id) {
        return server.book.version().thenCompose(since -> server.book.end(id, null, OptionalLong.empty(), since));
    }

    private static Query[] feed(String name, long from, int count) {
        return LongStream.range(from, from + count)
                .mapToObj(id -> new Query(id, id, 10, name, List.of(), Query.AT_ONCE, Query.FOREVER))
                .toArray(Query[]::new);
    }

    private void assertFails(CompletableFuture<?> change, Kind kind) {
        assertThatThrownBy(() -> cluster.await(change))
                .cause()
                .isInstanceOfSatisfying(
                        ChangeException.class, cause -> assertThat(cause.kind()).isEqualTo(kind));
    }

    @Test
    void changesAndViewsMoveToANewLeader() {
        cluster.await(add(follower, Query.of(1, 5, 10)));
        cluster.servers.getFirst().up = false;
        CompletableFuture<?> change = add(follower, Query.of(2, 5, 10));
        cluster.advanceMillis(700);
        cluster.leader = 2;
        cluster.advanceMillis(100);

        assertThat(change).isCompleted();
        assertThat(follower.book.find(2)).isPresent();
    }

    @Test
    void noServerWaitsForItsFirstStateAtAVoterThatCannotOpenItsReplica() {
        cluster.stopLastVoter();
        cluster.await(add(follower, Query.of(1, 5, 10)));
        cluster.advanceMillis(ControlTiming.CALL.toMillis());

        assertThat(cluster.servers)
                .allSatisfy(server -> assertThat(server.book.find(1)).isPresent());
    }

    @Test
    void aViewThatARestoreHasUndoneAnswersNothingBeforeItHearsOfIt() {
        cluster.await(add(follower, Query.of(1, 5, 10)));
        ControlState backup = follower.control.view().state();
        long entry = cluster.entries();
        for (int id = 100; id < 110; id++) {
            cluster.await(add(follower, Query.of(id, id, 10)));
        }
        follower.hearsNoNews = true;
        cluster.await(follower.book.sync());
        cluster.restore(entry, backup);

        assertFails(follower.book.sync(), Kind.UNAVAILABLE);
        assertFails(follower.book.add(List.of(Query.of(2, 5, 10)), backup.version()), Kind.UNAVAILABLE);
        assertThat(cluster.entries()).isEqualTo(entry);
    }

    @Test
    void aViewIsLeftBehindOnlyWhileItGetsNoNews() {
        ControlView view = follower.control.view();
        cluster.await(add(follower, Query.of(1, 5, 10)));
        for (int millis = 0; millis < 20_000; millis += 100) {
            cluster.advanceMillis(100);
            assertThat(view.isLeftBehind()).as("in an idle cluster").isFalse();
        }

        follower.hearsNoNews = true;
        cluster.advanceMillis(2 * ControlTiming.CALL.toMillis());
        assertThat(view.isLeftBehind()).isTrue();

        follower.hearsNoNews = false;
        cluster.advanceMillis(2 * ControlTiming.CALL.toMillis());
        assertThat(view.isLeftBehind()).isFalse();
    }

    @Test
    void aLeaderThatCannotCommitGivesNoVersion() {
        cluster.await(add(follower, Query.of(1, 5, 10)));
        cluster.deposed = true;

        assertFails(follower.book.version(), Kind.UNAVAILABLE);
    }

    @Test
    void aChangeThatWasNeverSentIsUnavailableAndOneThatWasIsUnknown() {
        long since = cluster.await(follower.book.version());
        follower.heldProposals = new ArrayList<>();
        CompletableFuture<?> sent = follower.book.add(List.of(Query.of(1, 5, 10)), since);
        cluster.advanceMillis(100);
        follower.up = false;

        assertFails(sent, Kind.UNKNOWN);
        assertFails(follower.book.add(List.of(Query.of(2, 5, 10)), since), Kind.UNAVAILABLE);
        assertFails(follower.book.version(), Kind.UNAVAILABLE);
    }

    @Test
    void aChangeWaitsOutABriefDoubtOfTheTimeAndIsRefusedInALongOne() {
        follower.doubtsTime = true;
        CompletableFuture<?> waiting = add(follower, Query.of(1, 5, 10));
        cluster.advanceMillis(1_000);
        assertThat(waiting).isNotDone();
        follower.doubtsTime = false;
        cluster.await(waiting);

        follower.doubtsTime = true;
        List<CompletableFuture<?>> changes = List.of(add(follower, Query.of(2, 5, 10)), end(follower, 1));
        cluster.advanceMillis(2_000);
        assertThat(changes).allMatch(CompletableFuture::isDone).allSatisfy(each -> assertFails(each, Kind.UNAVAILABLE));
        long entries = cluster.entries();
        follower.doubtsTime = false;
        cluster.advanceMillis(1_000);
        assertThat(cluster.entries()).isEqualTo(entries);
    }

    @Test
    void theEndOfAFeedWhoseFirstReplyIsLostGivesNoFalseCount() {
        cluster.await(add(follower, feed("rides", 0, 50)));
        long since = cluster.await(follower.book.version());
        List<Runnable> held = new ArrayList<>();
        follower.heldProposals = held;
        CompletableFuture<?> ending = follower.book.endFeed("rides", since);
        cluster.advanceMillis(100);
        follower.heldProposals = null;
        cluster.losesReplies = true;
        held.forEach(Runnable::run);
        cluster.advanceMillis(100);
        cluster.losesReplies = false;
        cluster.leader = 2;

        assertFails(ending, Kind.UNKNOWN);
        assertThat(voter.book.standingIn("rides", 100)).isEmpty();
    }

    @Test
    void anEntryThatIsHeldUpBetweenServersUndoesNothing() {
        cluster.await(add(voter, Query.of(7, 5, 10)));
        long since = cluster.await(follower.book.version());
        follower.heldProposals = new ArrayList<>();
        assertFails(follower.book.end(7, null, OptionalLong.empty(), since), Kind.UNKNOWN);
        StandingQuery ended = cluster.await(end(voter, 7));
        StandingQuery next = cluster.await(add(voter, Query.of(7, 6, 10))).getFirst();

        follower.heldProposals.forEach(Runnable::run);
        cluster.advanceMillis(100);

        assertThat(follower.book.lives(7)).containsExactly(ended, next);
    }

    @Test
    void aLargeFeedEndsInOneCallAndOtherFeedsStay() {
        cluster.await(add(voter, feed("app", 0, 6000)));
        cluster.await(add(voter, feed("app-2", 6000, 10)));
        long since = cluster.await(follower.book.version());
        cluster.await(add(voter, feed("app", 7000, 1)));

        assertThat(cluster.await(follower.book.endFeed("app", since)).ended()).isEqualTo(6000);
        assertThat(follower.control.view().queryLoad().standing()).isEqualTo(11);
    }

    @Test
    void entriesAreAppliedWhileACheckpointIsEncoded() {
        cluster.await(add(voter, feed("app", 0, 6000)));
        Machine machine = cluster.voter(0);
        long entries = cluster.entries();
        assertThat(machine.checkpoint()).isEmpty();
        cluster.await(end(voter, 5));

        Machine.Checkpoint checkpoint = machine.checkpoint().orElseThrow();
        assertThat(checkpoint.index()).isEqualTo(entries);
        assertThat(ControlState.restore(checkpoint.state(), false)
                        .queries()
                        .load()
                        .standing())
                .isEqualTo(6000);
        cluster.advanceMillis(100);
        assertThat(machine.checkpoint()).as("after one small change").isEmpty();
    }

    @Test
    void aSteadyStreamOfChangesSharesEntriesAndEachGetsItsOwnReply() {
        List<CompletableFuture<List<StandingQuery>>> changes = new ArrayList<>();
        for (int id = 0; id < 2000; id++) {
            Query query = new Query(id, 5, 10, "app", List.of(), 5000 + id, Query.FOREVER);
            changes.add(add(cluster.servers.get(id % 4), query));
            cluster.advanceMillis(id % 4 == 3 ? 2 : 0);
        }
        for (int id = 0; id < 2000; id++) {
            assertThat(cluster.await(changes.get(id)).getFirst().firstTick()).isEqualTo(5000 + id);
        }
        assertThat(cluster.entries()).isLessThan(120);
    }

    @Test
    void aCrowdOfReadersSharesOneEntryThatBeginsAfterItAsked() {
        cluster.await(follower.book.sync());
        CompletableFuture<Void> first = follower.book.sync();
        cluster.advanceMillis(1);
        List<CompletableFuture<Void>> crowd =
                LongStream.range(0, 100).mapToObj(_ -> follower.book.sync()).toList();
        cluster.await(first);
        assertThat(crowd).noneMatch(CompletableFuture::isDone);

        crowd.forEach(cluster::await);
        assertThat(cluster.commandsLogged).isEqualTo(3);
    }

    @Test
    void aLargeBatchThatWouldBeRefusedNeverReachesTheLog() {
        cluster.await(add(voter, Query.of(5999, 5, 10)));
        long before = cluster.bytesLogged;
        assertFails(add(follower, feed("app", 0, 6000)), Kind.CONFLICT);
        follower.limit = new QueryLimit(1000 * QueryLimit.TABLE_BYTES, 0, 0);
        assertFails(add(follower, feed("app", 6000, 6000)), Kind.TOO_MANY);

        assertThat(cluster.bytesLogged - before).isLessThan(500);
    }

    @Test
    void aLargeBatchThatWasRefusedStaysOutOnceItsRivalHasRunOut() {
        long now = cluster.await(add(voter, Query.of(7000, 5, 10))).getFirst().firstTick();
        cluster.await(add(voter, new Query(5999, 5, 10, "app", List.of(), now, now + 30)));
        long since = cluster.await(follower.book.version());
        List<Query> batch = List.of(feed("app", 0, 6000));
        assertFails(follower.book.add(batch, since), Kind.CONFLICT);
        cluster.await(voter.book.close(now + 30));

        assertFails(follower.book.add(batch, since), Kind.OVERTAKEN);
    }

    @Test
    void aLargeBatchIsNotRefusedByAViewThatIsBehind() {
        cluster.await(add(voter, Query.of(5999, 5, 10)));
        cluster.advanceMillis(100);
        follower.up = false;
        cluster.await(end(voter, 5999));
        long since = cluster.await(voter.book.version());
        cluster.advanceMillis(100);
        follower.up = true;
        assertThat(follower.control.view().queryLoad().standing()).isOne();

        CompletableFuture<?> batch = follower.book.add(List.of(feed("app", 0, 6000)), since);
        cluster.await(batch);
        assertThat(follower.control.view().queryLoad().standing()).isEqualTo(6000);
    }
}
