package io.tailwatch.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Id 7 goes from rider 1 to rider 2 during a move. What is done to a cluster directly is another backend's doing. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MovingQueriesTest {
    private static final Query FIRST = Query.of(7, 1, 1);
    private static final Query SECOND = Query.of(7, 2, 1);

    @AutoClose
    private final FakeCluster old = new FakeCluster(1000);

    @AutoClose
    private final FakeCluster next = new FakeCluster(0);

    @AutoClose
    private final TailwatchClient client = new TailwatchClient(old.options(), next.options());

    private final Heard heard = new Heard();

    MovingQueriesTest() throws IOException {}

    private void publish(long tick) {
        old.tick = tick;
        next.tick = tick;
    }

    /** Both clusters have the first rider's query from tick 1. */
    private StandingQuery addToBoth() {
        next.add(FIRST);
        return old.add(FIRST);
    }

    /** The old cluster ends the first query with tick 1, and the new one with tick 2. */
    private void replaceATickApart() {
        for (FakeCluster cluster : List.of(old, next)) {
            synchronized (cluster) {
                cluster.tick = cluster.equals(old) ? 1 : 2;
                cluster.end(7);
                cluster.add(SECOND);
            }
        }
    }

    @Test
    void finishingLeavesAQueryThatAnotherBackendHasAddedSince() throws InterruptedException {
        old.add(FIRST);
        client.endQuery(7);
        next.add(SECOND);
        client.finishMove();
        assertThat(next.standing()).containsExactly(SECOND);
    }

    /** Runs the change while the new cluster is away, and returns once it has succeeded. */
    private void whileNewIsAway(Callable<?> change) throws Exception {
        next.down = true;
        FutureTask<?> call = new FutureTask<>(change);
        new Thread(call).start();
        // Longer than positions wait for it.
        assertThatThrownBy(() -> call.get(Destinations.STANDBY_PATIENCE.toMillis() + 500, TimeUnit.MILLISECONDS))
                .isInstanceOf(TimeoutException.class);
        next.down = false;
        call.get();
    }

    @Test
    void aBackendThatHasMovedGetsNoEarlierRiderThroughAChangeOfOneThatHasNot() throws Exception {
        addToBoth();
        client.moveSubscriptions();
        try (var behind = new TailwatchClient(old.options(), next.options())) {
            whileNewIsAway(() -> behind.endQuery(7));
            behind.addQuery(SECOND);
        }
        client.subscribeToFeed("default", 1, Query.FOREVER, heard);
        publish(1);
        heard.await(1);
        assertThat(heard.results).containsExactly("1:2*");
    }

    @Test
    void aFeedStaysWhileTheNewClusterLacksAnotherBackendsChange() throws InterruptedException {
        addToBoth();
        client.subscribeToFeed("default", 1, Query.FOREVER, heard);
        publish(3);
        old.end(7);
        old.add(SECOND);

        assertThatThrownBy(client::moveSubscriptions).hasMessageContaining("[7]");
        assertThat(next.streams).isEmpty();
    }

    private void stallOneLookAtTheOldCluster() {
        AtomicReference<HttpExchange> first = new AtomicReference<>();
        old.holds = exchange -> exchange.getRequestURI().getPath().endsWith("/version")
                && (first.compareAndSet(null, exchange) || exchange.equals(first.get()));
    }

    @Test
    @ExpectedToFail(
            value = "with no stream from it, a slow old cluster passes for dead",
            withExceptions = AssertionError.class)
    void aFailedChangeIsMissedThoughTheOldClusterIsSlowAndNobodyReadsIt() {
        try (var brief = new TailwatchClient(old.options().withGiveUpAfter(Duration.ofSeconds(4)), next.options())) {
            failInNew(() -> brief.addQuery(FIRST));
            stallOneLookAtTheOldCluster();

            assertThatThrownBy(brief::finishMove).hasMessageContaining("[7]");
        }
    }

    @Test
    void aFeedStaysIfTheOldClusterIsSlowToShowWhatTheNewOneLacks() throws InterruptedException {
        old.add(FIRST);
        client.subscribeToFeed("default", 1, Query.FOREVER, heard);
        publish(1);
        heard.await(1);
        stallOneLookAtTheOldCluster();

        assertThatThrownBy(client::moveSubscriptions).hasMessageContaining("[7]");
    }

    @Test
    void aFeedMovesOffAClusterWhoseStreamsArePaused() throws InterruptedException {
        addToBoth();
        try (var brief = new TailwatchClient(old.options().withGiveUpAfter(Duration.ofSeconds(7)), next.options())) {
            brief.subscribeToFeed("default", 1, Query.FOREVER, heard);
            publish(1);
            heard.await(1);
            old.holds = exchange -> exchange.getRequestURI().getPath().startsWith("/v1/queries");

            brief.moveSubscriptions();
            next.tick = 2;
            heard.await(2);
        }
        assertThat(heard.results).containsExactly("1:1*", "2:1");
    }

    @Test
    void aFeedMovesOffAClusterThatHasJustDied() throws InterruptedException {
        addToBoth();
        client.subscribeToFeed("default", 1, Query.FOREVER, heard);
        publish(1);
        heard.await(1);
        old.down = true;

        client.moveSubscriptions();
        next.tick = 2;
        heard.await(2);
        assertThat(heard.results).containsExactly("1:1*", "2:1");
    }

    @Test
    void aFeedMovesOnceAChangeThatIsOnItsWayHasArrived() throws InterruptedException {
        client.subscribeToFeed("default", 1, Query.FOREVER, heard);
        old.add(FIRST);
        AtomicBoolean wasMissed = new AtomicBoolean();
        next.holds = exchange -> {
            // It arrives only after a look at that very query has missed it.
            if (wasMissed.getAndSet(exchange.getRequestURI().getPath().equals("/v1/queries/7"))) {
                next.add(FIRST);
            }
            return false;
        };

        client.moveSubscriptions();
        next.tick = 1;
        heard.await(1);
        assertThat(heard.results).containsExactly("1:1*");
    }

    @Test
    void aFeedMovesIfABackendThatHasFinishedHasChangedOnlyTheNewCluster() throws InterruptedException {
        addToBoth();
        client.subscribeToFeed("default", 1, Query.FOREVER, heard);
        publish(3);
        heard.await(3);
        next.end(7);
        next.add(SECOND);

        client.finishMove();
        publish(4);
        heard.await(4);
        assertThat(heard.results).containsExactly("1:1*", "2:1", "3:1", "4:2*");
    }

    /** Makes the change, and does something else once the old cluster has it and the new one holds such a request. */
    private void raceAt(String method, Callable<?> change, Callable<?> meanwhile) throws Exception {
        CountDownLatch held = new CountDownLatch(1);
        AtomicReference<HttpExchange> first = new AtomicReference<>();
        next.holds = exchange -> {
            if (exchange.getRequestMethod().equals(method) && first.compareAndSet(null, exchange)) {
                held.countDown();
            }
            return exchange.equals(first.get());
        };
        FutureTask<?> call = new FutureTask<>(change);
        new Thread(call).start();
        held.await();
        meanwhile.call();
        next.holds = exchange -> false;
        call.get();
    }

    @ParameterizedTest
    @ValueSource(strings = {"GET", "DELETE"})
    void anAdditionThatRacesTheEndOfItsFeedLeavesTheClustersAlike(String heldMethod) throws Exception {
        client.addQuery(Query.of(8, 3, 1));
        raceAt(heldMethod, () -> client.endFeed(Query.DEFAULT_FEED), () -> client.addQuery(FIRST));

        assertThat(old.standing()).containsExactly(FIRST);
        assertThat(next.standing()).containsExactly(FIRST);
    }

    @ParameterizedTest
    @ValueSource(strings = {"GET", "POST"})
    void theEndOfAFeedThatOvertakesAnAdditionEndsItInBothClusters(String heldMethod) throws Exception {
        raceAt(heldMethod, () -> client.addQuery(FIRST), () -> client.endFeed(Query.DEFAULT_FEED));

        assertThat(old.standing()).isEmpty();
        assertThat(next.standing()).isEmpty();
    }

    @Test
    void anEndThatIsOvertakenInTheNewClusterLeavesTheSameQueryAddedAgain() throws Exception {
        StandingQuery standing = client.addQuery(FIRST);
        raceAt("DELETE", () -> client.endQuery(standing), () -> client.addQuery(FIRST));

        assertThat(old.standing()).containsExactly(FIRST);
        assertThat(next.standing()).containsExactly(FIRST);
    }

    @Test
    void aFeedThatIsAddedToMeanwhileIsStillEndedInOneRequest() throws Exception {
        for (long id = 10; id < 20; id++) {
            client.addQuery(Query.of(id, 3, 1));
        }
        raceAt("GET", () -> client.endFeed(Query.DEFAULT_FEED), () -> client.addQuery(FIRST));

        assertThat(next.standing()).containsExactly(FIRST);
        assertThat(next.changes)
                .filteredOn(change -> change.startsWith("DELETE"))
                .hasSize(1);
    }

    @Test
    void aFeedStaysIfAnAdditionAndAnEndReachedTheClustersInDifferentOrders() {
        client.subscribeToFeed("default", 1, Query.FOREVER, heard);
        addToBoth();
        next.end(7);

        assertThatThrownBy(client::moveSubscriptions).hasMessageContaining("[7]");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEndThatIsRepeatedAfterTheMoveLeavesTheSameRidersNextQuery(boolean addedBefore) throws InterruptedException {
        StandingQuery standing = addedBefore ? addToBoth() : client.addQuery(FIRST);
        client.finishMove();
        publish(2);
        if (addedBefore) {
            client.endQuery(standing);
        } else {
            next.end(7);
        }
        next.add(FIRST);

        assertThat(client.endQuery(standing)).isEqualTo(2);
        assertThat(next.standing()).containsExactly(FIRST);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anotherBackendsEndAfterTheMoveLeavesTheSameRidersNextQuery(boolean addedBefore) throws InterruptedException {
        StandingQuery copied = addedBefore ? addToBoth() : null;
        client.finishMove();
        StandingQuery standing = addedBefore ? copied : next.add(FIRST);
        publish(2);
        next.end(7);
        next.add(FIRST);

        if (addedBefore) {
            assertThatThrownBy(() -> client.endQuery(standing)).hasMessageContaining("no query 7 that is this one");
        } else {
            assertThat(client.endQuery(standing)).isEqualTo(2);
        }
        assertThat(next.standing()).containsExactly(FIRST);
    }

    private void replaceByTheSame(FakeCluster... clusters) {
        publish(2);
        for (FakeCluster cluster : clusters) {
            cluster.end(7);
            cluster.add(FIRST);
        }
    }

    private void assertThatAnEndAfterTheMoveLeavesTheNextQuery(StandingQuery standing) throws InterruptedException {
        client.finishMove();
        assertThatThrownBy(() -> client.endQuery(standing)).hasMessageContaining("no query 7 that is this one");
        assertThat(next.standing()).containsExactly(FIRST);
    }

    @Test
    void theSameBodyAddedAgainDuringTheMoveIsNotTheCopy() throws InterruptedException {
        StandingQuery standing = addToBoth();
        replaceByTheSame(old, next);
        assertThatAnEndAfterTheMoveLeavesTheNextQuery(standing);
    }

    @Test
    void anEndThatReachedOnlyTheOldClusterCanBeRepeatedAfterTheMove() throws InterruptedException {
        StandingQuery standing = old.add(FIRST);
        publish(2);
        next.add(FIRST);
        old.end(7);
        client.finishMove();

        client.endQuery(standing);
        assertThat(next.standing()).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "a copy does not name its original", withExceptions = AssertionError.class)
    void theSameBodyPutInItsPlaceByAFinishedBackendIsNotTheCopy() throws InterruptedException {
        StandingQuery standing = addToBoth();
        replaceByTheSame(next);
        assertThatAnEndAfterTheMoveLeavesTheNextQuery(standing);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLateCopyIsEndedAfterTheMoveWhetherOrNotTheOldClusterAnswered(boolean isDown) throws InterruptedException {
        StandingQuery standing = old.add(FIRST);
        publish(2);
        next.add(FIRST);
        old.down = isDown;
        client.finishMove();

        assertThat(client.endQuery(standing)).isEqualTo(2);
        assertThat(next.standing()).isEmpty();
    }

    @Test
    void aQueryIsKnownByTheCopyOfItsCopy() throws IOException, InterruptedException {
        StandingQuery standing = addToBoth();
        client.finishMove();
        try (var third = new FakeCluster(2000)) {
            client.beginMove(third.options());
            third.tick = 2;
            third.add(FIRST);
            client.finishMove();

            assertThat(client.endQuery(standing)).isEqualTo(2);
            assertThat(third.standing()).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatAnUnfinishedBackendHasAddedIsKnownAfterTheNextMoveUnlessItWasReplaced(boolean isReplaced)
            throws IOException, InterruptedException {
        client.finishMove();
        StandingQuery standing = addToBoth();
        if (isReplaced) {
            replaceByTheSame(next);
        }
        try (var third = new FakeCluster(2000)) {
            client.beginMove(third.options());
            third.tick = 4;
            third.add(FIRST);
            client.finishMove();

            if (isReplaced) {
                assertThatThrownBy(() -> client.endQuery(standing)).hasMessageContaining("no query 7 that is this one");
                assertThat(third.standing()).containsExactly(FIRST);
            } else {
                assertThat(client.endQuery(standing)).isEqualTo(4);
                assertThat(third.standing()).isEmpty();
            }
        }
    }

    @Test
    @ExpectedToFail(value = "a listing has no first ticks", withExceptions = AssertionError.class)
    void anUnfinishedBackendsQueryIsKnownAfterTheNextMoveBehindAThousandOthers()
            throws IOException, InterruptedException {
        client.finishMove();
        // With exactly 1,000, the copy would get the version of its original.
        for (long id = 1000; id < 2010; id++) {
            next.add(Query.of(id, 3, 1));
        }
        StandingQuery standing = addToBoth();
        try (var third = new FakeCluster(2000)) {
            client.beginMove(third.options());
            third.tick = 4;
            third.add(FIRST);
            client.finishMove();

            assertThatCode(() -> client.endQuery(standing)).doesNotThrowAnyException();
        }
    }

    @Test
    void aRepeatedAdditionGivesTheObjectThatKeepsItsCopysVersion() throws InterruptedException {
        assertThat(client.addQuery(FIRST)).isSameAs(client.addQuery(FIRST));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSubscriptionToAForgottenQueryDoesNotFollowTheSameRidersNext(boolean hasMoved) throws InterruptedException {
        if (hasMoved) {
            client.finishMove();
        }
        publish(2);
        (hasMoved ? next : old).add(FIRST);
        Subscription subscription = client.subscribeToQuery(new StandingQuery(FIRST, 1, Query.FOREVER, 500), heard);
        publish(3);

        FakeCluster.await(() -> subscription.done().isDone() || !heard.results.isEmpty());
        assertThat(heard.results).isEmpty();
        assertThat(subscription.done()).isCompletedExceptionally();
    }

    @Test
    void aPositionThatOneClusterRefusesMayHaveBeenSavedByTheOther() throws IOException {
        try (var refusing = new FakeServer((number, exchange) -> FakeServer.reply(exchange, 401, "{}"));
                var saving = new FakeServer((number, exchange) -> FakeServer.reply(exchange, 200, "{'rejected':[]}"));
                var sender = new TailwatchClient(FakeServer.options(refusing), FakeServer.options(saving))) {
            assertThatThrownBy(sender.send(new PositionBatch(1, new long[1], new int[1], new int[1]))::join)
                    .cause()
                    .isInstanceOfSatisfying(
                            ClientException.class,
                            e -> assertThat(e.mayHaveTakenEffect()).isTrue());
        }
    }

    @Test
    void goingBackToAnEarlierReleaseBringsTheLastTicksOfAQueryWhoseIdIsUsedAgain() throws InterruptedException {
        old.namesStreams = false;
        addToBoth();
        client.moveSubscriptions();
        Subscription subscription = client.subscribeToQuery(7, 1, heard);
        publish(1);
        heard.await(1);
        old.tick = 3;
        old.end(7);
        old.add(SECOND);

        client.abandonMove();
        FakeCluster.await(() -> subscription.done().isDone() || heard.results.size() == 3);
        assertThat(heard.results).containsExactly("1:1*", "2:1", "3:1");
    }

    @Test
    void aSubscriptionThatIsOpenedAfterTheMoveBeginsAtItsQuerysFirstTick() throws InterruptedException {
        StandingQuery standing = old.add(FIRST);
        publish(2);
        next.add(FIRST);
        client.moveSubscriptions();
        client.subscribeToQuery(standing, heard);
        publish(3);
        heard.await(3);
        assertThat(heard.results).containsExactly("1:incomplete*", "2:incomplete", "3:1");
    }

    @Test
    @ExpectedToFail(value = "a query's version does not name its cluster", withExceptions = AssertionError.class)
    void aClientOfTheNewClusterAloneEndsAQueryFromBeforeTheMove() {
        StandingQuery standing = addToBoth();
        try (var later = new TailwatchClient(next.options())) {
            assertThatCode(() -> later.endQuery(standing)).doesNotThrowAnyException();
        }
    }

    @Test
    @ExpectedToFail(
            value = "the old cluster holds an id that a finished backend has freed",
            withExceptions = AssertionError.class)
    void anIdThatAFinishedBackendHasFreedCanBeUsed() throws InterruptedException {
        addToBoth();
        client.moveSubscriptions();
        next.end(7);
        assertThatCode(() -> client.addQuery(SECOND)).doesNotThrowAnyException();
    }

    private static Query firstOver(long fromTick, long untilTick) {
        return new Query(7, 1, 1, Query.DEFAULT_FEED, List.of(), fromTick, untilTick);
    }

    @Test
    @ExpectedToFail(value = "a copy does not name its original", withExceptions = AssertionError.class)
    void aFinishedBackendEndsWhatAnUnfinishedOneHasBooked() throws InterruptedException {
        client.finishMove();
        try (var behind = new TailwatchClient(old.options(), next.options())) {
            StandingQuery booked = behind.addQuery(firstOver(5, Query.FOREVER));
            assertThatCode(() -> client.endQuery(booked)).doesNotThrowAnyException();
        }
    }

    @Test
    @ExpectedToFail(
            value = "the new cluster holds an id that a backend has freed after abandoning it",
            withExceptions = AssertionError.class)
    void anIdThatWasFreedAfterAbandoningTheMoveCanBeUsed() throws InterruptedException {
        addToBoth();
        client.returnSubscriptions();
        old.end(7);
        assertThatCode(() -> client.addQuery(SECOND)).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEndReturnsTheTickOfTheQueryThatAFinishedBackendHasAdded(boolean isRepeated) throws InterruptedException {
        old.add(firstOver(Query.AT_ONCE, 2));
        publish(4);
        next.add(SECOND);
        publish(9);
        if (isRepeated) {
            next.end(7);
        }
        assertThat(client.endQuery(7)).isEqualTo(9);
    }

    @ParameterizedTest
    @CsvSource({"true, 2", "false, 9"})
    void anEndThatOneClusterHasHadReturnsTheNewClustersTick(boolean isTheNewOne, long lastTick)
            throws InterruptedException {
        addToBoth();
        publish(2);
        (isTheNewOne ? next : old).end(7);
        publish(9);
        assertThat(client.endQuery(7)).isEqualTo(lastTick);
    }

    @Test
    void anEndThatFallsOnTheQuerysOwnLastTickReachesBothClusters() throws InterruptedException {
        StandingQuery standing = client.addQuery(firstOver(Query.AT_ONCE, 5));
        old.onWallClock = true;
        next.onWallClock = true;
        publish(4);

        assertThat(client.endQuery(standing)).isEqualTo(5);
        assertThat(next.standing()).isEmpty();
    }

    @Test
    void whatAFinishedBackendHasLeftInTheOldClusterKeepsNoLaterQueryFromEnding() throws InterruptedException {
        old.add(FIRST);
        publish(2);
        StandingQuery later = next.add(FIRST);

        assertThat(client.endQuery(later)).isEqualTo(2);
        assertThat(next.standing()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMoveIsNotFinishedUntilAFailedChangeHasBeenRepeated(boolean ofTheFeed) throws Exception {
        addToBoth();
        Duration time = Duration.ofSeconds(2);
        try (var brief = new TailwatchClient(old.options().withGiveUpAfter(time), next.options())) {
            Callable<Long> end = () -> ofTheFeed ? brief.endFeed(Query.DEFAULT_FEED) : brief.endQuery(7);
            brief.moveSubscriptions();
            next.down = true;
            assertThatThrownBy(end::call).isInstanceOf(ClientException.class);
            next.down = false;

            assertThatThrownBy(brief::finishMove).hasMessageContaining("[7]");
            end.call();
            brief.finishMove();
            assertThat(next.standing()).isEmpty();
        }
    }

    enum Settled {
        BY_A_REPEAT,
        BY_A_COPY,
        BY_A_REPEAT_THAT_FINDS_THE_ID_TAKEN
    }

    @ParameterizedTest
    @EnumSource
    void aFailedChangeThatIsSettledKeepsNoMoveFromFinishing(Settled how) throws InterruptedException {
        try (var brief = new TailwatchClient(old.options().withGiveUpAfter(Duration.ofSeconds(2)), next.options())) {
            next.down = true;
            assertThatThrownBy(() -> brief.addQuery(FIRST)).isInstanceOf(ClientException.class);
            next.down = false;
            if (how == Settled.BY_A_REPEAT) {
                brief.addQuery(FIRST);
            } else {
                next.add(FIRST);
            }
            if (how == Settled.BY_A_COPY) {
                brief.moveSubscriptions();
            }
            next.end(7);
            next.add(firstOver(600, Query.FOREVER));
            if (how == Settled.BY_A_REPEAT_THAT_FINDS_THE_ID_TAKEN) {
                assertThatThrownBy(() -> brief.addQuery(FIRST)).hasMessageContaining("do so too");
            }

            brief.finishMove();
            assertThat(next.standing()).containsExactly(firstOver(600, Query.FOREVER));
        }
    }

    private TailwatchClient briefClient() {
        return new TailwatchClient(old.options().withGiveUpAfter(Duration.ofSeconds(2)), next.options());
    }

    private void failInNew(ThrowingCallable change) {
        next.down = true;
        assertThatThrownBy(change).isInstanceOf(ClientException.class);
        next.down = false;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRepeatedEndDoesNotSettleTheFailedAdditionAfterIt(boolean wasBooked) throws InterruptedException {
        try (var brief = briefClient()) {
            client.addQuery(wasBooked ? firstOver(600, Query.FOREVER) : FIRST);
            publish(1);
            old.end(7);
            failInNew(() -> brief.addQuery(SECOND));
            publish(10);
            next.end(7);

            assertThatThrownBy(brief::finishMove).hasMessageContaining("missed changes");
            brief.addQuery(SECOND);
            brief.finishMove();
            assertThat(next.standing()).containsExactly(SECOND);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFeedStaysIfAnotherBackendsLateEndIsAllThatTheNewClusterHas(boolean isSameBody) {
        try (var brief = briefClient()) {
            addToBoth();
            brief.subscribeToFeed("default", 1, Query.FOREVER, heard);
            publish(5);
            old.end(7);
            old.add(isSameBody ? FIRST : SECOND);
            publish(10);
            next.end(7);

            assertThatThrownBy(brief::moveSubscriptions).hasMessageContaining("[7]");
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {Query.AT_ONCE, 600})
    void aFeedMovesIfAFinishedBackendHasEndedTheIdsNextQueryToo(long fromTick) throws InterruptedException {
        client.addQuery(SECOND);
        client.subscribeToFeed("default", 1, Query.FOREVER, heard);
        publish(1);
        next.end(7);
        next.add(firstOver(fromTick, Query.FOREVER));
        publish(10);
        next.end(7);

        assertThatCode(client::finishMove).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAdditionThatFoundItsIdTakenIsMissedOnceTheIdIsFree(boolean movesMeanwhile) throws InterruptedException {
        try (var brief = briefClient()) {
            addToBoth();
            publish(1);
            old.end(7);
            assertThatThrownBy(() -> brief.addQuery(SECOND)).hasMessageContaining("in the new cluster");
            if (movesMeanwhile) {
                brief.moveSubscriptions();
            }
            publish(10);
            next.end(7);

            assertThatThrownBy(brief::finishMove).hasMessageContaining("[7]");
            brief.addQuery(SECOND);
            brief.finishMove();
            assertThat(next.standing()).containsExactly(SECOND);
        }
    }

    @Test
    void aTakenIdDoesNotSettleTheRestOfItsBatch() throws InterruptedException {
        try (var brief = briefClient()) {
            Query other = Query.of(8, 3, 1);
            next.add(FIRST);
            // The fake reads only the first of a batch.
            old.add(other);
            assertThatThrownBy(() -> brief.addQueries(List.of(SECOND, other)))
                    .hasMessageContaining("in the new cluster");

            assertThatThrownBy(brief::finishMove).hasMessageContaining("[8]");
            brief.addQuery(other);
            brief.finishMove();
            assertThat(next.standing()).containsExactly(FIRST, other);
        }
    }

    @Test
    void aFeedMovesOffAClusterThatCannotListItsQueriesOnceFailedChangesAreRepeated() throws InterruptedException {
        old.listsQueries = false;
        try (var brief = briefClient()) {
            brief.subscribeToFeed("default", 1, Query.FOREVER, heard);
            failInNew(() -> brief.addQuery(FIRST));
            assertThatThrownBy(brief::moveSubscriptions).isInstanceOf(ClientException.class);
            brief.addQuery(FIRST);

            assertThatCode(brief::finishMove).doesNotThrowAnyException();
            next.tick = 1;
            heard.await(1);
            assertThat(heard.results).containsExactly("1:1*");
        }
    }

    @Test
    void aFailedChangeThatLaterOnesHaveOvertakenDoesNotBarLeavingAClusterThatCannotList() throws InterruptedException {
        old.listsQueries = false;
        try (var brief = briefClient()) {
            failInNew(() -> brief.addQuery(FIRST));
            brief.endQuery(7);
            brief.addQuery(SECOND);

            assertThatCode(brief::finishMove).doesNotThrowAnyException();
        }
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void aFailedEndIsMissedEvenOnceTheOldClusterHasForgottenItsQuery(boolean ofTheFeed, boolean isReplaced)
            throws InterruptedException {
        addToBoth();
        publish(1);
        try (var brief = briefClient()) {
            Callable<Long> end = () -> ofTheFeed ? brief.endFeed(Query.DEFAULT_FEED) : brief.endQuery(7);
            failInNew(end::call);
            publish(200);
            old.forgetEnded();

            if (isReplaced) {
                next.end(7);
                next.add(SECOND);
                assertThatCode(brief::finishMove).doesNotThrowAnyException();
            } else {
                assertThatThrownBy(brief::finishMove).hasMessageContaining("[7]");
            }
        }
    }

    @Test
    void aFailedAdditionIsSettledOnceAFinishedBackendHasEndedItsCopy() {
        try (var brief = briefClient()) {
            failInNew(() -> brief.addQuery(FIRST));
            publish(3);
            next.add(FIRST);
            publish(10);
            next.end(7);

            assertThatCode(brief::finishMove).doesNotThrowAnyException();
        }
    }

    @Test
    void aSubscriptionFromNowThatGetsItsFirstTickWhileItMovesSkipsNone() throws Exception {
        addToBoth();
        Subscription subscription = client.subscribeToQuery(7, Subscription.FROM_NOW, heard);
        FakeCluster.await(() -> !old.streams.isEmpty());
        next.holds = exchange -> {
            if (!exchange.getRequestURI().getPath().endsWith("/results")) {
                return false;
            }
            old.tick = 1;
            next.tick = Math.max(next.tick, 2);
            return heard.results.isEmpty();
        };

        client.moveSubscriptions();
        next.tick = 3;
        FakeCluster.await(() -> heard.results.size() == 3 || subscription.done().isDone());
        assertThat(heard.results).containsExactly("1:1*", "2:1", "3:1");
    }

    /** For the ticks from 1, of which the new cluster has the query from 4. */
    private void assertThatTheFeedIsPartialBeforeTheCopy(TailwatchClient reader) throws InterruptedException {
        old.add(FIRST);
        publish(3);
        next.add(FIRST);
        publish(7);
        client.moveSubscriptions();
        List<Boolean> partial = new CopyOnWriteArrayList<>();
        reader.subscribeToFeed("default", 1, 5, (event, received) -> partial.add(event.partial()))
                .done()
                .join();
        assertThat(partial).containsExactly(true, true, true, false, false);
    }

    @Test
    void aFeedsTicksFromBeforeTheCopyArePartial() throws InterruptedException {
        assertThatTheFeedIsPartialBeforeTheCopy(client);
    }

    @Test
    @ExpectedToFail(
            value = "a cluster does not know that its queries are copies",
            withExceptions = AssertionError.class)
    void aFeedsTicksFromBeforeTheCopyArePartialForAClientThatTookNoPart() throws InterruptedException {
        try (var later = new TailwatchClient(next.options())) {
            assertThatTheFeedIsPartialBeforeTheCopy(later);
        }
    }

    @Test
    void aFeedGetsNoResultAfterTheLastTickThatAnEndReturned() throws InterruptedException {
        assertThatFeedStopsAtTheLastTickOfAnEndBy(client);
    }

    @Test
    @ExpectedToFail(value = "two clusters that end a query at different ticks", withExceptions = AssertionError.class)
    void aFeedGetsNoResultAfterTheLastTickThatAnotherBackendsEndReturned() throws InterruptedException {
        try (var other = new TailwatchClient(old.options(), next.options())) {
            assertThatFeedStopsAtTheLastTickOfAnEndBy(other);
        }
    }

    @Test
    @ExpectedToFail(value = "two clusters that start a query at different ticks", withExceptions = AssertionError.class)
    void aFeedGetsNoResultBeforeTheFirstTickThatAnAdditionReturned() throws InterruptedException {
        client.subscribeToFeed("default", 1, Query.FOREVER, heard);
        next.changesLateBy = 1;

        long firstTick = client.addQuery(FIRST).firstTick();
        publish(3);
        heard.await(3);
        assertThat(heard.results).first().isEqualTo(firstTick + ":1*");
    }

    private void assertThatFeedStopsAtTheLastTickOfAnEndBy(TailwatchClient ender) throws InterruptedException {
        addToBoth();
        client.subscribeToFeed("default", 1, Query.FOREVER, heard);
        client.moveSubscriptions();
        publish(1);
        next.changesLateBy = 1;

        long lastTick = ender.endQuery(7);
        publish(3);
        heard.await(3);
        assertThat(heard.results).hasSize((int) lastTick);
    }

    @Test
    void anEndOfAFeedWaitsForTheNewClusterAndEndsItsBookedQueries() throws Exception {
        client.addQuery(new Query(8, 1, 1, "acme", List.of(), 60, Query.FOREVER));
        whileNewIsAway(() -> client.endFeed("acme"));
        assertThat(next.standing()).isEmpty();
    }

    @Test
    void aDeadNewClusterCanBeAbandonedAfterARefusedChange() throws InterruptedException {
        client.subscribeToQuery(addToBoth(), heard);
        client.moveSubscriptions();
        assertThatThrownBy(() -> client.endQuery(99)).hasMessageContaining("no query 99");
        next.down = true;

        client.abandonMove();
        publish(1);
        heard.await(1);
        assertThat(heard.results).containsExactly("1:1*");
    }

    @Test
    void aBackendWhoseSubscriptionsHaveReturnedStillChangesBothClusters() throws InterruptedException {
        client.subscribeToQuery(addToBoth(), heard);
        client.moveSubscriptions();
        client.returnSubscriptions();
        old.tick = 1;
        heard.await(1);

        client.endQuery(7);
        assertThat(next.standing()).isEmpty();
    }

    @Test
    void theOldClusterMustTakeAChangeUntilItIsLeft() throws InterruptedException {
        try (var brief = new TailwatchClient(old.options().withGiveUpAfter(Duration.ZERO), next.options())) {
            brief.moveSubscriptions();
            old.down = true;
            assertThatThrownBy(() -> brief.addQuery(FIRST))
                    .isInstanceOfSatisfying(
                            ClientException.class,
                            e -> assertThat(e.mayHaveTakenEffect()).isFalse());
            assertThat(next.standing()).isEmpty();
            brief.finishMove();
            assertThat(brief.addQuery(FIRST).firstTick()).isEqualTo(1);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCallThatWaitsForTheClusterThatIsLeftSucceedsOnTheOther(boolean finishes) throws Exception {
        client.moveSubscriptions();
        CountDownLatch waits = new CountDownLatch(1);
        (finishes ? old : next).holds = exchange -> {
            waits.countDown();
            return true;
        };
        FutureTask<StandingQuery> call = new FutureTask<>(() -> client.addQuery(FIRST));
        new Thread(call).start();
        waits.await();
        if (finishes) {
            client.finishMove();
        } else {
            client.abandonMove();
        }
        assertThat(call.get().firstTick()).isEqualTo(1);
        assertThat((finishes ? next : old).standing()).containsExactly(FIRST);
    }

    @Test
    void bothClustersMakeAChangeAtOneTickThoughItReachesThemInTwo() throws InterruptedException {
        StandingQuery standing = addToBoth();
        old.onWallClock = true;
        next.onWallClock = true;
        old.tick = 4;
        next.tick = 5;

        assertThat(client.endQuery(standing)).isEqualTo(5);
        assertThat(client.addQuery(SECOND).firstTick()).isEqualTo(6);
        assertThat(List.of(old, next)).allMatch(cluster -> cluster.end(7).firstTick() == 6);
    }

    @Test
    void aListenerGetsNoTickAfterTheLastThatItsEndReturned() throws InterruptedException {
        StandingQuery standing = addToBoth();
        Subscription subscription = client.subscribeToQuery(standing, heard);
        client.moveSubscriptions();
        publish(1);
        heard.await(1);
        next.changesLateBy = 1;

        assertThat(client.endQuery(standing)).isEqualTo(1);
        publish(3);
        subscription.done().join();
        assertThat(heard.results).containsExactly("1:1*");
    }

    @Test
    void goingBackNeverPassesAListenerToTheNextRider() throws InterruptedException {
        addToBoth();
        client.moveSubscriptions();
        Subscription subscription = client.subscribeToQuery(7, 1, heard);
        FakeCluster.await(() -> !next.streams.isEmpty());
        old.tick = 1;
        old.end(7);
        old.add(SECOND);
        publish(2);
        heard.await(2);

        client.abandonMove();
        publish(4);
        FakeCluster.await(() -> subscription.done().isDone() || heard.results.size() > 2);
        assertThat(heard.results).containsExactly("1:1*", "2:1");
    }

    @Test
    void aFeedThatGoesBackIsToldOfARiderWhoStartedThereATickSooner() throws InterruptedException {
        addToBoth();
        client.subscribeToFeed("default", 1, Query.FOREVER, heard);
        client.moveSubscriptions();
        replaceATickApart();
        heard.await(2);

        client.abandonMove();
        publish(3);
        heard.await(3);
        assertThat(heard.results).containsExactly("1:1*", "2:1", "3:2*");
    }

    @Test
    void aSubscriptionDoesNotMoveToAnotherRidersQuery() throws InterruptedException {
        next.add(SECOND);
        try (var brief = new TailwatchClient(old.options().withGiveUpAfter(Duration.ofSeconds(2)), next.options())) {
            brief.subscribeToQuery(old.add(FIRST), heard);
            assertThatThrownBy(brief::moveSubscriptions).isInstanceOf(ClientException.class);
            publish(1);
            heard.await(1);
            assertThat(heard.results).containsExactly("1:1*");
        }
    }

    @Test
    void aQueryThatWasAddedBeforeTheMoveIsKnownByItsCopyAfterIt() throws InterruptedException {
        StandingQuery standing = client.addQuery(FIRST);
        client.finishMove();
        Subscription subscription = client.subscribeToQuery(standing, heard);
        publish(1);

        assertThat(client.endQuery(standing)).isEqualTo(1);
        subscription.done().join();
        assertThat(heard.results).containsExactly("1:1*");
        next.add(SECOND);
        assertThat(client.endQuery(standing)).isEqualTo(1);
        assertThat(next.standing()).containsExactly(SECOND);
    }

    @Test
    void aListenerMayChangeTheTokenAndFinishTheMove() throws Exception {
        CompletableFuture<Boolean> interrupted = new CompletableFuture<>();
        client.subscribeToQuery(addToBoth(), (event, received) -> {
            try {
                if (event.tick() == 1) {
                    client.useToken("another");
                    client.finishMove();
                    interrupted.complete(Thread.currentThread().isInterrupted());
                }
                heard.onEvent(event, received);
            } catch (InterruptedException | RuntimeException e) {
                interrupted.completeExceptionally(e);
            }
        });
        publish(1);
        assertThat(interrupted.get()).isFalse();
        next.tick = 2;
        heard.await(2);
        assertThat(heard.results).containsExactly("1:1*", "2:1");
    }
}
