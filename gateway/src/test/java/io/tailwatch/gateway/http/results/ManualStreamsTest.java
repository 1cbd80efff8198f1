package io.tailwatch.gateway.http.results;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.gateway.http.EventStream;
import io.tailwatch.gateway.http.FakeCluster;
import io.tailwatch.gateway.http.TestGateway;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.Status;
import io.tailwatch.model.wire.FeedCodec;
import io.tailwatch.transport.Drain;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ManualStreamsTest {
    @AutoClose
    private final TestGateway api = new TestGateway(Schedule.MANUAL);

    private void close(long tick) {
        assertThat(api.send("POST", "/v1/ticks/" + tick + "/close", "").status())
                .isEqualTo(200);
    }

    @Test
    void aStreamOpenedBeforeAnyTickGetsEveryTickOfOneBigClose() throws IOException {
        api.send("PUT", "/v1/queries/7", "{'rider':5,'k':1}");
        EventStream feed = api.stream("/v1/feeds/default/results");
        api.send("POST", "/v1/positions", "{'tick':5,'positions':[{'vehicle':5,'edge':99,'offset_m':1}]}");
        assertThat(api.cluster.book.currentTick())
                .as("an invalid position names no tick")
                .isEmpty();
        api.send("POST", "/v1/positions", "{'tick':1000,'positions':[{'vehicle':5,'edge':17,'offset_m':1}]}");
        close(1500);

        for (long tick = 1000; tick <= 1500; tick++) {
            Result result = FakeCluster.usualResult(Query.of(7, 5, 1), tick);
            assertThat(feed.next()).hasToString(new FeedEvent(tick, FeedEvent.NO_DEADLINE, List.of(result)).toString());
        }
        assertThat(api.cluster.collects).hasSize(501);
    }

    @Test
    void aServerThatHasYetToHearOfAnyTickTakesNoStreamUntilItIsReady() {
        api.cluster.ready = false;
        api.get("/v1/feeds/default/results?from=0").assertRefused(503, "try another server");
    }

    @Test
    void aQuerysStreamHasExactlyItsTicks() throws IOException {
        api.send("PUT", "/v1/queries/7", "{'rider':5,'from_tick':3,'until_tick':4}");
        EventStream stream = api.stream("/v1/queries/7/results?from=0");
        close(9);
        assertThat(stream.nextSummary()).isEqualTo("3 [EXACT]");
        assertThat(stream.nextSummary()).isEqualTo("4 [EXACT]");
        assertThat(stream.next()).isNull();
        assertThat(api.get("/v1/queries/7/results", "Last-Event-ID", "4").status())
                .isEqualTo(204);
        assertThat(api.get("/v1/queries/7/results").status()).isEqualTo(204);
    }

    @Test
    void deletingAQueryEndsItsStream() throws IOException {
        close(1);
        api.send("PUT", "/v1/queries/7", "{'rider':5}");
        EventStream stream = api.stream("/v1/queries/7/results");
        close(2);
        assertThat(stream.nextSummary()).isEqualTo("2 [EXACT]");
        api.send("DELETE", "/v1/queries/7", "");
        assertThat(stream.next()).isNull();
    }

    /** Query 7 has ticks 0 to 4 and one match. Made again for another rider it has two, from tick 5 on. */
    @Test
    void aReusedIdNeverPassesOneRidersSubscriberToAnotherUntold() throws IOException {
        api.send("PUT", "/v1/queries/7", "{'rider':5,'k':1,'from_tick':0}");
        close(4);
        api.send("DELETE", "/v1/queries/7", "");
        api.send("PUT", "/v1/queries/7", "{'rider':6,'k':2}");
        close(6);

        String results = "/v1/queries/7/results";
        for (EventStream resumed :
                List.of(api.stream(results, "Last-Event-ID", "1"), api.stream(results + "?from=2"))) {
            for (long tick = 2; tick <= 4; tick++) {
                assertThat(resumed.next().results())
                        .singleElement()
                        .hasToString(
                                FakeCluster.usualResult(Query.of(7, 5, 1), tick).toString());
            }
            assertThat(resumed.next()).isNull();
        }
        assertThat(api.get(results + "?from=0", "Last-Event-ID", "4").status()).isEqualTo(204);
        api.get(results).assertRefused(428, "added_version");
        api.get(results + "?from=5").assertRefused(428, "added_version");
        api.get(results + "?from=6").assertRefused(428, "added_version");
        for (String target : List.of(results + "?from=5&added_version=2", "/v1/feeds/default/results?from=5")) {
            EventStream stream = api.stream(target);
            FeedEvent first = stream.next();
            assertThat(first.results().getFirst().vehicles()).hasSize(2);
            assertThat(first.started()).containsExactly(7L);
            assertThat(stream.next().started()).isEmpty();
        }
    }

    @Test
    void anAddedVersionKeepsAStreamToItsQueryWhateverTickItNames() throws IOException {
        api.send("PUT", "/v1/queries/7", "{'rider':5,'from_tick':0}");
        close(4);
        api.send("DELETE", "/v1/queries/7", "");
        api.send("PUT", "/v1/queries/7", "{'rider':6}");
        close(6);

        String results = "/v1/queries/7/results?added_version=";
        assertThat(api.get(results + "1&from=5").status()).isEqualTo(204);
        assertThat(api.get(results + "1", "Last-Event-ID", "5").status()).isEqualTo(204);
        assertThat(api.get(results + "1").status()).isEqualTo(204);
        api.get(results + "3&from=5").assertRefused(404, "added_version 3");
        try (EventStream stream = api.stream(results + "2&from=0")) {
            assertThat(stream.header("Tailwatch-Added-Version")).isEqualTo("2");
            assertThat(stream.header("Tailwatch-Rider")).isEqualTo("6");
            assertThat(stream.next().tick()).isEqualTo(5);
        }
    }

    @Test
    void aStreamFromBeforeARidersFirstQuerySkipsNoneOfItsTicks() throws IOException {
        close(4);
        api.send("PUT", "/v1/queries/7", "{'rider':5}");
        close(8);
        api.send("DELETE", "/v1/queries/7", "");
        api.send("PUT", "/v1/queries/7", "{'rider':5,'k':2}");
        close(10);

        api.get("/v1/queries/7/results?from=4").assertRefused(428, "added_version");
        try (EventStream stream = api.stream("/v1/queries/7/results?from=4&added_version=1")) {
            assertThat(stream.next().tick()).isEqualTo(5);
        }
    }

    @Test
    void aStreamFromBeforeTheQueriesOfTwoRidersGetsNeither() {
        close(4);
        api.send("PUT", "/v1/queries/7", "{'rider':5}");
        close(8);
        api.send("DELETE", "/v1/queries/7", "");
        api.send("PUT", "/v1/queries/7", "{'rider':6}");
        close(10);

        api.get("/v1/queries/7/results?from=4").assertRefused(428, "added_version");
    }

    @Test
    void aCancelledBookingsSubscriberGetsNoOtherRidersResults() {
        close(4);
        api.send("PUT", "/v1/queries/7", "{'rider':5,'from_tick':9}");
        api.send("DELETE", "/v1/queries/7", "");
        api.send("PUT", "/v1/queries/7", "{'rider':6,'from_tick':12}");
        api.get("/v1/queries/7/results?from=9").assertRefused(428, "added_version");

        api.send("DELETE", "/v1/queries/7", "");
        api.send("PUT", "/v1/queries/7", "{'rider':6}");
        api.get("/v1/queries/7/results?from=9").assertRefused(428, "added_version");
        assertThat(api.get("/v1/queries/7/results?from=9&added_version=1").status())
                .isEqualTo(204);
    }

    @Test
    void norDoesItWhenTheNextRideHasTheSameFirstTick() {
        close(4);
        api.send("PUT", "/v1/queries/7", "{'rider':5,'from_tick':9}");
        api.send("DELETE", "/v1/queries/7", "");
        api.send("PUT", "/v1/queries/7", "{'rider':6,'from_tick':9,'until_tick':9}");
        close(9);

        api.get("/v1/queries/7/results?from=9").assertRefused(428, "added_version");
        for (String lastId : List.of("08", "8", "6", "-1")) {
            api.get("/v1/queries/7/results", "Last-Event-ID", lastId).assertRefused(428, "added_version");
        }
    }

    @Test
    void norDoesOneThatWaitedForALaterTickThanItsFirst() {
        api.send("PUT", "/v1/queries/7", "{'rider':5,'from_tick':0}");
        close(4);
        api.send("DELETE", "/v1/queries/7", "");
        api.send("PUT", "/v1/queries/7", "{'rider':6,'from_tick':9,'until_tick':9}");
        close(9);

        api.get("/v1/queries/7/results?from=9").assertRefused(428, "added_version");
    }

    @Test
    void notEvenOnceTheNextRidersQueryHasEndedToo() {
        api.send("PUT", "/v1/queries/7", "{'rider':5,'from_tick':0}");
        close(4);
        api.send("DELETE", "/v1/queries/7", "");
        api.send("PUT", "/v1/queries/7", "{'rider':6,'from_tick':7}");
        close(11);
        api.send(
                "DELETE",
                "/v1/queries/7?added_version=" + api.get("/v1/queries/7").json().get("added_version"),
                "");
        api.send("PUT", "/v1/queries/7", "{'rider':6,'k':2}");

        api.get("/v1/queries/7/results?from=9").assertRefused(428, "added_version");
    }

    @Test
    void aLaterQueryOfTheSameRiderNeedsAVersionToo() {
        api.send("PUT", "/v1/queries/7", "{'rider':5,'from_tick':0}");
        close(4);
        api.send("DELETE", "/v1/queries/7", "");
        api.send("PUT", "/v1/queries/7", "{'rider':5,'until_tick':6}");
        close(6);

        api.get("/v1/queries/7/results?from=5").assertRefused(428, "added_version");
        api.get("/v1/queries/7/results", "Last-Event-ID", "5").assertRefused(428, "added_version");
    }

    @Test
    void andStillDoesOnceTheFirstIsForgotten() {
        api.send("PUT", "/v1/queries/7", "{'rider':5,'from_tick':0}");
        close(4);
        api.send("DELETE", "/v1/queries/7", "");
        api.send("PUT", "/v1/queries/7", "{'rider':6,'until_tick':6}");
        close(6);
        api.cluster.book.forgetOldest(7);

        for (String parameters : List.of("", "?from=0", "?from=5", "?lastEventId=4", "?lastEventId=5")) {
            api.get("/v1/queries/7/results" + parameters).assertRefused(428, "added_version");
        }
    }

    @Test
    void aRestoredClusterRefusesAResumeThatNamesNoVersion() throws IOException {
        api.send("PUT", "/v1/queries/7", "{'rider':5,'from_tick':0,'until_tick':12}");
        close(9);
        api.cluster.book.restoredAt = 10;
        api.send("PUT", "/v1/queries/8", "{'rider':6,'until_tick':12}");
        close(12);

        api.get("/v1/queries/7/results", "Last-Event-ID", "8").assertRefused(428, "restored at tick 10");
        api.get("/v1/queries/7/results?from=9").assertRefused(428, "restored at tick 10");
        api.get("/v1/queries/8/results", "Last-Event-ID", "8").assertRefused(428, "restored at tick 10");
        api.get("/v1/queries/7/results", "Last-Event-ID", "13").assertRefused(428, "restored at tick 10");
        assertThat(api.stream("/v1/queries/8/results?from=0").next().started()).containsExactly(8L);
        assertThat(api.stream("/v1/queries/7/results", "Last-Event-ID", "10")
                        .next()
                        .tick())
                .isEqualTo(11);
        assertThat(api.stream("/v1/queries/7/results?added_version=1", "Last-Event-ID", "8")
                        .next()
                        .tick())
                .isEqualTo(9);
    }

    @Test
    void atItsFirstTickEveryQueryHasStartedForWhoeverKnowsItByItsIdAlone() throws IOException {
        api.send("PUT", "/v1/queries/7", "{'rider':5,'from_tick':0}");
        api.cluster.book.restoredAt = 10;
        close(12);

        EventStream feed = api.stream("/v1/feeds/default/results?from=9");
        assertThat(List.of(feed.next(), feed.next(), feed.next()))
                .map(FeedEvent::started)
                .containsExactly(List.of(), List.of(7L), List.of());
        assertThat(api.stream("/v1/queries/7/results", "Last-Event-ID", "9")
                        .next()
                        .started())
                .containsExactly(7L);
        assertThat(api.stream("/v1/queries/7/results?added_version=1&from=10")
                        .next()
                        .started())
                .isEmpty();
    }

    @Test
    void andWhereverTheyResumeSinceTheOldClusterMayHaveHadThatTickToo() throws IOException {
        api.send("PUT", "/v1/queries/7", "{'rider':5,'from_tick':0}");
        api.cluster.book.restoredAt = 10;
        close(13);

        for (String results : List.of("/v1/feeds/default/results", "/v1/queries/7/results")) {
            EventStream stream = api.stream(results, "Last-Event-ID", "11");
            assertThat(stream.next().started()).containsExactly(7L);
            assertThat(stream.next().started()).isEmpty();
        }
    }

    @Test
    void streamsThatOpenBeforeTheDateIsSettledBeginWhereTheQueryDoes() throws IOException {
        api.send("PUT", "/v1/queries/7", "{'rider':5}");
        api.cluster.book.rewrite(
                7, life -> new StandingQuery(life.query(), StandingQuery.UNSETTLED, life.lastTick(), 1));
        api.cluster.book.nameTick(1000, 1).join();
        api.cluster.book.isDateSettled = false;

        api.send("PUT", "/v1/queries/7", "{'rider':5}").assertJson("{'query':7,'first_tick':null,'added_version':1}");
        assertThat(api.get("/v1/queries/7").body()).doesNotContain("first_tick");
        assertThat(api.stream("/v1/feeds/default/results").header("Tailwatch-First-Tick"))
                .isNull();
        EventStream fromNow = api.stream("/v1/queries/7/results");
        EventStream fromZero = api.stream("/v1/queries/7/results?from=0");
        EventStream fromLater = api.stream("/v1/queries/7/results?from=1003");
        assertThat(fromNow.header("Tailwatch-First-Tick")).isNull();

        api.cluster.book.rewrite(7, life -> new StandingQuery(life.query(), 1002, life.lastTick(), 1));
        api.cluster.book.isDateSettled = true;
        close(1003);
        assertThat(fromNow.nextSummary()).isEqualTo("1002 [EXACT]");
        assertThat(fromZero.nextSummary()).isEqualTo("1002 [EXACT]");
        assertThat(fromLater.nextSummary()).isEqualTo("1003 [EXACT]");
    }

    @Test
    void aFeedSaysWhichTicksMayLackQueriesThatAreForgotten() throws IOException {
        close(6);
        api.cluster.book.forgottenThrough = 4;
        for (String accept : List.of("text/event-stream", FeedCodec.MEDIA_TYPE)) {
            try (EventStream stream = api.stream("/v1/feeds/default/results?from=4", "Accept", accept)) {
                assertThat(stream.next().partial()).isTrue();
                assertThat(stream.next().partial()).isFalse();
            }
        }
    }

    @Test
    void aResumeFromATickThatAForgottenQueryMayHaveHadIsRefused() {
        close(500);
        api.send("PUT", "/v1/queries/7", "{'rider':6}");
        api.get("/v1/queries/7/results", "Last-Event-ID", "3").assertRefused(404, "began at tick 501");
        api.get("/v1/queries/7/results", "Last-Event-ID", "03").assertRefused(404, "began at tick 501");
        api.get("/v1/queries/7/results", "Last-Event-ID", "0600").assertRefused(404, "began at tick 501");
    }

    @Test
    void syncsBeforeSayingThatAQueryIsUnknown() throws IOException {
        api.get("/v1/queries/7/results").assertRefused(404, "no query 7");
        api.cluster.book.unsynced.add(Query.of(7, 5, 1));
        EventStream stream = api.stream("/v1/queries/7/results?from=0");
        close(0);
        assertThat(stream.nextSummary()).isEqualTo("0 [EXACT]");
    }

    @Test
    void theLastEventsIdMayBeInTheAddressAndNoOtherParameterIsIgnored() throws IOException {
        api.send("PUT", "/v1/queries/7", "{'rider':5,'from_tick':0}");
        close(5);
        String target = "/v1/queries/7/results?from=0&_=1699&lastEventId=3";
        assertThat(api.stream(target).nextSummary()).isEqualTo("4 [EXACT]");
        assertThat(api.stream(target, "Last-Event-ID", "4").nextSummary()).isEqualTo("5 [EXACT]");
        api.get("/v1/queries/7/results?since=3").assertRefused(400, "'since'; this request takes from");
        api.send("DELETE", "/v1/queries/7?dry_run=true", "").assertRefused(400, "'dry_run'");
    }

    @Test
    void anIdThatJavaScriptWouldRoundComesAsTextToo() throws IOException {
        String large = Long.toString((1L << 53) + 1);
        api.cluster.answers = (query, tick) -> new Result(
                query.id(), tick, Status.EXACT, 0, new long[] {1L << 53, (1L << 53) + 1}, new long[2], new int[2]);
        String body = "{'rider':%s,'exclude':[1,%<s],'from_tick':0}".formatted(large);
        assertThat(api.send("PUT", "/v1/queries/" + large, body).body()).contains("\"query_text\":\"" + large);
        close(0);
        assertThat(api.get("/v1/queries/" + large).body().replace(large, "N").replace('"', '\''))
                .contains("'query_text':'N'", "'rider_text':'N'", "'exclude_text':['1','N']");
        EventStream stream = api.stream("/v1/queries/" + large + "/results?from=0");
        stream.line();
        assertThat(stream.line().replace(large, "N").replace('"', '\''))
                .contains("'query':N,'query_text':'N'", "'started_text':['N']", "'vehicle':N,'vehicle_text':'N'")
                .containsOnlyOnce("vehicle_text");
    }

    @Test
    void aClientThatKnowsNoChunksGetsNone() throws IOException {
        api.send("PUT", "/v1/queries/7", "{'rider':5,'k':1,'from_tick':0,'until_tick':1}");
        close(1);
        try (var socket = new java.net.Socket(
                java.net.InetAddress.getLoopbackAddress(), api.parts.self().httpPort())) {
            socket.setSoTimeout(30_000);
            socket.getOutputStream()
                    .write("GET /v1/queries/7/results?from=0 HTTP/1.0\r\nConnection: keep-alive\r\n\r\n"
                            .getBytes(UTF_8));
            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8).split("\r\n\r\n", 2)[1])
                    .matches("id: 0\ndata: .*\n\nid: 1\ndata: .*\n\n");
        }
    }

    @Test
    void aSubscriberThatLeavesOverHttp10HoldsNoPlace() throws IOException {
        try (var socket = new java.net.Socket(
                java.net.InetAddress.getLoopbackAddress(), api.parts.self().httpPort())) {
            socket.getOutputStream().write("GET /v1/feeds/a/results HTTP/1.0\r\n\r\n".getBytes(UTF_8));
            assertThat(socket.getInputStream().readNBytes(12)).asString().endsWith("200");
            assertThat(api.gauge("tailwatch.streams")).isOne();
        }
        TestGateway.await("its place is free", () -> api.gauge("tailwatch.streams") == 0);
    }

    @Test
    void streamsThatTheMetersLeaveOutCountTowardsTheLimit() throws IOException {
        List<EventStream> streams = IntStream.range(0, TestGateway.MAX_CONNECTIONS * 4 / 5)
                .mapToObj(_ -> api.stream("/v1/feeds/a/results?counted=false"))
                .toList();
        try (java.net.Socket refused = api.sendRaw("GET /v1/feeds/a/results", new byte[0], 1)) {
            assertThat(refused.getInputStream().readNBytes(12)).asString().endsWith("429");
        }
        for (EventStream stream : streams) {
            stream.close();
        }
    }

    @Test
    void tooManyStreamsAreRefused() throws IOException {
        int maxStreams = TestGateway.MAX_CONNECTIONS * 4 / 5;
        List<EventStream> streams = IntStream.range(0, maxStreams)
                .mapToObj(_ -> api.stream("/v1/feeds/a/results"))
                .toList();
        api.get("/v1/feeds/a/results").assertRefused(429, "too many open streams");
        try (java.net.Socket refused = api.sendRaw("GET /v1/feeds/a/results", new byte[0], 1)) {
            assertThat(refused.getInputStream().readAllBytes())
                    .as("its connection is left to senders")
                    .asString()
                    .contains("429");
        }

        close(0);
        assertThat(streams.getFirst().nextSummary()).isEqualTo("0 []");
    }

    @Test
    void aServerThatIsLeavingEndsItsStreamsTakesNoNewOneAndStillSavesPositions() throws IOException {
        EventStream stream = api.stream("/v1/feeds/a/results?from=0");
        close(0);
        assertThat(stream.nextSummary()).isEqualTo("0 []");
        new Drain(Drain.Cause.STOPPING, Set.of(Drain.Work.CLIENTS)).announce(api.cluster);
        api.parts.streams().moveClients().join();
        assertThat(stream.next()).isNull();
        api.get("/v1/feeds/a/results").assertRefused(503, "stopping");
        api.send("POST", "/v1/positions", "{'tick':1,'positions':[{'vehicle':5,'edge':17,'offset_m':1}]}")
                .assertJson("{'tick':1,'accepted':1,'rejected':[]}");
    }

    @Test
    void subscribersThatReconnectAtRandomSeeEachTickOnce() throws Exception {
        int lastTick = 300;
        api.cluster.book.addNow(
                LongStream.range(0, 8).mapToObj(id -> Query.of(id, id, 1)).toList());
        try (ExecutorService subscribers = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<List<Long>>> seen = IntStream.range(0, 24)
                    .mapToObj(seed -> subscribers.submit(() -> readWithReconnects(seed, lastTick)))
                    .toList();
            SplittableRandom random = new SplittableRandom(1);
            for (long tick = 0; tick < lastTick + 10; tick += random.nextInt(1, 10)) {
                close(tick);
            }
            for (Future<List<Long>> ticks : seen) {
                assertThat(ticks.get())
                        .isEqualTo(LongStream.rangeClosed(0, lastTick).boxed().toList());
            }
        }
        TestGateway.await("every stream is gone", () -> api.gauge("tailwatch.streams") == 0);
    }

    private List<Long> readWithReconnects(int seed, int lastTick) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        String target = seed % 3 == 0 ? "/v1/feeds/default/results" : "/v1/queries/" + seed % 8 + "/results";
        List<Long> ticks = new ArrayList<>();
        while (ticks.size() <= lastTick) {
            String last = Long.toString(ticks.isEmpty() ? -1 : ticks.getLast());
            try (EventStream stream = api.stream(target, "Last-Event-ID", last, "Accept", FeedCodec.MEDIA_TYPE)) {
                for (int left = random.nextInt(40); left > 0 && ticks.size() <= lastTick; left--) {
                    ticks.add(stream.next().tick());
                }
            }
        }
        return ticks;
    }
}
