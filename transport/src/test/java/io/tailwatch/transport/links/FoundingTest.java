package io.tailwatch.transport.links;

import static io.tailwatch.transport.links.LocalNetworks.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Schedule;
import io.tailwatch.runtime.disk.DurableFiles;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.Topic;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a server takes from others when its disk is empty, or of another founding. */
class FoundingTest {
    private final ClusterConfig config = LocalNetworks.config(3, 1, 6, Schedule.WALL);
    private final LocalNetworks networks;

    FoundingTest(@TempDir Path folder) {
        networks = new LocalNetworks(folder);
    }

    @AfterEach
    void stop() {
        networks.close();
    }

    @Test
    void serversOfTwoFoundingsExchangeNothingAndSaySo() {
        Network first = networks.start(config, config.members().get(0), new Founding("first"));
        first.liveness().setMembers(4, config.members().subList(0, 2));
        Network second = networks.start(config, config.members().get(1), new Founding("second"));

        await(
                "both reports",
                () -> first.founding().problem().isPresent()
                        && second.founding().problem().isPresent());
        assertThat(first.founding().problem().orElseThrow()).startsWith("servers [1] have another history");
        assertThat(answers(first, 1)).isFalse();
        assertThat(second.liveness().members()).isEqualTo(config.members());
        assertThat(second.liveness().hasMajority()).isFalse();
    }

    @Test
    void aSecondFoundingStopsOnceTheFirstHasCountedItsServer() {
        Network second = startAlone();
        Network first = networks.start(config, config.members().get(1), new Founding("first"));
        await("the report", () -> second.founding().problem().isPresent());
        assertThat(second.divergenceCheck().isTripped()).as("by a stray server").isFalse();

        networks.start(config, config.members().get(2), new Founding("first"));
        await("its stop", () -> !second.liveness().hasMajority());
        assertThat(second.divergenceCheck().whenTripped().getNow("")).contains("founded twice");
        await("the first goes on", () -> first.liveness().hasMajority());
        assertThat(first.divergenceCheck().isTripped()).isFalse();
    }

    @Test
    void aClusterThatOnlyAddsAServersAddressDoesNotStopIt() {
        Network real = startAlone();
        var strays = List.of(
                config.members().get(0).withJoining(true), config.members().get(1));
        Network stray = networks.start(config, strays.getLast(), new Founding("stray"));
        stray.liveness().setMembers(1, strays);
        await("the stray's majority", () -> stray.liveness().hasMajority());

        long until = System.nanoTime() + Duration.ofSeconds(3).toNanos();
        await("some more calls", () -> {
            assertThat(real.divergenceCheck().isTripped()).isFalse();
            return real.founding().problem().isPresent() && System.nanoTime() - until > 0;
        });
    }

    private Network startAlone() {
        Network alone = networks.start(config, config.members().get(0), new Founding("alone"));
        alone.liveness().setMembers(1, config.members().subList(0, 1));
        await("its majority", () -> alone.liveness().hasMajority());
        return alone;
    }

    @Test
    void aServerWithoutAHistoryJoinsOnlyOne() {
        Network empty = networks.start(config, config.members().get(0));
        networks.start(config, config.members().get(1), new Founding("first"));
        await("the first founding", () -> "first".equals(empty.founding().id()));
        networks.start(config, config.members().get(2), new Founding("second"));

        await("the report", () -> empty.founding().problem().isPresent());
        await("an answer", () -> answers(empty, 1));
        assertThat(answers(empty, 2)).isFalse();
    }

    @Test
    void aConnectionFromBeforeTheFoundingCarriesNothingOfAnother() {
        Network first = networks.start(config, config.members().get(0));
        Network second = networks.start(config, config.members().get(1));
        networks.awaitAllUp();
        var handled = new AtomicInteger();
        second.serve(Topic.REPLICAS, (_, request) -> {
            handled.incrementAndGet();
            return CompletableFuture.completedFuture(request);
        });

        // Each learns of the other's only from a beat, so the network threads are held meanwhile.
        var release = new CompletableFuture<Void>();
        for (int server = 0; server < 2; server++) {
            var held = new CompletableFuture<Void>();
            networks.vertx(server).runOnContext(_ -> {
                held.complete(null);
                release.join();
            });
            held.join();
        }
        boolean adopted = first.founding().adopt("first") && second.founding().adopt("second");
        release.complete(null);

        assertThat(adopted).isTrue();
        assertThat(first.call(1, Topic.REPLICAS, new byte[1], Duration.ofSeconds(20)))
                .failsWithin(Duration.ofSeconds(30));
        assertThat(handled).hasValue(0);
    }

    @Test
    void anEmptiedServerThatAnswersCallsIsStillSentTheMembers() throws IOException {
        List<Member> later = List.of(LocalNetworks.member(3), LocalNetworks.member(4), LocalNetworks.member(5));
        later.forEach(member -> networks.start(config, member).liveness().setMembers(6, later));
        for (int start = 0; start < 3; start++) {
            networks.awaitAllUp();
            networks.stop(4);
            DurableFiles.deleteTree(networks.dataDir(4));
            Network emptied = networks.start(config, later.get(1));
            // As leaders do, whose appends it refuses.
            await("the list", () -> {
                var _ = answers(networks.get(3), 4);
                var _ = answers(networks.get(5), 4);
                return emptied.liveness().members().equals(later);
            });
        }
    }

    @Test
    void aRetiredServersListIsNotTaken() {
        List<Member> later = List.of(config.members().get(0), config.members().get(1), LocalNetworks.member(4));
        Network retired = networks.start(config, LocalNetworks.member(3));
        retired.liveness().setMembers(5, later);
        Network restored = networks.start(config, config.members().get(1));

        // Calls and beats share a connection, so some beats have been read by then.
        await("a connection", () -> answers(retired, 1));
        long until = System.nanoTime() + Duration.ofSeconds(1).toNanos();
        await("a second of beats", () -> answers(retired, 1) && System.nanoTime() - until > 0);
        assertThat(restored.liveness().members()).isEqualTo(config.members());
    }

    private static boolean answers(Network caller, int server) {
        return caller.call(server, Topic.ECHO, new byte[0], Duration.ofSeconds(5))
                .handle((_, failure) -> failure == null)
                .join();
    }
}
