package io.tailwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.client.PositionExport;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.server.Server;
import io.tailwatch.server.ServerOptions;
import io.tailwatch.testkit.Clashes;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.tools.Ports;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NamedStandbyTest {
    private static final int TICK_MILLIS = 200;

    private record Settled(long tick, Outcome outcome) {}

    @TempDir
    Path folder;

    @Test
    void aSuccessorHasEachCopiedPositionsNameAndRefusesItsRival() throws IOException, InterruptedException {
        Run.succeeding(folder, "graph generate --intersections 300 --seed 1 --out @/g");
        try (var _ = start("old", "--tick-ms %d --window 4 --shards 2".formatted(TICK_MILLIS));
                var _ = start("new", "--standby-of @/old --shards 3");
                var before = new TailwatchClient(Credentials.clientOptions(cluster("old")));
                var after = new TailwatchClient(Credentials.clientOptions(cluster("new")))) {
            Run.succeeding(folder, "switch --to @/new --only-follow");
            // The stream gives the name with the first position, and the second must have it too.
            Settled first = save(before, Clashes.ONE.first(), 0);
            Settled second = save(before, Clashes.ONE.first(), first.tick + 1);

            Run.succeeding(folder, "switch --to @/new");

            for (Settled saved : List.of(first, second)) {
                assertThat(saved.outcome).isEqualTo(Outcome.ACCEPTED);
                try (PositionExport export =
                        after.export(saved.tick, saved.tick).withNames()) {
                    assertThat(export.next().names()).containsExactly(Clashes.ONE.first());
                }
            }
            assertThat(save(after, Clashes.ONE.second(), 0).outcome).isEqualTo(Outcome.INVALID);
        }
    }

    /** In the first tick from that one on that it is in time for. */
    private static Settled save(TailwatchClient client, String name, long fromTick) {
        while (true) {
            var batch = new PositionBatch.Builder(Math.max(fromTick, System.currentTimeMillis() / TICK_MILLIS));
            batch.add(name, 0, 0);
            PositionBatch sent = batch.build();
            Outcome outcome = client.send(sent).join().outcome(0);
            if (outcome == Outcome.ACCEPTED || outcome == Outcome.INVALID) {
                return new Settled(sent.tick(), outcome);
            }
        }
    }

    private Server start(String name, String options) {
        Run.succeeding(
                folder, "init --hosts 127.0.0.1:%d --out @/%s %s".formatted(Ports.freeRun(2, 0, 0), name, options));
        return Server.start(new ServerOptions(
                cluster(name).configFile(), 0, folder.resolve("g"), folder.resolve(name + "-data"), 1, null));
    }

    private ClusterFolder cluster(String name) {
        return new ClusterFolder(folder.resolve(name));
    }
}
