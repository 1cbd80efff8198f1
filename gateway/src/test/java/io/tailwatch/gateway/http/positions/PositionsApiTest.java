package io.tailwatch.gateway.http.positions;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.control.QueryBook.ChangeException;
import io.tailwatch.gateway.http.TestGateway;
import io.tailwatch.gateway.http.TestGateway.Reply;
import io.tailwatch.log.Overload;
import io.tailwatch.log.PositionLog;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.PositionBatchCodec;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PositionsApiTest {
    private static final String GOOD = "{'vehicle':5,'edge':17,'offset_m':12.3}";

    @AutoClose
    private final TestGateway api = new TestGateway(Schedule.WALL);

    private Reply post(String json) {
        return api.send("POST", "/v1/positions", json, "Content-Type", "application/x-www-form-urlencoded");
    }

    private CompletableFuture<Reply> post(byte[] batch) {
        return api.sendAsync("POST", "/v1/positions", batch, "Content-Type", "application/octet-stream");
    }

    private static byte[] batchOf(int size) {
        int[] edges = IntStream.range(0, size).map(_ -> 17).toArray();
        return PositionBatchCodec.encode(
                new PositionBatch(1, LongStream.range(0, size).toArray(), edges, new int[size]));
    }

    @Test
    void savesPositionsAndShowsThem() {
        post("{'positions':[" + GOOD + "],'note':{'a':[1]},'tick':1}")
                .assertJson("{'tick':1,'accepted':1,'rejected':[]}");
        post("{'tick':'2','positions':[{'vehicle':'5','edge':'3','offset_m':0.15,'speed':[3]},{'vehicle':5,'edge':3,'offset_m':1e2}]}")
                .assertJson("{'tick':2,'accepted':1,'rejected':[{'index':1,'reason':'conflict'}]}");
        api.get("/v1/vehicles/5/path")
                .assertJson("{'positions':[{'tick':1,'edge':17,'offset_m':12.3},{'tick':2,'edge':3,'offset_m':0.2}]}");
        api.get("/v1/vehicles/9223372036854775807/path").assertJson("{'positions':[]}");
        assertThat(api.get("/metrics").body())
                .contains("tailwatch_positions_total{outcome=\"accepted\"} 2.0", "tailwatch_ack_seconds_count 2");
    }

    @Test
    void onTheManualClockAServerSavesNothingUnlessItKnowsWhichTicksHaveClosed() throws Exception {
        try (TestGateway manual = new TestGateway(Schedule.MANUAL)) {
            String positions = "{'tick':1,'positions':[" + GOOD + "]}";
            manual.cluster.book.nameTick(0, 1).join();
            manual.cluster.book.failure = ChangeException.Kind.UNAVAILABLE;
            manual.send("POST", "/v1/positions", positions).assertRefused(503, "which ticks have closed");
            manual.get("/v1/vehicles/5/path").assertJson("{'positions':[]}");

            manual.cluster.book.failure = null;
            manual.send("POST", "/v1/positions", positions).assertJson("{'tick':1,'accepted':1,'rejected':[]}");
            manual.cluster.book.failure = ChangeException.Kind.UNAVAILABLE;
            manual.send("POST", "/v1/positions", positions).assertRefused(503, "which ticks have closed");
        }
    }

    @Test
    void aBriefReceiptHasADigitForEachPositionUnlessAllAreAccepted() {
        String positions =
                "{'vehicle':5,'edge':3,'offset_m':1},{'vehicle':6,'edge':4,'offset_m':1},{'vehicle':5,'edge':3,'offset_m':2}";
        api.send("POST", "/v1/positions?brief=true", "{'tick':1,'positions':[" + positions + "]}")
                .assertJson("{'tick':1,'accepted':1,'outcomes':'016'}");
        api.send("POST", "/v1/positions?brief=true", "{'tick':2,'positions':[" + GOOD + "]}")
                .assertJson("{'tick':2,'accepted':1,'rejected':[]}");
    }

    @Test
    void snapsCoordinatesToTheSameShareOfTheEdge() {
        post("{'tick':1,'positions':[{'vehicle':5,'lat':10.00025,'lon':19.9998}]}")
                .assertJson("{'tick':1,'accepted':1,'rejected':[]}");
        api.get("/v1/vehicles/5/path?coordinates=true")
                .assertJson("{'positions':[{'tick':1,'edge':17,'offset_m':25.0,'lat':10.00025,'lon':20.0}]}");
    }

    @Test
    void aLongMixedBatchKeepsItsOrder() {
        List<String> positions = IntStream.range(0, 300)
                .mapToObj(i -> switch (i) {
                    case 70 -> "{'vehicle':69,'lat':10.00025,'lon':19.9998}";
                    case 71 -> "{'vehicle':71,'edge':4,'offset_m':1}";
                    case 200 -> "7";
                    case 299 -> "{'vehicle':250,'edge':3,'offset_m':1}";
                    default -> "{'vehicle':" + i + ",'edge':17,'offset_m':1}";
                })
                .toList();
        post("{'tick':1,'positions':" + positions + "}").assertJson("""
                {'tick':1,'accepted':296,'rejected':[\
                {'index':70,'reason':'conflict'},\
                {'index':71,'reason':'invalid','detail':'unknown edge 4'},\
                {'index':200,'reason':'invalid','detail':'a position must be a JSON object'},\
                {'index':299,'reason':'conflict'}]}""");
    }

    @Test
    void aBearingChoosesTheRoadAndIsIgnoredIfItIsUnknown() {
        String near = "{'vehicle':%d,'lat':'10.00095','lon':2.000002e1,'bearing':%s}";
        post("{'tick':1,'positions':[" + near.formatted(5, 275) + "," + near.formatted(6, 180) + ","
                        + near.formatted(7, -1) + "," + near.formatted(8, "'west'") + "]}")
                .assertJson("{'tick':1,'accepted':4,'rejected':[]}");
        assertThat(LongStream.rangeClosed(5, 8).mapToObj(id -> api.get("/v1/vehicles/" + id + "/path")))
                .extracting(path -> path.json().findValue("edge").asInt())
                .containsExactly(3, 17, 17, 17);
    }

    @Test
    void aTickMayBeATimeWithItsZone() {
        post("{'tick':'1970-01-01T01:00:01.5+0100','positions':[" + GOOD + "]}")
                .assertJson("{'tick':1,'accepted':1,'rejected':[]}");
        post("{'tick':'1970-01-01T00:00:01','positions':[]}").assertRefused(400, "tick must be");
    }

    @Test
    void aGzippedBodyIsReadWithinTheLimitOfAPlainOne() throws IOException {
        byte[] packed = gzip(("{'tick':1,'positions':[" + GOOD + "]}").replace('\'', '"'));
        postEncoded(packed, "gzip").assertJson("{'tick':1,'accepted':1,'rejected':[]}");
        postEncoded(packed, "zstd").assertRefused(400, "'zstd' is not read");
        postEncoded(Arrays.copyOf(packed, packed.length - 2), "gzip").assertRefused(400, "cut off");
        postEncoded(Arrays.copyOf(packed, packed.length + 2), "gzip").assertRefused(400, "bytes follow");
        postEncoded(gzip(" ".repeat(33 << 20)), "gzip").assertRefused(413, "the body is over");
    }

    private TestGateway.Reply postEncoded(byte[] body, String encoding) {
        return api.sendAsync("POST", "/v1/positions", body, "Content-Encoding", encoding)
                .join();
    }

    private static byte[] gzip(String text) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var out = new GZIPOutputStream(bytes)) {
            out.write(text.getBytes(StandardCharsets.UTF_8));
        }
        return bytes.toByteArray();
    }

    @Test
    void aVeryLongNumberHarmsNoOtherPosition() {
        for (String number : List.of("9".repeat(1200), "9".repeat(1200) + ".5", "9".repeat(1_000_000))) {
            String positions = """
                    {'vehicle':#,'edge':17,'offset_m':1}, {'vehicle':5,'edge':17,'offset_m':#},
                    {'vehicle':5,'lat':#,'lon':0}, {'vehicle':#,'vehicle_text':'5','edge':17,'offset_m':1},
                    {'vehicle':5,'edge':17,'offset_m':1,'tick':#}, {'vehicle':5,'edge':#,'offset_m':1,'time':#},
                    {'vehicle':'5.ZEROS','vehicle_text':'5','edge':17,'offset_m':1},
                    {'vehicle':6,'edge':17,'offset_m':1,'odometer':#}""".replace("#", number).replace("ZEROS", "0".repeat(1200));

            JsonNode reply = post("{'tick':1,'positions':[" + positions + "," + GOOD + "]}")
                    .json();

            assertThat(reply.path("accepted").asInt()).isEqualTo(2);
            assertThat(reply.findValuesAsText("reason")).hasSize(7).containsOnly("invalid");
        }
    }

    @Test
    void aBadPositionHarmsNoOther() {
        Map<String, String> details = new LinkedHashMap<>();
        details.put("{'vehicle':5,'edge':4,'offset_m':1}", "unknown edge 4");
        details.put("{'vehicle':5,'edge':4294967313,'offset_m':1}", "unknown edge");
        details.put("{'vehicle':5,'edge':17,'offset_m':100.05}", "100.1 m is off edge 17");
        details.put("{'vehicle':5,'edge':17,'offset_m':-0.1}", "off edge");
        details.put("{'vehicle':5,'edge':17,'offset_m':429496729.7}", "off edge");
        details.put("{'vehicle':5,'edge':17,'offset_m':1e999999999}", "offset_m must be a number of metres");
        details.put("{'vehicle':5,'edge':17,'offset_m':{'a':[]}}", "must be a number");
        details.put("{'vehicle':5,'lat':NaN,'lon':'7.5'}", "lat must be a number");
        details.put("{'vehicle':'5.0','lat':'-80.25','lon':'7.5','speed':NaN}", "no road within 50 m of lat -80.25");
        details.put("{'vehicle':-5,'edge':17,'offset_m':1}", "vehicle must be");
        details.put("{'vehicle':9223372036854775808,'edge':17,'offset_m':1}", "vehicle must be");
        details.put("{'vehicle':5.5,'edge':17,'offset_m':1}", "vehicle must be");
        details.put("{'vehicle':null,'edge':17,'offset_m':1}", "vehicle is missing");
        details.put("{'vehicle':5,'edge':17}", "needs edge and offset_m");
        details.put("{'vehicle':5,'lat':91,'lon':0}", "lat must be");
        details.put("{'vehicle':5,'lat':11,'lon':20}", "no road within 50 m");
        details.put("{'vehicle':5,'edge':17,'offset_m':1,'tick':0}", "its own tick, 0, differs");
        details.put("{'vehicle':5,'edge':17,'offset_m':1,'tick':'now'}", "tick must be");
        details.put("{'vehicle':5,'edge':17,'offset_m':1,'vehicle':6}", "vehicle is given twice");
        details.put("{'vehicle':5,'edge':17,'offset_m':1,'offset_m':null}", "offset_m is given twice");
        details.put("[5,17,1]", "must be a JSON object");

        JsonNode reply = post("{'tick':1,'positions':[" + String.join(",", details.keySet()) + "," + GOOD + "]}")
                .json();

        assertThat(reply.get("accepted").asInt()).isEqualTo(1);
        assertThat(reply.get("rejected")).hasSize(details.size());
        int index = 0;
        for (String detail : details.values()) {
            JsonNode rejection = reply.get("rejected").get(index);
            assertThat(rejection.get("index").asInt()).isEqualTo(index++);
            assertThat(rejection.get("reason").asText()).isEqualTo("invalid");
            assertThat(rejection.get("detail").asText()).contains(detail);
        }
    }

    @Test
    void eachPositionMayHaveItsOwnNamesInAnyOrderAndSpelling() {
        String many = IntStream.range(0, 70).mapToObj(i -> "'x" + i + "':0,").reduce("", String::concat);
        List<String> positions = List.of(
                "{'vehicle':1,'edge':17,'offset_m':1}",
                "{'vehicle_id':9,'edge' : 17,'offset_m':1,'vehicle':2}",
                "{'vehicl\\u0065':3,'edge':17,'offset_m':1}",
                "{" + many + "'offset_m':1,'edge':17,'vehicle':4}",
                "{'edge':17,'vehicle':5,'offset_m':1}");
        post("{'tick':1,'positions':" + positions + "}").assertJson("{'tick':1,'accepted':5,'rejected':[]}");
        assertThat(api.cluster.saved).containsOnlyKeys(1L, 2L, 3L, 4L, 5L);
    }

    @Test
    void aPositionsOwnTickIsHeldToABatchsThatComesAfterIt() {
        String at = "{'vehicle':%d,'edge':17,'offset_m':1,'tick':%d}";
        post("{'positions':[" + at.formatted(5, 1) + "," + at.formatted(6, 2) + "],'tick':2}")
                .assertJson("{'tick':2,'accepted':1,'rejected':[{'index':0,'reason':'invalid',"
                        + "'detail':'its own tick, 1, differs from that of its batch, 2'}]}");
        assertThat(api.cluster.saved).containsOnlyKeys(6L);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ``                                  | must be a JSON object
            {'tick':1,'positions':[GOOD         | not valid JSON at line 1
            {'positions':[GOOD]}                | tick is missing
            {'tick':-1,'positions':[GOOD]}      | tick must be
            {'tick':1.5,'positions':[GOOD]}     | tick must be
            {'tick':1}                          | positions is missing
            {'tick':1,'positions':GOOD}         | must be an array
            {'tick':1,'positions':[GOOD]}{}     | goes on after
            {'tick':1,'positions':[GOOD],'tick':2} | given twice
            """)
    void aBadEnvelopeSavesNothing(String body, String cause) {
        post(body.replace("GOOD", GOOD)).assertRefused(400, cause);
        assertThat(api.cluster.saved).isEmpty();
    }

    @Test
    void moreThanTwoTicksAheadIsEarlyUnlessInvalid() {
        api.cluster.now = 10_999;
        post("{'tick':12,'positions':[" + GOOD + "]}").assertJson("{'tick':12,'accepted':1,'rejected':[]}");
        post("{'tick':13,'positions':[" + GOOD + ",{}]}")
                .assertJson(
                        "{'tick':13,'accepted':0,'rejected':[{'index':0,'reason':'early','detail':'the current tick is 10'},"
                                + "{'index':1,'reason':'invalid','detail':'vehicle is missing'}]}");
        assertThat(api.cluster.saved.get(5L)).containsOnlyKeys(12L);
    }

    @Test
    void aReplyTellsHowLongBeforeTheCloseItsRequestCame() throws IOException, InterruptedException {
        api.cluster.now = 10_900;
        HttpRequest request = HttpRequest.newBuilder(api.uri("/v1/positions"))
                .POST(HttpRequest.BodyPublishers.ofString(
                        ("{'tick':10,'positions':[" + GOOD + "]}").replace('\'', '"')))
                .build();

        assertThat(api.client
                        .send(request, HttpResponse.BodyHandlers.discarding())
                        .headers()
                        .firstValue("Tailwatch-Closes-In"))
                .hasValue("600");
    }

    @Test
    void countsHowLongAfterItsTickEachPositionArrives() {
        api.cluster.now = 1900;
        post(batchOf(3)).join();
        api.cluster.now = 2700;
        post(batchOf(10)).join();
        assertThat(api.get("/metrics").body())
                .contains(
                        "tailwatch_position_delay_seconds_bucket{le=\"0.5\"} 3",
                        "tailwatch_position_delay_seconds_bucket{le=\"0.75\"} 13",
                        "tailwatch_position_delay_seconds_sum 7.0");
    }

    @Test
    void aDelayOfMinutesHasABucketOfItsOwn() {
        api.cluster.now = 2000 + 100_000;
        post(batchOf(3)).join();
        assertThat(api.get("/metrics").body())
                .contains(
                        "tailwatch_position_delay_seconds_bucket{le=\"90.0\"} 0",
                        "tailwatch_position_delay_seconds_bucket{le=\"120.0\"} 3");
    }

    @Test
    void takesBinaryBatchesUpToTheLimit() {
        post(batchOf(65_536)).join().assertJson("{'tick':1,'accepted':65536,'rejected':[]}");
        post(batchOf(65_537)).join().assertRefused(413, "65536 positions");
        post(Arrays.copyOf(batchOf(2), 40)).join().assertRefused(400, "cut off");
        PositionBatch odd = new PositionBatch(1, new long[] {-1, 7, 7}, new int[] {17, -1, 17}, new int[] {0, 0, -1});
        assertThat(post(PositionBatchCodec.encode(odd)).join().json().findValuesAsText("detail"))
                .containsExactly(
                        "vehicle 18446744073709551615 is above 2^63-1",
                        "unknown edge 4294967295",
                        "offset 429496729.5 m is off edge 17, which is 100.0 m long");
    }

    @Test
    void takesJsonBatchesUpToTheLimit() {
        String most = String.join(",", Collections.nCopies(65_536, GOOD));
        post("{'tick':1,'positions':[" + most + "," + GOOD + "]}").assertRefused(413, "65536 positions");
        assertThat(api.cluster.saved).isEmpty();
        post("{'tick':1,'positions':[" + most + "]}").assertJson("{'tick':1,'accepted':65536,'rejected':[]}");
    }

    @Test
    void refusesWithoutAMajorityOrWhenTheLogIsFull() {
        api.cluster.disk = CompletableFuture.failedFuture(new PositionLog.OverloadedException("the disk is full"));
        post(batchOf(1)).join().assertRefused(429, "the disk is full");
        api.cluster.majority = false;
        post(batchOf(1)).join().assertRefused(503, "majority");
        api.get("/v1/vehicles/1/path").assertRefused(503, "majority");
    }

    @Test
    void readsNothingWhileTheServersStart() {
        api.cluster.starting = true;
        api.cluster.ready = false;
        post("not even JSON").assertRefused(429, "still starting");
        api.cluster.starting = false;
        post("{'tick':1,'positions':[" + GOOD + "]}").assertJson("{'tick':1,'accepted':1,'rejected':[]}");
    }

    @Test
    void aPartialRefusalNamesItsCause() {
        api.cluster.noRoomFor = 6;
        String body = "{'tick':1,'positions':[" + GOOD + ",{'vehicle':6,'edge':17,'offset_m':1}]}";
        String cause = Overload.NO_MEMORY.cause();
        assertThat(post(body).json().at("/rejected/0/detail").asText()).isEqualTo(cause);
        var brief = api.send("POST", "/v1/positions?brief=1", body).json();
        assertThat(brief.get("outcomes").asText()).isEqualTo("04");
        assertThat(brief.get("detail").asText()).isEqualTo(cause);
    }

    @Test
    void boundsTheBytesInFlightAndRecovers() {
        api.cluster.disk = new CompletableFuture<>();
        byte[] padded = ("{\"tick\":1,\"positions\":[" + GOOD.replace('\'', '"') + "]}" + " ".repeat(30 << 20))
                .getBytes(StandardCharsets.UTF_8);
        List<CompletableFuture<Reply>> held = IntStream.range(0, 4)
                .mapToObj(_ -> api.sendAsync("POST", "/v1/positions", padded))
                .toList();
        TestGateway.await("the bodies are in", () -> api.gauge("tailwatch.request.bytes") >= 4.0 * padded.length);

        api.sendAsync("POST", "/v1/positions", padded).join().assertRefused(429, "overloaded");
        api.get("/healthz").assertJson("{'alive':true}");

        api.cluster.disk.complete(true);
        held.forEach(reply -> assertThat(reply.join().status()).isEqualTo(200));
        assertThat(api.gauge("tailwatch.request.bytes")).isZero();
    }

    @Test
    void stalledUploadsGiveWayToOnesThatArrive() throws IOException {
        List<java.net.Socket> stalled = new java.util.ArrayList<>();
        // Ever smaller ones, which fill the budget to its last few kilobytes.
        for (int size = 16 << 20; size >= 1 << 10; size /= 2) {
            for (int i = 0; i < 10; i++) {
                stalled.add(new java.net.Socket(
                        java.net.InetAddress.getLoopbackAddress(),
                        api.parts.self().httpPort()));
                String head = "POST /v1/positions HTTP/1.1\r\nHost: localhost\r\nContent-Length: 30000000\r\n\r\n";
                stalled.getLast().getOutputStream().write((head + " ".repeat(size)).getBytes(StandardCharsets.UTF_8));
            }
        }
        for (int i = 0; i < 20; i++) {
            post(batchOf(65_536)).join().assertJson("{'tick':1,'accepted':65536,'rejected':[]}");
        }
        assertThat(api.gauge("tailwatch.request.bytes")).isBetween(64e6, (double) TestGateway.MAX_REQUEST_BYTES);
        for (java.net.Socket socket : stalled) {
            socket.close();
        }
        TestGateway.await("their bytes are refunded", () -> api.gauge("tailwatch.request.bytes") == 0);
    }

    @Test
    void aLargeRefusalKeepsItsCauseAndGivesBackItsBytes() {
        api.cluster.disk = CompletableFuture.failedFuture(new PositionLog.OverloadedException("too many"));
        post(batchOf(65_536)).join().assertRefused(429, "too many");
        assertThat(api.gauge("tailwatch.request.bytes")).isZero();
    }

    @Test
    void aClientThatLeavesInMidBodyHoldsNothing() throws IOException {
        try (var socket = new java.net.Socket(
                java.net.InetAddress.getLoopbackAddress(), api.parts.self().httpPort())) {
            socket.getOutputStream()
                    .write("POST /v1/positions HTTP/1.1\r\nHost: localhost\r\nContent-Length: 99\r\n\r\n{"
                            .getBytes(StandardCharsets.UTF_8));
            TestGateway.await("the body has begun", () -> api.gauge("tailwatch.request.bytes") > 0);
        }
        TestGateway.await("its bytes are refunded", () -> api.gauge("tailwatch.request.bytes") == 0);
    }

    @Test
    void aBearingCountsUnderItsOtherNamesUnlessTheyDisagree() {
        List<String> bearings = List.of(
                "'heading':275",
                "'course':275",
                "'cog':275",
                "'Heading_Deg':275",
                "'heading':-1,'course':275",
                "'bearing':275,'heading':265",
                "'bearing':275,'heading':180,'vel':0",
                "'bearing':275,'heading':180");
        List<String> positions = IntStream.range(0, bearings.size())
                .mapToObj(i -> "{'vehicle':" + i + ",'lat':10.00095,'lon':20.00002," + bearings.get(i) + "}")
                .toList();

        assertThat(post("{'tick':1,'positions':" + positions + "}").body())
                .contains("\"accepted\":7", "\"index\":7", "disagree");
        assertThat(IntStream.range(0, 7).mapToObj(id -> api.get("/v1/vehicles/" + id + "/path")))
                .extracting(path -> path.json().findValue("edge").asInt())
                .containsExactly(3, 3, 3, 3, 3, 3, 17);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'vehicle':5,'edge':17,'offset_m':0,'lat':10.001,'lon':20.002     | m from lat and lon
            'vehicle':5,'edge':17,'offset_m':0,'lat':10.0001,'lon':20.0001   |
            'vehicle':5,'edge':17,'offset_m':0,'lat':0,'lon':0               |
            'vehicle':5,'edge':'','offset_m':'','lat':10.001,'lon':20.002    |
            'vehicle':0,'vehicle_text':'5','edge':17,'offset_m':0            | vehicle_text is 5
            'vehicle':5,'vehicle_text':'','edge':17,'offset_m':0             |
            'vehicle':5,'tick':'','edge':17,'offset_m':0                     |
            'vehicle_text':'5','edge':17,'offset_m':0                        |
            """)
    void twoFormsMustAgreeAndAnEmptyOneIsAbsent(String fields, String cause) {
        Reply reply = post("{'tick':1,'positions':[{" + fields + "}]}");

        assertThat(reply.body()).contains(cause == null ? "\"accepted\":1" : cause);
        assertThat(api.get("/v1/vehicles/5/path").json().get("positions")).hasSize(cause == null ? 1 : 0);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            1800000000 | 'timestamp':1799999970                | true
            1800000000 | 'fixTime':'2027-01-15T07:59:30.5Z'    | true
            1800000000 | 'time_ms':1800000030000               | true
            1800000000 | 'tst':'1799999970'                    | true
            40         | 'time':10                             | true
            1800000000 | 'timestamp':1799999999300             | false
            1800000000 | 'time':'2027-01-15T09:00:00+01:00'    | false
            1800000000 | 'timestamp_gps':1799999970            | true
            1800000000 | 'timeFixMs':1799999970000             | true
            1800000000 | 'time_to_fix':1799999970              | false
            1800000000 | 'time':{},'ts':[]                     | false
            1800000000 | 'time_utc':'2027-01-15T07:00:00'      | true
            1800000000 | 'time_utc':'2027-01-15T08:00:00'      | false
            1800000000 | 'time':0,'ts':'','t':{'a':1}          | false
            1800000000 | 'received_at':1799999970              | false
            40         | 'timestamp':1799999970                | false
            """)
    void aPositionsOwnTimeMustBeInItsTickUnderAnyName(long tick, String time, boolean refused) {
        try (TestGateway manual = new TestGateway(Schedule.MANUAL)) {
            String body = "{'positions':[{'vehicle':5,'edge':17,'offset_m':0," + time + "}],'tick':" + tick + "}";
            assertThat(manual.send("POST", "/v1/positions", body).body())
                    .contains(refused ? "is not in its batch" : "\"accepted\":1");
        }
    }

    /** Tick 1800000000 of 1000 ms begins at 2027-01-15T08:00:00Z. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            1000 | 1800000000 | timestamp_utc     | '2027-01-15 08:00:00.000'       | '2027-01-12 08:00:00.000'
            1000 | 1800000000 | time              | '2027-01-15T13:30:00+05:30'     | '2027-01-15T07:59:30Z'
            1000 | 1800000000 | timestamp         | 'Fri, 15 Jan 2027 08:00:00 GMT' | 'Tue, 12 Jan 2027 08:00:00 GMT'
            1000 | 1800000000 | timestamp         | '2027-01-15 08:00:00 +0000 UTC' | '2027-01-15 07:00:00 +0000 UTC'
            1000 | 1800000000 | timestamp         | {'seconds':'1800000000'}        | {'seconds':1799999970,'nanos':5}
            1000 | 1800000000 | deviceTime        | '2027-01-15T08:00:00+0000'      | '1980-01-06T00:00:12Z'
            1000 | 1800000000 | RecordedAtTime    | '20270115T080000Z'              | '2100-01-01T00:00:00Z'
            1000 | 1800000000 | @timestamp        | 1800000000                      | 1799999998
            1000 | 1800000000 | vehicle_timestamp | '1800000001.9'                  | '1800000002'
            1000 | 1800000000 | timestampMicros   | 1800000000000000                | 1799999970000000
            1000 | 1800000000 | time_usec         | 1800000000000000                | 1799999970000000
            1000 | 1800000000 | gps_time          | 1484035218                      | 1484035188
            1000 | 1800000000 | t                 | 'car'                           | 1799999970
            1000 | 1800000000 | recorded_at       | null                            | 1799999970
            1000 | 12         | timestamp_ms      | 12000                           | 2000
            1000 | 12         | time_us           | 12400000                        | 2400000
            500  | 24         | time_s            | 12.0                            | 2.0
            500  | 3600000001 | timestamp         | '2027-01-15T07:59:59.900Z'      | '2027-01-15T07:59:59.400Z'
            """)
    void ofTwoTimesInOneFormOnlyTheWrongOneIsRefused(
            long tickMillis, long tick, String name, String right, String wrong) {
        try (TestGateway manual = new TestGateway(new Schedule(true, tickMillis, 500))) {
            String body =
                    "{'tick':%d,'positions':[{'%s':%s,'vehicle':5,'edge':17,'offset_m':0},{'%2$s':%4$s,'vehicle':6,'edge':17,'offset_m':0}]}"
                            .formatted(tick, name, right, wrong);
            assertThat(manual.send("POST", "/v1/positions", body).body())
                    .contains("\"accepted\":1", "\"index\":1", "its own " + name + " is not in its batch");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"'noon'", "'15/01/2027 08:00'", "80000", "[2027,1,15]", "{'a':1}"})
    void aTimeThatCannotBeReadIsNamedUnlessItIsThatOfSomethingElse(String time) {
        try (TestGateway manual = new TestGateway(Schedule.MANUAL)) {
            String body =
                    "{'tick':1800000000,'positions':[{'pickup_time':TIME,'vehicle':5,'edge':17,'offset_m':0},{'ts':TIME,'vehicle':6,'edge':17,'offset_m':0}]}";
            assertThat(manual.send("POST", "/v1/positions", body.replace("TIME", time))
                            .body())
                    .contains("\"accepted\":1", "\"index\":1", "its own ts cannot be read as a time");
        }
    }

    /** At 08:00 UTC, 07:00 is both an hour ago in London and now in the Azores. */
    @ParameterizedTest
    @ValueSource(strings = {"07:00:00", "08:00:00", "13:45:00", "07:45:00", "07:30:00", "03:30:00", "08:59:59"})
    void aTimeWithoutAZoneIsRefusedWhateverZoneItWouldFit(String time) {
        try (TestGateway manual = new TestGateway(Schedule.MANUAL)) {
            String fix = "{'vehicle':5,'edge':17,'offset_m':0,'%s':'2027-01-15T" + time + "'}";
            String fixes = fix.formatted("time") + "," + fix.formatted("gps_time") + "," + fix.formatted("t");

            assertThat(manual.send("POST", "/v1/positions", "{'tick':1800000000,'positions':[" + fixes + "]}")
                            .json()
                            .findValuesAsText("detail"))
                    .hasSize(3)
                    .allMatch(detail -> detail.contains("has no zone"));
            manual.send(
                            "POST",
                            "/v1/positions",
                            "{'tick':1800000000,'time':'2027-01-15T" + time + "','positions':[" + GOOD + "]}")
                    .assertRefused(400, "the batch's time has no zone");
            assertThat(manual.cluster.saved).isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({"1799740800, true", "1799999990000, true", "1799999998, false", "1800000090, false", "1484035218, false"
    })
    void aBatchsOwnTimeMayBeWhenItWasSentButNoEarlier(long time, boolean refused) {
        try (TestGateway manual = new TestGateway(Schedule.MANUAL)) {
            String body = "{'timestamp':" + time + ",'tick':1800000000,'positions':[" + GOOD + "]}";
            assertThat(manual.send("POST", "/v1/positions", body).body())
                    .contains(refused ? "timestamp is before its tick" : "\"accepted\":1");
        }
    }

    @Test
    void aBodyOfTheOtherTypeIsRefusedWithThatCause() {
        api.sendAsync("POST", "/v1/positions", batchOf(2)).join().assertRefused(400, "needs application/octet-stream");
        assertThat(api.send(
                                "POST",
                                "/v1/positions",
                                "{'tick':1,'positions':[" + GOOD + "]}",
                                "Content-Type",
                                "application/octet-stream")
                        .body())
                .contains("JSON needs application/json");
    }

    @Test
    void aFloodForClosedTicksIsRefusedByItsTickAloneAndKeepsNoOpenTickOut() {
        String past =
                "{'tick':1,'pad':'" + "x".repeat(2 * (int) Floods.MOST_DEBT_BYTES) + "','positions':[" + GOOD + "]}";
        api.cluster.now = Schedule.WALL.closeMillis(10);
        api.cluster.disk = new CompletableFuture<>();
        CompletableFuture<Reply> first = CompletableFuture.supplyAsync(() -> post(past), Thread::startVirtualThread);
        TestGateway.await("it is under way", () -> api.cluster.senders.size() == 1);

        post("{'tick':1,'positions':[ not read").assertRefused(429, "not open");
        post(batchOf(1)).join().assertRefused(429, "not open");
        String present = "{'tick':%d,'positions':[%s]}".formatted(Schedule.WALL.tickAt(api.cluster.now), GOOD);
        CompletableFuture<Reply> open = CompletableFuture.supplyAsync(() -> post(present), Thread::startVirtualThread);
        TestGateway.await("an open tick gets through", () -> api.cluster.senders.size() == 2);
        api.cluster.disk.complete(null);

        assertThat(List.of(first.join(), open.join(), post(past))).allMatch(reply -> reply.status() == 200);
    }

    @Test
    void aFloodIsRefusedUnreadWhileOtherSendersAreServed() {
        String pad = "{'pad':'" + "x".repeat((int) Floods.MOST_DEBT_BYTES) + "','tick':1,'positions':[";
        String wasted = pad + "{'vehicle':5,'edge':4,'offset_m':0}]}";
        String good = pad + GOOD + "]}";
        TestGateway.await("the flood is refused", () -> post(wasted).status() == 429);
        TestGateway.await(
                "even a body that would be 400 is",
                () -> post(wasted).status() == 429 && post(pad).status() == 429);

        post("{'tick':1,'positions':[" + GOOD + "]}").assertJson("{'tick':1,'accepted':1,'rejected':[]}");
        TestGateway.await("the flood is still refused", () -> post(wasted).status() == 429);
        for (String header : List.of("User-Agent", "X-Forwarded-For")) {
            assertThat(api.send("POST", "/v1/positions", good, header, "another")
                            .status())
                    .isEqualTo(200);
        }
        TestGateway.await("it is served once it has mended", () -> post(good).status() == 200);
    }
}
