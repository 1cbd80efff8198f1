package io.tailwatch.gateway.http.results;

import static io.tailwatch.gateway.http.TestGateway.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.control.steering.WarmUpStatus;
import io.tailwatch.gateway.http.EventStream;
import io.tailwatch.gateway.http.FakeCluster;
import io.tailwatch.gateway.http.TestGateway;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.FeedCodec;
import io.tailwatch.transport.Member;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Streams on the wall clock. Each test begins just after tick 1000 closed, with query 7 standing since tick 900. */
class LiveStreamsTest {
    private static final Schedule WALL = Schedule.WALL;

    @AutoClose
    private final TestGateway api = new TestGateway(WALL);

    private final FakeCluster cluster = api.cluster;

    @BeforeEach
    void start() {
        cluster.book.fix(899);
        cluster.book.addNow(List.of(Query.of(7, 5, 2)));
        cluster.publish(1000);
    }

    @Test
    void allLiveStreamsShareOneCollect() throws IOException {
        cluster.book.addNow(
                LongStream.range(100, 200).mapToObj(id -> Query.of(id, id, 1)).toList());
        List<EventStream> singles = LongStream.range(100, 200)
                .mapToObj(id -> api.stream("/v1/queries/" + id + "/results"))
                .toList();
        EventStream feed = api.stream("/v1/feeds/default/results?from=1002");
        EventStream binary = api.stream("/v1/feeds/default/results?from=1002", "Accept", FeedCodec.MEDIA_TYPE);

        cluster.publish(1001);
        cluster.now = WALL.closeMillis(1002);
        await("the tick is asked for", () -> !cluster.collectsOf(1002).isEmpty());
        cluster.publish(1002);

        for (int i = 0; i < singles.size(); i++) {
            Result expected = FakeCluster.usualResult(Query.of(100 + i, 0, 1), 1002);
            assertThat(singles.get(i).next())
                    .hasToString(new FeedEvent(1002, WALL.deadlineMillis(1002), List.of(expected), List.of(100L + i))
                            .toString());
        }
        FeedEvent event = feed.next();
        assertThat(event.results()).hasSize(101);
        assertThat(binary.next()).hasToString(event.toString());
        assertThat(cluster.collectsOf(1002)).containsExactly(new FakeCluster.Collect(1002, 101));
    }

    @Test
    void startsAtTheNextTickAndJudgesLatenessWhenItWrites() throws IOException {
        EventStream stream = api.stream("/v1/queries/7/results");
        cluster.now = WALL.deadlineMillis(1001);
        cluster.compute(1001);
        assertThat(stream.nextSummary()).isEqualTo("1001 [EXACT]");

        cluster.answers = (query, tick) -> Result.noPath(query.id(), tick);
        cluster.book.fix(1003);
        cluster.now = WALL.deadlineMillis(1002) + 1;
        cluster.compute(1003);
        assertThat(stream.nextSummary()).isEqualTo("1002 [LATE]");
        assertThat(stream.nextSummary()).isEqualTo("1003 [NO_PATH]");
        await(
                "the counts are in",
                () -> api.get("/v1/status").json().at("/loads/0/on_time").asInt() == 2);
        assertThat(api.get("/metrics").body()).contains("tailwatch_results_total{status=\"late\"} 1.0");
    }

    @Test
    void aReconnectGetsRealResultsForSixtyTicksAndIncompleteOnesBefore() throws IOException {
        EventStream stream = api.stream("/v1/queries/7/results?from=0");
        for (long tick = 900; tick <= 1000; tick++) {
            String status = tick < 940 ? "INCOMPLETE" : tick < 1000 ? "LATE" : "EXACT";
            assertThat(stream.nextSummary()).isEqualTo(tick + " [" + status + "]");
        }
    }

    @Test
    void aStreamEndsAfterItsLastTickWhetherLiveOrResumed() throws IOException {
        cluster.book.addNow(List.of(new Query(8, 5, 1, Query.DEFAULT_FEED, List.of(), 1002, 1002)));
        EventStream live = api.stream("/v1/queries/8/results?from=1002");
        cluster.publish(1002);
        assertThat(live.nextSummary()).isEqualTo("1002 [EXACT]");
        assertThat(live.next()).isNull();

        cluster.publish(1005);
        EventStream resumed = api.stream("/v1/queries/8/results?from=1002");
        assertThat(resumed.nextSummary()).isEqualTo("1002 [LATE]");
        assertThat(resumed.next()).isNull();
    }

    @Test
    void aFeedIsNotResumedAfterATickOfAClusterWithLongerTicks() {
        cluster.now = WALL.closeMillis(1_800_000_000);
        api.get("/v1/feeds/a/results", "Last-Event-ID", "900000000").assertRefused(400, "longer ticks");
    }

