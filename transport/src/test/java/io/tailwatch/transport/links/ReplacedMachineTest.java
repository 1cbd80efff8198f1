package io.tailwatch.transport.links;

import static io.tailwatch.transport.links.LocalNetworks.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Schedule;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Server 2 runs twice, on two machines. The others reach it through a name that leads to one of them. */
class ReplacedMachineTest {
    private static final String SUBJECT = "machine";

    private final ClusterConfig config = LocalNetworks.config(3, 1, 6, Schedule.MANUAL);
    private final Member oldMachine = config.members().get(2);
    private final Member newMachine = LocalNetworks.member(2);
    private final Relays names = new Relays();
    private final Relays fromOld = new Relays();
    private final Map<Integer, ClusterConfig> views = new HashMap<>();
    private final LocalNetworks networks;
    private final LocalNetworks elsewhere;
    private final Network old;

    ReplacedMachineTest(@TempDir Path folder) {
        networks = new LocalNetworks(folder.resolve("cluster"));
        elsewhere = new LocalNetworks(folder.resolve("old"));
        old = elsewhere.start(fromOld.seenBy(2, config), oldMachine);
    }

    @BeforeEach
    void replaceAMachineThatHangs() {
        List.of(0, 1).forEach(this::start);
        await("the old machine", () -> hasUp(0, 2) && hasUp(1, 2));
        for (int other : List.of(0, 1)) {
            names.cut(other, 2);
            fromOld.cut(2, other);
        }
        await("its loss", () -> !hasUp(0, 2) && !hasUp(1, 2) && !old.liveness().hasMajority());
        old.liveness().announce(SUBJECT, new byte[1]);
        names.redirect(newMachine);
        names.heal();
        networks.start(config, newMachine);
        networks.awaitAllUp();
    }

    @AfterEach
    void stop() {
        networks.close();
        elsewhere.close();
        names.close();
        fromOld.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theOldMachineIsNotHeardWhenItWakes(boolean nameLeadsBack) throws InterruptedException {
        var heard = new AtomicBoolean();
        networks.get(0).liveness().onAnnouncement(SUBJECT, () -> heard.set(true));
        if (nameLeadsBack) {
            names.redirect(oldMachine);
            networks.stop(2);
        }

        fromOld.heal();
        Thread.sleep(4_000);

        assertThat(heard).isFalse();
        assertThat(old.liveness().hasMajority()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"0 1", "2 2 2 2", "012", "2 2 2 2 012"})
    void norAfterTheOthersHaveRestarted(String turns) throws InterruptedException {
        for (String together : turns.split(" ", -1)) {
            together.chars().forEach(digit -> networks.stop(digit - '0'));
            together.chars().forEach(digit -> start(digit - '0'));
            networks.awaitAllUp();
        }

        theOldMachineIsNotHeardWhenItWakes(true);
    }

    private void start(int server) {
        if (server == 2) {
            networks.start(config, newMachine);
        } else {
            networks.start(
                    views.computeIfAbsent(server, id -> names.seenBy(id, config)),
                    config.members().get(server));
        }
    }

    private boolean hasUp(int server, int other) {
        return networks.get(server).liveness().isUp(other);
    }
}
