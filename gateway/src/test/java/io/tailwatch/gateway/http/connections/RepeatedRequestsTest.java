package io.tailwatch.gateway.http.connections;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.gateway.http.TestGateway;
import io.tailwatch.gateway.http.tokens.Tokens;
import io.tailwatch.model.Schedule;
import io.tailwatch.transport.Drain;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpClient;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test begins with a connection whose first request has been answered. */
@Timeout(120)
class RepeatedRequestsTest {
    private static final Pattern LENGTH = Pattern.compile("content-length: (\\d+)");
    private static final Tokens.Token FLEET = Tokens.Token.generate("fleet", List.of(Tokens.Right.POSITIONS));
    private static final Tokens.Token MAP = Tokens.Token.generate("map", List.of(Tokens.Right.WATCH));

    private final TestGateway api = new TestGateway(
            Schedule.WALL,
            TestGateway.TWO_ROADS,
            null,
            new Tokens(2, List.of(FLEET, MAP), null),
            HttpClient.newBuilder());
    private final Socket socket = new Socket(api.uri("").getHost(), api.uri("").getPort());
    private final String firstReply;
    private int requests;

    RepeatedRequestsTest() throws IOException {
        socket.setTcpNoDelay(true);
        socket.setSoTimeout(60_000);
        firstReply = ask(post(5));
    }

    @AfterEach
    void close() throws IOException {
        socket.close();
        api.close();
    }

    private String post(long vehicle) {
        return post("{\"tick\":1,\"positions\":[{\"vehicle\":%d,\"edge\":17,\"offset_m\":1}]}".formatted(vehicle));
    }

    private String post(String body) {
        return String.join(
                "\r\n",
                "POST /v1/positions HTTP/1.1",
                "Host: localhost",
                "X-Request-Id: " + "7".repeat(++requests % 20),
                "Content-Length: " + body.length(),
                "Authorization: Bearer " + FLEET.secret(),
                "",
                body);
    }

    private void send(String bytes) throws IOException {
        socket.getOutputStream().write(bytes.getBytes(ISO_8859_1));
    }

    private String ask(String request) throws IOException {
        send(request);
        return reply();
    }

    private String reply() throws IOException {
        StringBuilder head = new StringBuilder();
        while (head.indexOf("\r\n\r\n") < 0) {
            int next = socket.getInputStream().read();
            if (next < 0) {
                throw new EOFException(head.toString());
            }
            head.append((char) next);
        }
        Matcher length = LENGTH.matcher(head);
        int bytes = length.find() ? Integer.parseInt(length.group(1)) : 0;
        return head + new String(socket.getInputStream().readNBytes(bytes), ISO_8859_1);
    }

    /** Only the order of its headers tells. */
    private static boolean tookTheShortWay(String reply) {
        return reply.indexOf("Tailwatch-Closes-In") > reply.indexOf("content-length");
    }

    private static List<String> linesOf(String reply) {
        return Stream.of(reply.toLowerCase(Locale.ROOT).split("\r\n")).sorted().toList();
    }

    private void sendOneThatWaitsForTheDisk() throws IOException {
        api.cluster.disk = new CompletableFuture<>();
        send(post(6));
        TestGateway.await("it is being saved", () -> api.cluster.senders.size() == 2);
    }

    @Test
    void aRepeatGetsTheSameReplyWhateverItsLengthAndTracing() throws IOException {
        assertThat(tookTheShortWay(firstReply)).isFalse();
        for (long vehicle = 10; vehicle < 1_000_000_000_000L; vehicle *= 10) {
            String reply = ask(post(vehicle));
            assertThat(tookTheShortWay(reply)).isTrue();
            assertThat(linesOf(reply)).isEqualTo(linesOf(firstReply));
            assertThat(api.cluster.saved).containsKey(vehicle);
        }
        assertThat(Set.copyOf(api.cluster.senders)).hasSize(1);
        assertThat(api.gauge("tailwatch.request.bytes")).isZero();
    }

    @Test
    void itMayComeInPieces() throws IOException {
        String request = post(6);
        int headBytes = request.indexOf('{');
        send(request.substring(0, headBytes));
        TestGateway.await("the head has come", () -> api.gauge("tailwatch.request.bytes") > 0);
        for (char next : request.substring(headBytes).toCharArray()) {
            send(String.valueOf(next));
        }

        assertThat(reply()).contains("\"accepted\":1").matches(RepeatedRequestsTest::tookTheShortWay);
    }

    @Test
    void otherRequestsMayLieBetween() throws IOException {
        assertThat(ask("GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")).contains("alive");
        assertThat(ask(post(6))).contains("\"accepted\":1");
        assertThat(ask(post(7))).matches(RepeatedRequestsTest::tookTheShortWay);
    }

