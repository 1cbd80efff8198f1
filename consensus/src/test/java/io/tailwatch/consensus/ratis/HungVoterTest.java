package io.tailwatch.consensus.ratis;

import static io.tailwatch.consensus.Groups.CONTROL;
import static io.tailwatch.consensus.ratis.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.tailwatch.consensus.LogPlace;
import io.tailwatch.consensus.proof.UnprovenRestart;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HungVoterTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Execution(CONCURRENT)
    void itDoesNotCallUndoneWhatTheOthersDidAfterTheirRestart(boolean leads, @TempDir Path folder)
            throws InterruptedException, IOException {
        try (var cluster = new TestCluster(folder, 5, 1, TestCluster.WHOLE_LOG).behindRelays()) {
            cluster.startAll();
            cluster.commit(CONTROL, 1, 8);
            cluster.awaitWhole(CONTROL, 0, 1, 2, 3, 4);
            int hung = (cluster.leader(CONTROL) + (leads ? 0 : 1)) % 5;
            int[] others = IntStream.range(0, 5).filter(id -> id != hung).toArray();
            LogPlace before = cluster.get(hung).applied(CONTROL);

            var waiting = new CompletableFuture<byte[]>();
            cluster.lose((to, request) -> to == hung
                    && Messenger.group(request) == CONTROL
                    && Messenger.kind(request) == Messenger.Kind.APPEND
                    && waiting.complete(request));
            await(
                    "a heartbeat that waits in its socket",
                    () -> leads || waiting.isDone() || cluster.get(hung).leads(CONTROL));

            // Ratis needs this lock to give up a leader.
            synchronized (
                    Objects.requireNonNull(cluster.get(hung).replica(CONTROL)).division()) {
                cluster.lose((_, _) -> false);
                cluster.mute(hung);
                cluster.cutOff(hung);
                cluster.stop(others);
                // No process starts as quickly as these servers would.
                Thread.sleep(1_500);
                cluster.start(others);
                cluster.commit(CONTROL, 1, 8);
                LogPlace resumed = cluster.get(cluster.leader(CONTROL)).applied(CONTROL);
                cluster.unmute(hung);
                cluster.heal();
                await(
                        "all are up",
                        () -> IntStream.of(others)
                                .allMatch(cluster.networks.get(hung).liveness()::isUp));

                assertThat(resumed.term() - before.term()).isGreaterThan(UnprovenRestart.LEAST_BUMP);
                assertThat(cluster.get(hung).wasUndone(CONTROL, resumed)).isFalse();

                if (waiting.isDone()) {
                    ReplicaKeeper keeper = cluster.get(hung).keeper(CONTROL);
                    var _ = keeper.gate()
                            .append(
                                    Objects.requireNonNull(keeper.replica()),
                                    Messenger.parse(
                                            AppendEntriesRequestProto.parser(), waiting.join(), Messenger.HEADER));
                    assertThat(cluster.get(hung).wasUndone(CONTROL, resumed)).isFalse();
                }
            }
        }
    }
}