    @Test
    void lastEventIdWinsOverFrom() throws IOException {
        assertThat(api.stream("/v1/queries/7/results?from=950", "Last-Event-ID", "997")
                        .next()
                        .tick())
                .isEqualTo(998);
        api.get("/v1/queries/7/results", "Last-Event-ID", "x").assertRefused(400, "Last-Event-ID");
        api.get("/v1/feeds/a/results?from=1800000000000").assertRefused(400, "milliseconds");
        api.get("/v1/queries/7/results?from=-1").assertRefused(400, "from");
    }

    @Test
    void streamsThatAreFarBehindOrAheadDelayNobody() throws IOException {
        EventStream ancient = api.stream("/v1/feeds/default/results?from=0");
        EventStream future = api.stream("/v1/feeds/default/results?from=90000&keepalive_ms=100");
        EventStream live = api.stream("/v1/feeds/default/results");
        cluster.publish(1001);
        assertThat(live.nextSummary()).isEqualTo("1001 [EXACT]");
        assertThat(ancient.nextSummary()).isEqualTo("0 []");
        assertThat(future.line()).startsWith(":");
    }

    @Test
    void anEmptyFeedHasAnEventForEachTickButNotBeforeItsClose() throws IOException {
        EventStream stream = api.stream("/v1/feeds/nobody/results?from=1000&keepalive_ms=100");
        assertThat(stream.nextSummary()).isEqualTo("1000 []");
        cluster.pass(100);
        assertThat(stream.line()).startsWith(":");
        cluster.publish(1001);
        assertThat(stream.nextSummary()).isEqualTo("1001 []");
    }

    @Test
    void aBinaryKeepAliveIsAnEmptyFrame() throws IOException {
        EventStream stream = api.stream("/v1/feeds/default/results?keepalive_ms=200", "Accept", FeedCodec.MEDIA_TYPE);
        cluster.pass(200);
        assertThat(stream.frame()).isEmpty();
    }

    @Test
    void aServerThatIsStartingLeavesLongBacklogsToOneThatIsWarm() throws IOException {
        cluster.ready = false;
        cluster.members.add(new Member(1, "127.0.0.1", 1, 2));
        WarmUpStatus.COLD.announce(cluster);
        assertThat(api.stream("/v1/queries/7/results?from=950").next().tick()).isEqualTo(950);

        cluster.announce("1 warmth", new byte[] {1});
        api.get("/v1/queries/7/results?from=950").assertRefused(503, "still starting");
        assertThat(api.stream("/v1/queries/7/results?from=999").next().tick()).isEqualTo(999);
    }

    @Test
    void aServerThatIsStartingTakesNoStreamWhileItsQueriesAreBeingReplayed() throws IOException {
        cluster.ready = false;
        WarmUpStatus.COLD.announce(cluster);
        cluster.now = WALL.closeMillis(1150);
        api.get("/v1/queries/7/results?from=1150").assertRefused(503, "no results to stream");

        cluster.publish(1150);
        assertThat(api.stream("/v1/queries/7/results?from=1150").next().tick()).isEqualTo(1150);
    }

    @Test
    void losingTheMajorityEndsStreams() throws IOException {
        cluster.now = WALL.closeMillis(1001);
        EventStream stream = api.stream("/v1/queries/7/results?from=1001");
        await("the tick is asked for", () -> !cluster.collectsOf(1001).isEmpty());
        cluster.majority = false;
        assertThat(stream.next()).isNull();
        api.get("/v1/queries/7/results").assertRefused(503, "majority");
        api.get("/v1/feeds/default/results").assertRefused(503, "majority");
    }

    @Test
    void aSubscriberThatReadsNothingIsHeldBackAndThenClosed() throws IOException {
        cluster.book.addNow(LongStream.range(100, 2100)
                .mapToObj(id -> Query.of(id, id, 100))
                .toList());
        EventStream stalled = api.stream("/v1/feeds/default/results?from=1002");
        EventStream healthy = api.stream("/v1/queries/7/results?from=1002");
        long tick = 1002;
        for (; tick < 1010; tick++) {
            cluster.publish(tick);
            assertThat(healthy.nextSummary()).isEqualTo(tick + " [EXACT]");
        }
        await("the stalled stream is closed", () -> {
            cluster.pass(1000);
            return api.gauge("tailwatch.streams") == 1;
        });
        assertThat(api.get("/metrics").body()).contains("tailwatch_streams_ended_total{cause=\"too_slow\"} 1.0");
        assertThatThrownBy(() -> {
                    for (int events = 0; events < 8; events++) {
                        stalled.next();
                    }
                })
                .isInstanceOf(IOException.class);
    }

