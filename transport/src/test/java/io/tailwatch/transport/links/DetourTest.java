package io.tailwatch.transport.links;

import static io.tailwatch.transport.links.LocalNetworks.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Schedule;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.Topic;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DetourTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final ClusterConfig config = LocalNetworks.config(3, 1, 6, Schedule.WALL);
    private final LocalNetworks networks;
    private final Relays relays = new Relays();
    private final List<Integer> callers = new CopyOnWriteArrayList<>();
    private final AtomicInteger copies = new AtomicInteger();
    private final Peers peers;

    DetourTest(@TempDir Path folder) {
        networks = new LocalNetworks(folder);
        config.members().forEach(member -> networks.start(relays.seenBy(member.id(), config), member));
        networks.awaitAllUp();
        peers = networks.get(0);
        networks.get(1).serve(Topic.RESULTS, (caller, request) -> {
            callers.add(caller);
            return CompletableFuture.completedFuture(request);
        });
    }

    @AfterEach
    void stop() {
        networks.close();
        relays.close();
    }

    @Test
    void onlyARepeatableCallGoesRoundAStalledLink() {
        relays.cut(0, 1);
        CompletableFuture<byte[]> once = peers.call(1, Topic.RESULTS, new byte[] {1}, TIMEOUT);
        CompletableFuture<byte[]> repeatable =
                peers.callRepeatable(1, Topic.RESULTS, new byte[] {2}, TIMEOUT, copies::incrementAndGet);

        assertThat(overdue(repeatable)).containsExactly(2);
        await("the other call's end", once::isDone);
        assertThat(once).isCompletedExceptionally();
        assertThat(callers).containsOnly(2).hasSize(copies.get());
    }

    @Test
    void aLostReplyIsAskedForAgain() {
        relays.cut(1, 0);
        CompletableFuture<byte[]> reply = peers.callRepeatable(1, Topic.RESULTS, new byte[] {3}, TIMEOUT);

        assertThat(overdue(reply)).containsExactly(3);
        await("the first copy", () -> callers.contains(0));
        assertThat(callers).containsOnly(0, 2);
    }

    @Test
    void aServerThatNobodyReachesIsSentNoCopy() {
        relays.cut(0, 1);
        relays.cut(2, 1);
        CompletableFuture<byte[]> reply =
                peers.callRepeatable(1, Topic.RESULTS, new byte[] {4}, TIMEOUT, copies::incrementAndGet);
        peers.suspect(1);

        await("the call's end", reply::isDone);
        assertThat(reply).isCompletedExceptionally();
        assertThat(copies).hasValue(0);
    }

    @Test
    void scoutsThatDoNotReturnAreSentMoreAndMoreSeldom() {
        var scouts = new AtomicInteger();
        networks.get(2).serve(Topic.DETOUR, (caller, _) -> {
            scouts.addAndGet(caller == 0 ? 1 : 0);
            return new CompletableFuture<>();
        });
        long start = System.nanoTime();
        relays.cut(0, 1);
        CompletableFuture<byte[]> reply = peers.call(1, Topic.RESULTS, new byte[0], TIMEOUT);

        await("the call's end", () -> {
            peers.suspect(1);
            return reply.isDone() && scouts.get() > 0;
        });
        // An echo is awaited for a second, which is 40 steps.
        long echoes = 1 + Duration.ofNanos(System.nanoTime() - start).toSeconds();
        assertThat((long) scouts.get()).isLessThanOrEqualTo(10 * echoes);
    }

    @Test
    void aLinkThatStaysBrokenStillCountsAsDown() {
        relays.cut(0, 1);
        await("1 down", () -> {
            peers.suspect(1);
            return !networks.get(0).liveness().isUp(1);
        });
        assertThat(networks.get(0).liveness().isUp(2)).isTrue();
    }

    /** As callers do, it suspects again and again: no suspicion counts just after a reply, such as a roll call's. */
    private byte[] overdue(CompletableFuture<byte[]> reply) {
        await("the reply", () -> {
            peers.suspect(1);
            return reply.isDone();
        });
        return reply.join();
    }
}
