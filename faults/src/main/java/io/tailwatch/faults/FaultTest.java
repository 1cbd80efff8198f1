package io.tailwatch.faults;

import io.tailwatch.client.ClientOptions;
import io.tailwatch.faults.check.CheckFindings;
import io.tailwatch.faults.check.Checker;
import io.tailwatch.faults.check.HistoryEvidence;
import io.tailwatch.faults.history.Event;
import io.tailwatch.faults.history.History;
import io.tailwatch.faults.inject.Fault;
import io.tailwatch.faults.inject.Injector;
import io.tailwatch.faults.inject.Operator;
import io.tailwatch.faults.inject.Testbed;
import io.tailwatch.faults.load.Load;
import io.tailwatch.faults.load.Wire;
import io.tailwatch.model.BadInputException;
import io.tailwatch.roads.GraphFolder;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.csv.CsvTable;
import io.tailwatch.tools.ClusterSettings;
import io.tailwatch.tools.ProgressBar;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One run, whose history, report and any servers' files are kept in a folder.
 *
 * @param seed decides the traffic and the faults, but not the servers' timing
 */
public record FaultTest(Path graphFolder, Path folder, Load.Size size, long seed) {
    /** Faults that are over when it returns. */
    public interface Mischief {
        void run() throws IOException, InterruptedException;
    }

    private Path historyFile() {
        return folder.resolve("history.jsonl.gz");
    }

    public void requireNewFolder() {
        if (Files.exists(historyFile())) {
            throw new BadInputException(folder + " already holds a run: name a new folder");
        }
    }

    private History newHistory() throws IOException {
        requireNewFolder();
        Files.createDirectories(folder);
        return new History(historyFile());
    }

    /** Starts a cluster on this machine, and carries out the plan under load. */
    public void inject(ClusterSettings settings, List<Fault> plan) throws IOException, InterruptedException {
        RoadGraph graph = GraphFolder.read(graphFolder);
        try (History history = newHistory();
                Testbed bed = new Testbed(graphFolder, folder.resolve("cluster"), plan, history);
                Wire wire = new Wire(bed.found(settings))) {
            new Operator(wire).awaitWhole();
            try (Load load = new Load(wire, graph, size, seed, true, history)) {
                load.start();
                new Injector(bed, wire, load, seed, history).run(plan);
                load.finish();
            }
        }
    }

    /** Loads a running cluster while someone else injects faults, which must be over when the time is. */
    public void watch(ClientOptions cluster, Duration time) throws IOException, InterruptedException {
        watch(cluster, () -> {
            ProgressBar.note("The load is running, for " + time.toSeconds() + " s.");
            Thread.sleep(time);
        });
    }

    /** Loads a running cluster for as long as the caller's own faults take. */
    public void watch(ClientOptions cluster, Mischief faults) throws IOException, InterruptedException {
        RoadGraph graph = GraphFolder.read(graphFolder);
        try (History history = newHistory();
                Wire wire = new Wire(cluster);
                Load load = new Load(wire, graph, size, seed, false, history)) {
            long startMs = System.currentTimeMillis();
            load.start();
            faults.run();
            load.awaitRecovery("the whole run", startMs, null);
            load.finish();
        }
    }

    /**
     * Checks the folder's history, and writes the report beside it.
     *
     * @param minorities a CSV file of {@code server,from_ms,to_ms}: when servers are known to have had no majority
     */
    public CheckFindings check(@Nullable Path minorities) throws IOException {
        ProgressBar.note("Checking the history.");
        HistoryEvidence evidence = new HistoryEvidence();
        History.read(historyFile(), evidence);
        if (minorities != null) {
            readMinorities(minorities, evidence);
        }
        CheckFindings findings = Checker.check(evidence, GraphFolder.read(graphFolder));
        Files.writeString(folder.resolve("report.txt"), findings.report());
        return findings;
    }

    private static void readMinorities(Path file, HistoryEvidence evidence) {
        try (CsvTable table = CsvTable.open(file)) {
            while (table.next()) {
                evidence.accept(new Event.Minority(
                        (int) table.integer(table.column("server"), 0, Integer.MAX_VALUE),
                        table.integer(table.column("from_ms"), 0, Long.MAX_VALUE),
                        table.integer(table.column("to_ms"), 0, Long.MAX_VALUE)));
            }
        }
    }
}
