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
}
