package io.tailwatch.client.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class RaceTest {
    private static final List<URI> SERVERS =
            Stream.of("a", "b", "c", "d", "e").map(URI::create).toList();
    private static final Executor THREADS = job -> new Thread(job).start();
    private static final Race RACE = new Race(THREADS, Duration.ofMillis(250));

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void anyOtherFailureOutranksSilenceWhicheverCameFirst(int answering) {
        IOException handshake = new IOException("the handshake failed");
        Race.Attempt<String> attempt = server -> {
            throw server.equals(SERVERS.get(answering)) ? handshake : new Exchange.Silence("no answer");
        };

        assertThatThrownBy(() -> RACE.among(SERVERS.subList(0, 3), attempt, late -> {}))
                .isInstanceOfSatisfying(
                        ServersFailed.class,
                        failed -> assertThat(failed.plainest()).isSameAs(handshake));
    }

    @Test
    void serversThatHangAreNotWaitedOut() throws Exception {
        var wake = new CompletableFuture<String>();

        var winner = RACE.among(SERVERS, server -> server.equals(SERVERS.get(4)) ? "here" : wake.join(), late -> {});
        wake.complete("late");

        assertThat(winner.answer()).isEqualTo("here");
    }

    @Test
    void inTurnItAsksNoServerAfterTheOneThatAnswers() throws Exception {
        List<URI> asked = new CopyOnWriteArrayList<>();
        Race.Attempt<String> attempt = server -> {
            asked.add(server);
            if (asked.size() < 3) {
                throw new Exchange.Silence("no answer");
            }
            return "here";
        };

        assertThat(Race.inTurn(THREADS).among(SERVERS, attempt, late -> {}).server())
                .isEqualTo(SERVERS.get(2));
        assertThat(asked).isEqualTo(SERVERS.subList(0, 3));
    }
}
