package io.tailwatch.tools.move;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.PositionExport;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Query;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.tools.ClusterFolder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Copies the queries to a new cluster, waits until its windows are whole, and compares its results with the old one's. */
public final class Move {
    private static final int TICKS_BETWEEN_COPIES = 10;
    private static final int COMPARED_TICKS = 10;
    private static final int COMPARED_FEEDS = 20;

    private static final String OLD_ONLY = "a client still changes queries only on the old cluster";

    /** Opening the streams takes a moment, and their first tick would otherwise be late. */
    private static final int LEAD_TICKS = 2;

    /**
     * What the new cluster must reach, and how long it has for that.
     *
     * @param tolerance the share of a tick's positions that the new cluster may lack
     * @param leastShared the share of the old cluster's matches that the new one must list too
     */
    public record Limits(double tolerance, double leastShared, Duration patience) {}

    private final TailwatchClient old;
    private final TailwatchClient next;
    private final QueryCopy copy;
    private final @Nullable RoadGraph newMap;
    private final Limits limits;
    private final Consumer<String> out;
    private final long startNanos = System.nanoTime();

    public Move(
            OldQueries old,
            ClusterFolder oldFolder,
            TailwatchClient next,
            ClusterFolder newFolder,
            @Nullable RoadGraph newMap,
            Limits limits,
            Consumer<String> out)
            throws IOException, InterruptedException {
        this.old = old.client();
        this.next = next;
        this.newMap = newMap;
        this.limits = limits;
        this.out = out;
        copy = new QueryCopy(
                old, oldFolder.config().clusterId(), next, newFolder.path().resolve("move.json"));
    }

    /** Returns why subscribers must not move yet, or nothing if they may. */
    public Optional<String> prepare() throws IOException, InterruptedException {
        JsonNode status = next.status();
        requireMovable(old.status(), status);
        QueryCopy.Pass first = copy.pass();
        out.accept("Queries: %,d stand on the old cluster, and %,d were copied"
                .formatted(first.standing(), first.changed()));
        first.problem().ifPresent(problem -> out.accept("Queries: " + problem));
        if (!first.onlyOnNew().isEmpty()) {
            out.accept("Queries: %,d stand only on the new cluster, and were left alone: %s"
                    .formatted(first.onlyOnNew().size(), QueryCopy.some(first.onlyOnNew())));
        }

        WholeWindows windows = new WholeWindows(status.path("window").asInt(), limits.tolerance(), newMap);
        Optional<QueryCopy.Pass> latest = awaitWholeWindows(windows);
        if (latest.filter(pass -> pass.changed() > 0).isPresent()) {
            return Optional.of(OLD_ONLY);
        }
        out.accept("Windows: " + windows.describe());
        if (!windows.areWhole()) {
            return Optional.of("the new cluster's windows are not whole");
        }

        long from = old.fixedThrough() + LEAD_TICKS;
        List<String> feeds = new ArrayList<>(latest.orElse(first).feeds());
        Collections.shuffle(feeds);
        Agreement.Figures figures = Agreement.measure(
                old, next, feeds.subList(0, Math.min(feeds.size(), COMPARED_FEEDS)), from, from + COMPARED_TICKS - 1);
        out.accept("Results: " + figures.describe());
        Optional<String> objection = figures.objection(limits.leastShared());
        if (objection.isEmpty()) {
            objection = finalCopy();
        }
        if (objection.isEmpty()) {
            copy.noteReady();
        }
        return objection;
    }

    private static void requireMovable(JsonNode old, JsonNode next) {
        for (String setting : List.of("clock", "tick_ms")) {
            if (!old.path(setting).equals(next.path(setting))) {
                throw new BadInputException("a stream moves by its tick, so %s must be the same in both, not %s and %s"
                        .formatted(setting, old.path(setting), next.path(setting)));
            }
        }
        if (old.has("cluster_id") && old.path("cluster_id").equals(next.path("cluster_id"))) {
            throw new BadInputException("the old and the new cluster are the same one");
        }
    }

    /** Returns its last pass over the queries, and stops at one that had to copy any. */
    private Optional<QueryCopy.Pass> awaitWholeWindows(WholeWindows windows) throws IOException, InterruptedException {
        Optional<QueryCopy.Pass> latest = Optional.empty();
        long from = Math.max(0, old.fixedThrough());
        try (PositionExport onOld = old.export(from, Query.FOREVER);
                PositionExport onNew = next.export(from, Query.FOREVER)) {
            for (int ticks = 1; !windows.areWhole() && hasTimeLeft(); ticks++) {
                windows.add(onOld.next(), onNew.next());
                if (ticks % TICKS_BETWEEN_COPIES == 0 && !windows.areWhole()) {
                    out.accept("Windows: " + windows.describe());
                    latest = Optional.of(copyAgain());
                    if (latest.get().changed() > 0) {
                        break;
                    }
                }
            }
        }
        return latest;
    }

    private QueryCopy.Pass copyAgain() throws IOException, InterruptedException {
        QueryCopy.Pass pass = copy.pass();
        if (pass.changed() > 0) {
            out.accept("Queries: %,d more changes had reached only the old cluster, and were copied"
                    .formatted(pass.changed()));
        }
        return pass;
    }

    /** What one pass has had to copy, a client that writes only to the old cluster could start again after the last. */
    private Optional<String> finalCopy() throws IOException, InterruptedException {
        QueryCopy.Pass pass = copyAgain();
        if (pass.changed() == 0 && pass.problem().isPresent()) {
            // A client's change may have been under way.
            pass = copyAgain();
        }
        return pass.changed() > 0 ? Optional.of(OLD_ONLY) : pass.problem();
    }

    private boolean hasTimeLeft() {
        return System.nanoTime() - startNanos < limits.patience().toNanos();
    }
}
