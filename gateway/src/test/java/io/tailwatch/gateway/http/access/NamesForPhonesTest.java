package io.tailwatch.gateway.http.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.gateway.http.EventStream;
import io.tailwatch.gateway.http.TestGateway;
import io.tailwatch.gateway.http.tokens.Tokens;
import io.tailwatch.model.Names;
import io.tailwatch.model.Query;
import io.tailwatch.model.QueryNames;
import io.tailwatch.model.Result;
import io.tailwatch.model.ResultNames;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Status;
import io.tailwatch.model.wire.FeedCodec;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NamesForPhonesTest {
    @ParameterizedTest
    @ValueSource(strings = {"text/event-stream", FeedCodec.MEDIA_TYPE})
    void aQuerysTokenGetsNoMatchsNameUnlessItMayReadPaths(String accept, @TempDir Path folder) throws IOException {
        Tokens tokens = Tokens.create(folder.resolve("tokens.json"));
        String all = "Bearer " + TestGateway.secretFor(tokens, Tokens.Right.values());
        try (var api = new TestGateway(Schedule.MANUAL, TestGateway.TWO_ROADS, null, tokens, HttpClient.newBuilder())) {
            api.cluster.book.addNow(
                    List.of(Query.of(7, Names.number("me"), 1).named(new QueryNames(null, "me", List.of()))));
            api.cluster.vehicleNames.put(Names.number("AB 123"), "AB 123");
            api.cluster.answers = (query, tick) -> new Result(
                    query.id(), tick, Status.EXACT, 0, new long[] {Names.number("AB 123")}, new long[1], new int[1]);
            api.cluster.book.close(4).join();
            // All wait for the same tick, and so are served together.
            List<EventStream> streams = List.of(all, tokenBy(api, all, ""), tokenBy(api, all, "?paths=true")).stream()
                    .map(token -> api.stream("/v1/queries/7/results?from=5", "Authorization", token, "Accept", accept))
                    .toList();
            api.cluster.book.close(5).join();

            for (int i = 0; i < streams.size(); i++) {
                ResultNames names = streams.get(i).next().results().getFirst().names();
                assertThat(names.rider()).isEqualTo("me");
                assertThat(names.vehicle(0)).isEqualTo(i == 1 ? null : "AB 123");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"text/event-stream", FeedCodec.MEDIA_TYPE})
    void norItsNumberButAnAliasThatLastsOneRide(String accept, @TempDir Path folder) throws IOException {
        Tokens tokens = Tokens.create(folder.resolve("tokens.json"));
        String all = "Bearer " + TestGateway.secretFor(tokens, Tokens.Right.values());
        long[] matches = {Names.number("AB 123"), 9, Names.number("CD 456")};
        long[] scores = {10, 20, 30};
        try (var api = new TestGateway(Schedule.MANUAL, TestGateway.TWO_ROADS, null, tokens, HttpClient.newBuilder())) {
            api.cluster.book.addNow(List.of(Query.of(7, 5, 3)));
            api.cluster.answers =
                    (query, tick) -> new Result(query.id(), tick, Status.EXACT, 0, matches, scores, new int[3]);
            api.cluster.book.close(4).join();
            List<EventStream> streams = List.of(
                            all,
                            tokenBy(api, all, "?paths=true"),
                            tokenBy(api, all, ""),
                            tokenBy(api, all, "?seconds=60"))
                    .stream()
                    .map(token -> api.stream("/v1/queries/7/results?from=5", "Authorization", token, "Accept", accept))
                    .toList();
            api.cluster.book.close(6).join();

            assertThat(nextOf(streams.get(0)).vehicles()).isEqualTo(matches);
            assertThat(nextOf(streams.get(1)).vehicles()).isEqualTo(matches);
            Result hidden = nextOf(streams.get(2));
            long[] aliases = hidden.vehicles();
            assertThat(aliases)
                    .hasSize(3)
                    .doesNotContain(matches[0], matches[2])
                    .doesNotHaveDuplicates();
            assertThat(aliases[1]).isEqualTo(9);
            assertThat(hidden.scoresDm()).isEqualTo(scores);
            assertThat(nextOf(streams.get(2)).vehicles()).as("at the next tick").isEqualTo(aliases);
            assertThat(nextOf(streams.get(3)).vehicles())
                    .as("with a renewed token")
                    .isEqualTo(aliases);

            api.cluster.book.endNow(7);
            api.cluster.book.close(7).join();
            api.cluster.book.addNow(List.of(Query.of(7, 5, 3)));
            api.cluster.book.close(12).join();
            EventStream nextRide = api.stream(
                    "/v1/queries/7/results?from=12",
                    "Authorization",
                    tokenBy(api, all, "?added_version=2"),
                    "Accept",
                    accept);
            assertThat(nextOf(nextRide).vehicles()).hasSize(3).doesNotContain(aliases[0], aliases[2], matches[0]);
        }
    }

    private static Result nextOf(EventStream stream) throws IOException {
        return stream.next().results().getFirst();
    }

    private static String tokenBy(TestGateway api, String maker, String parameters) {
        return "Bearer "
                + api.send("POST", "/v1/queries/7/token" + parameters, "", "Authorization", maker)
                        .json()
                        .required("token")
                        .asText();
    }
}
