package io.tailwatch.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Id 7 goes from rider 1 to rider 2. What is done to the cluster directly is another backend's doing. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReusedIdTest {
    private static final Query FIRST = Query.of(7, 1, 1);
    private static final Query BOOKED = new Query(7, 1, 1, Query.DEFAULT_FEED, List.of(), 3, Query.FOREVER);
    private static final Query SECOND = Query.of(7, 2, 1);

    @AutoClose
    private final FakeCluster cluster = new FakeCluster(0);

    @AutoClose
    private final TailwatchClient client = new TailwatchClient(cluster.options());

    private final Heard heard = new Heard();

    ReusedIdTest() throws IOException {}

    private void replace() {
        synchronized (cluster) {
            cluster.end(7);
            cluster.add(SECOND);
        }
    }

    private void assertEndsWithNothing(Subscription subscription) throws InterruptedException {
        cluster.tick = 5;
        cluster.holds = exchange -> false;
        FakeCluster.await(() -> subscription.done().isDone() || !heard.results.isEmpty());
        assertThat(heard.results).isEmpty();
        assertThat(subscription.done()).isCompleted();
    }

    @Test
    void aReconnectBeforeTheFirstEventStaysWithItsQuery() throws InterruptedException {
        Subscription subscription =
                client.subscribeToQuery(7, client.addQuery(BOOKED).firstTick(), heard);
        FakeCluster.await(() -> !cluster.streams.isEmpty());
        client.useToken("one whose stream has been agreed to");
        replace();
        assertEndsWithNothing(subscription);
    }

    @Test
    void aQueryThatIsReplacedBeforeItsStreamOpensIsNotTakenForTheNext() throws InterruptedException {
        StandingQuery standing = client.addQuery(FIRST);
        replace();
        assertEndsWithNothing(client.subscribeToQuery(standing, heard));
    }

    @Test
    void norIsOneThatWasSubscribedToByItsIdAndEndedByThisClient() throws InterruptedException {
        cluster.holds = exchange -> exchange.getRequestURI().getPath().endsWith("/results");
        Subscription subscription =
                client.subscribeToQuery(7, client.addQuery(FIRST).firstTick(), heard);
        client.endQuery(7);
        client.addQuery(SECOND);
        assertEndsWithNothing(subscription);
    }

    /** After 0 ticks both queries have the same first tick. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void endingAnEarlierQueryAgainLeavesTheSubscriptionToTheNext(int ticks) throws InterruptedException {
        StandingQuery earlier = client.addQuery(FIRST);
        cluster.tick = ticks;
        replace();
        cluster.holds = exchange -> exchange.getRequestURI().getPath().endsWith("/results");
        Subscription subscription = client.subscribeToQuery(7, ticks + 1L, heard);

        client.endQuery(earlier);

        cluster.tick = ticks + 1L;
        cluster.holds = exchange -> false;
        FakeCluster.await(() -> subscription.done().isDone() || !heard.results.isEmpty());
        assertThat(heard.results).containsExactly((ticks + 1) + ":2*");
    }

    @Test
    void anEndThatAProxyRepeatsLeavesTheNextQuery() throws InterruptedException {
        StandingQuery standing = client.addQuery(FIRST);
        cluster.tick = 4;
        cluster.betweenCopies = () -> {
            cluster.tick = 6;
            cluster.add(SECOND);
        };
        assertThat(client.endQuery(standing)).isEqualTo(4);
        assertThat(cluster.standing()).containsExactly(SECOND);
    }

    @Test
    void soDoesAnEndByIdAlone() throws InterruptedException {
        client.addQuery(FIRST);
        cluster.betweenCopies = () -> cluster.add(SECOND);
        assertThatThrownBy(() -> client.endQuery(7)).hasMessageContaining("412");
        assertThat(cluster.standing()).containsExactly(SECOND);
    }

    @Test
    void soDoesAnEndThatIsMadeAsAPlainRequest() throws InterruptedException {
        client.addQuery(FIRST);
        cluster.betweenCopies = () -> cluster.add(SECOND);
        assertThatThrownBy(() -> client.request("DELETE", "/v1/queries/7", null))
                .hasMessageContaining("412");
        assertThat(cluster.standing()).containsExactly(SECOND);
    }

    @Test
    void anAdditionThatAProxyRepeatsDoesNotReviveItsQuery() {
        cluster.betweenCopies = () -> cluster.end(7);
        assertThatThrownBy(() -> client.addQuery(FIRST))
                .isInstanceOfSatisfying(
                        ClientException.class,
                        e -> assertThat(e.mayHaveTakenEffect()).isTrue());
        assertThat(cluster.standing()).isEmpty();
    }

    @Test
    void endingAQueryThatHasRunOutLeavesItsSuccessor() throws InterruptedException {
        StandingQuery standing = client.addQuery(new Query(7, 1, 1, Query.DEFAULT_FEED, List.of(), 1, 2));
        cluster.tick = 4;
        cluster.add(SECOND);
        assertThat(client.endQuery(standing)).isEqualTo(2);
        assertThat(cluster.standing()).contains(SECOND);
    }

    @Test
    void aSubscriptionToAForgottenQueryDoesNotFollowTheSameRidersNext() throws InterruptedException {
        cluster.add(FIRST);
        cluster.tick = 3;
        Subscription subscription = client.subscribeToQuery(new StandingQuery(FIRST, 1, Query.FOREVER, 9_000), heard);

        FakeCluster.await(() -> subscription.done().isDone() || !heard.results.isEmpty());
        assertThat(heard.results).isEmpty();
        assertThat(subscription.done()).isCompletedExceptionally();
    }

    @Test
    void aListenerMayChangeTheToken() throws InterruptedException {
        client.subscribeToQuery(client.addQuery(FIRST), (event, received) -> {
            assertThatCode(() -> client.useToken("for tick " + event.tick())).doesNotThrowAnyException();
            heard.onEvent(event, received);
        });
        cluster.tick = 2;
        heard.await(2);
        assertThat(heard.results).containsExactly("1:1*", "2:1");
    }

    @Test
    void aFeedsNameThatCannotBeSentEndsNoOtherFeed() {
        assertThatThrownBy(() -> client.endFeed("a" + (char) 0xd800)).isInstanceOf(ClientException.class);
        assertThat(cluster.changes).isEmpty();
    }
}