    @Test
    void aStreamThatBreaksBeforeItsFirstEventResumesAtThatEvent() throws IOException {
        for (String target : List.of("/v1/queries/7/results", "/v1/feeds/default/results")) {
            try (EventStream broken = api.stream(target)) {
                assertThat(broken.line()).isEqualTo("id: 1000");
                assertThat(broken.line()).isEmpty();
            }
        }
        assertThat(api.stream("/v1/queries/7/results", "Accept", FeedCodec.MEDIA_TYPE)
                        .header("Tailwatch-First-Tick"))
                .isEqualTo("1001");
    }

    @Test
    void theOpeningIdOfABookingThatWasBroughtForwardSaysThatItIsOver() {
        cluster.book.addNow(List.of(new Query(8, 5, 1, Query.DEFAULT_FEED, List.of(), 1100, 1300)));
        cluster.book.endNow(8);
        cluster.book.addNow(List.of(Query.of(8, 5, 1)));

        assertThat(api.get("/v1/queries/8/results", "Last-Event-ID", "01099").status())
                .isEqualTo(204);
    }

    @Test
    void theOpeningIdOfAQueryIsNotTheLastIdOfTheOneBeforeIt() throws IOException {
        cluster.book.addNow(List.of(Query.of(8, 5, 1)));
        cluster.publish(1003);
        cluster.book.endNow(8);
        cluster.book.addNow(List.of(new Query(8, 6, 1, Query.DEFAULT_FEED, List.of(), 1004, 1300)));
        String opening =
                api.stream("/v1/queries/8/results?added_version=2").line().substring("id: ".length());
        assertThat(Long.parseLong(opening)).isEqualTo(1004);
        cluster.publish(1006);

        assertThat(api.get("/v1/queries/8/results", "Last-Event-ID", "1004").status())
                .isEqualTo(204);
        api.get("/v1/queries/8/results", "Last-Event-ID", opening).assertRefused(428, "added_version");
        EventStream resumed = api.stream("/v1/queries/8/results?added_version=2", "Last-Event-ID", opening);
        assertThat(resumed.header("Tailwatch-Rider")).isEqualTo("6");
        assertThat(resumed.next().tick()).isEqualTo(1005);
    }

    @Test
    void onlyTheFirstTickAfterARestoreSaysThatEveryQueryHasStarted() throws IOException {
        cluster.book.restoredAt = 999;
        EventStream feed = api.stream("/v1/feeds/default/results", "Last-Event-ID", "997");
        assertThat(List.of(feed.next(), feed.next(), feed.next()))
                .map(event -> event.started() + " " + event.partial())
                .containsExactly("[] true", "[7] false", "[] false");
        assertThat(api.stream("/v1/queries/7/results", "Last-Event-ID", "999")
                        .next()
                        .started())
                .isEmpty();
    }

    @Test
    void aSilentStreamSuitsProxiesAndTheDefaultsOfClients() throws IOException {
        EventStream stream = api.stream("/v1/feeds/default/results?from=90000");
        assertThat(stream.header("Cache-Control")).isEqualTo("no-store, no-transform");
        for (int comments = 0; comments < 2; comments++) {
            cluster.pass(5000);
            assertThat(stream.line()).isEqualTo(": keep-alive");
        }
    }

    @Test
    void emptyParametersAndHeadersAreAbsentAndThoseThatDisagreeAreRefused() throws IOException {
        String results = "/v1/queries/7/results";
        assertThat(api.stream(
                                results + "?from=&from=990&added_version=&keepalive_ms=&lastEventId=",
                                "Last-Event-ID",
                                "")
                        .next()
                        .tick())
                .isEqualTo(990);
        api.get(results + "?from=990&from=991").assertRefused(400, "from is given twice");
        api.get(results + "?lastEventId=990&last_event_id=991").assertRefused(400, "lastEventId is given twice");
        api.get(results, "Last-Event-ID", "990", "Last-Event-ID", "991")
                .assertRefused(400, "Last-Event-ID is given twice");
    }

    @Test
    void onlyTheJavaClientGetsABlankLineAfterAKeepAlive() throws IOException {
        String silent = "/v1/feeds/default/results?from=90000&keepalive_ms=100";
        EventStream java = api.stream(silent);
        EventStream other = api.stream(silent, "User-Agent", "okhttp/4.12.0");
        cluster.pass(100);
        assertThat(List.of(java.line(), java.line(), other.line())).containsExactly(": keep-alive", "", ": keep-alive");
        cluster.pass(100);
        assertThat(other.line()).isEqualTo(": keep-alive");
    }
}
