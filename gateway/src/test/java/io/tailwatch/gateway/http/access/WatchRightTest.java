package io.tailwatch.gateway.http.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.gateway.http.TestGateway;
import io.tailwatch.gateway.http.tokens.Tokens;
import io.tailwatch.gateway.http.tokens.Tokens.Right;
import io.tailwatch.model.Names;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import java.net.http.HttpClient;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class WatchRightTest {
    private static final String OF_THE_MAP = "{'rider':5,'feed':'map'}";

    private final Tokens.Token ann = Tokens.Token.generate("ann", List.of(Right.WATCH));
    private final Tokens.Token bob = Tokens.Token.generate("bob", List.of(Right.WATCH));

    @AutoClose
    private final TestGateway api = new TestGateway(
            Schedule.WALL,
            TestGateway.TWO_ROADS,
            null,
            new Tokens(2, List.of(ann, bob), null),
            HttpClient.newBuilder());

    private TestGateway.Reply send(Tokens.Token token, String method, String target, String body) {
        return api.send(method, target, body, "Authorization", "Bearer " + token.secret());
    }

    private String ownName(Tokens.Token token) {
        return send(token, "GET", "/v1/status", "")
                        .json()
                        .path("own_query_prefix")
                        .asText() + "1";
    }

    @Test
    void itReadsOthersQueriesAndChangesNone() {
        api.cluster.book.addNow(List.of(Query.of(7, 5, 10)));

        assertThat(send(ann, "GET", "/v1/queries/7", "").json().path("rider").asInt())
                .isEqualTo(5);
        send(ann, "DELETE", "/v1/queries/7", "").assertRefused(403, "'query'");
        send(ann, "DELETE", "/v1/queries/7?query_name=" + ownName(ann), "").assertRefused(400, "query_name");
        send(ann, "PUT", "/v1/queries/ride-8", OF_THE_MAP).assertRefused(403, "'query'");
        send(ann, "DELETE", "/v1/feeds/map/queries", "").assertRefused(403, "'query'");
    }

    @Test
    void itAddsAndEndsItsOwnInTheMapsFeed() {
        String own = "/v1/queries/" + ownName(ann);

        send(ann, "PUT", own, "{'rider':5}").assertRefused(403, "another feed");
        assertThat(send(ann, "PUT", own, OF_THE_MAP).status()).isEqualTo(200);
        send(bob, "DELETE", own, "").assertRefused(403, "'query'");
        send(bob, "DELETE", "/v1/queries/" + Names.number(ownName(ann)), "").assertRefused(403, "'query'");
        assertThat(send(ann, "DELETE", own, "").json().has("last_tick")).isTrue();
    }

    @Test
    void itGivesNoTimeSinceThatWouldBecomeAFloor() {
        String own = "/v1/queries/" + ownName(ann);

        send(ann, "DELETE", own + "?as_of=1800000000", "").assertRefused(403, "as_of");
        send(ann, "PUT", own, "{'rider':5,'feed':'map','as_of':1800000000}").assertRefused(403, "as_of");
        assertThat(api.cluster.book.timed).isEmpty();
    }

    @Test
    void itHasAHundredQueriesAtMost() {
        String own = "/v1/queries/" + ownName(ann);
        for (int i = 0; i < 100; i++) {
            assertThat(send(ann, "PUT", own + i, OF_THE_MAP).status()).isEqualTo(200);
        }

        send(ann, "PUT", own, OF_THE_MAP).assertRefused(429, "100 queries");
        assertThat(send(ann, "PUT", own + 0, OF_THE_MAP).status()).isEqualTo(200);
        assertThat(send(bob, "PUT", "/v1/queries/" + ownName(bob), OF_THE_MAP).status())
                .isEqualTo(200);
    }

    @Test
    void itLeavesFewEndedIdsBehindButCanAlwaysEndItsQuery() {
        String own = "/v1/queries/" + ownName(ann);
        send(ann, "PUT", own, OF_THE_MAP);
        for (int i = 1; i < 200; i++) {
            assertThat(send(ann, "DELETE", own + i, "").status()).isEqualTo(404);
        }

        send(ann, "DELETE", own + 0, "").assertRefused(429, "a second");
        send(ann, "PUT", own + 0, OF_THE_MAP).assertRefused(429, "a second");
        assertThat(send(ann, "DELETE", own, "").status()).isEqualTo(200);
        api.cluster.pass(500);
        assertThat(send(ann, "PUT", own + 0, OF_THE_MAP).status()).isEqualTo(200);
    }
}