    @Test
    void anotherTokenOnTheConnectionIsCheckedByItself() throws IOException {
        assertThat(ask(post(6).replace(FLEET.secret(), MAP.secret()))).startsWith("HTTP/1.1 403");
        assertThat(ask(post(6).replace(FLEET.secret(), MAP.secret()))).startsWith("HTTP/1.1 403");
        assertThat(api.cluster.saved).doesNotContainKey(6L);
    }

    @Test
    void aTokenThatHasGoneOrIsInDoubtSavesNothingMore() throws IOException {
        api.tokensOutage = "the file is away";
        assertThat(ask(post(6))).startsWith("HTTP/1.1 503");
        api.tokensOutage = null;
        assertThat(ask(post(5))).startsWith("HTTP/1.1 200");

        api.tokens = api.tokens.with(List.of(MAP));
        assertThat(ask(post(6))).startsWith("HTTP/1.1 401");
        assertThat(api.cluster.saved).doesNotContainKey(6L);
    }

    @Test
    void aRefusalIsTheUsualOneAndTheConnectionGoesOn() throws IOException {
        assertThat(ask(post("{\"tick\":1}"))).startsWith("HTTP/1.1 400").contains("positions is missing");
        assertThat(ask(post(6))).startsWith("HTTP/1.1 200");
        api.cluster.majority = false;
        assertThat(ask(post(7))).startsWith("HTTP/1.1 503").contains("Retry-After");
        assertThat(api.cluster.saved).containsOnlyKeys(5L, 6L);
    }

    @Test
    void aServerThatDrainsSaysSo() throws IOException {
        new Drain(Drain.Cause.STOPPING, Set.of(Drain.Work.CLIENTS)).announce(api.cluster);

        assertThat(ask(post(6))).contains("\"accepted\":1").containsIgnoringCase("Tailwatch-Draining");
    }

    @Test
    void aServerThatStopsFirstAnswers() throws Exception {
        sendOneThatWaitsForTheDisk();
        new Drain(Drain.Cause.STOPPING, Set.of(Drain.Work.CLIENTS)).announce(api.cluster);
        Thread stop = Thread.ofPlatform().start(api::stopGateway);
        TestGateway.await("it waits", () -> stop.getState() != Thread.State.RUNNABLE);
        api.cluster.disk.complete(true);

        assertThat(reply()).contains("\"accepted\":1");
        stop.join();
    }

    @Test
    void requestsThatAreSentAheadAreAnsweredInOrder() throws IOException {
        sendOneThatWaitsForTheDisk();
        send(post("{}") + post(7));
        socket.shutdownOutput();
        api.cluster.disk.complete(true);

        assertThat(List.of(reply(), reply(), reply()))
                .extracting(reply -> reply.substring(9, 12))
                .containsExactly("200", "400", "200");
        assertThat(socket.getInputStream().read()).isNegative();
    }

    @Test
    void aClientThatClosesItsSendingHalfIsAnswered() throws IOException {
        sendOneThatWaitsForTheDisk();
        socket.shutdownOutput();
        api.get("/healthz");
        api.cluster.disk.complete(true);

        assertThat(reply()).contains("\"accepted\":1");
        assertThat(socket.getInputStream().read()).isNegative();
    }

    @Test
    void oneThatLeavesInTheMiddleHoldsNoMemory() throws IOException {
        send(post(6).replaceAll("}$", ""));
        TestGateway.await("the head has come", () -> api.gauge("tailwatch.request.bytes") > 0);
        socket.close();

        TestGateway.await("it is let go of", () -> api.gauge("tailwatch.request.bytes") == 0);
    }

    @Test
    void aBodyThatLooksLikeARequestIsNone() throws IOException {
        String inner = post(6);
        String outer = post(inner);
        send(outer.substring(0, outer.length() - inner.length()).replace("Host:", "Accept: */*\r\nHost:"));
        TestGateway.await("the head has come", () -> api.gauge("tailwatch.request.bytes") > 0);

        assertThat(ask(inner)).startsWith("HTTP/1.1 400");
        assertThat(api.cluster.saved).doesNotContainKey(6L);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Transfer-Encoding: chunked",
                "Content-Length: 1\r\nContent-Length: 1",
                "Content-Length : 1",
                "Content-Length: +1",
                "Content-Length: 1 ",
                "Content-Length: 1234567890",
                "X: y\nContent-Length: 1",
                "X: y\r\n Content-Length: 1",
                "Expect: 100-continue"
            })
    void aHeadThatCouldBeReadInTwoWaysIsNotFramed(String lines) {
        byte[] bytes = ("POST / HTTP/1.1\r\n" + lines + "\r\n\r\n").getBytes(ISO_8859_1);
        RequestHead head = RequestHead.at(bytes);

        assertThat(head == null ? null : head.frameOf(bytes)).isNull();
    }
}
