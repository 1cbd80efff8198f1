package io.tailwatch.gateway.http.queries;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.gateway.http.TestGateway;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class QueryListingTest {
    @AutoClose
    private final TestGateway api = new TestGateway(Schedule.MANUAL);

    @Test
    void pagesHaveWhatAnyServerAcknowledgedAndCanBePostedAsTheyAre() {
        String first =
                "{'query':0,'rider':5,'k':3,'feed':'a','exclude':[9],'from_tick':500,'until_tick':600,'added_version':1}";
        api.send("POST", "/v1/queries", "[" + first + "]");
        api.cluster.book.unsynced.add(Query.of(Long.MAX_VALUE, Long.MAX_VALUE - 1, 10));

        api.get("/v1/queries?limit=1").assertJson("{'queries':[" + first + "],'next_after':0}");
        JsonNode last = api.get("/v1/queries?after=0&limit=1").json();

        assertThat(last.has("next_after")).isFalse();
        assertThat(api.send("POST", "/v1/queries", last.get("queries").toString())
                        .json())
                .map(added -> added.get("query").asLong())
                .containsExactly(Long.MAX_VALUE);
        api.get("/v1/queries?limit=10001").assertRefused(400, "limit");
        api.get("/v1/queries?after=" + "x".repeat(257)).assertRefused(400, "after");
    }

    @Test
    void theTextOfAnIdWinsOverItsRoundedNumber() {
        api.send("POST", "/v1/queries", """
                [{'query':9007199254740992,'query_text':'9007199254740993','rider_text':'9223372036854775807',
                'rider':9223372036854776000,'exclude':[9223372036854776000],'exclude_text':['9223372036854775806']}]""");

        Query added = api.cluster.book.find(9007199254740993L).orElseThrow().query();
        assertThat(added.rider()).isEqualTo(Long.MAX_VALUE);
        assertThat(added.exclude()).containsExactly(Long.MAX_VALUE - 1);
    }

    @Test
    void historySaysHowFarItIsFinal() {
        api.send("PUT", "/v1/queries/7", "{'rider':5,'from_tick':3}");
        api.cluster.book.fix(4);
        api.get("/v1/queries/history?from=2")
                .assertJson(
                        "{'queries':[{'query':7,'rider':5,'k':10,'feed':'default','exclude':[],'from_tick':3,"
                                + "'first_tick':3,'added_version':1}],'fixed_through':4,'forgotten_through':-1,'cluster_id':'test','history':'founded'}");
    }
}
