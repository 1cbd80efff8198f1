package io.tailwatch.cli;

import io.tailwatch.client.ResultListener;
import io.tailwatch.client.RideEvidence;
import io.tailwatch.client.Sighting;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.tools.ProgressBar;
import java.util.List;

/** Draws one query's evidence each tick: in place on a terminal, otherwise one below the other. */
final class DemoView implements ResultListener {
    private final Query query;
    private final long follower;
    private final boolean terminal = ProgressBar.isTerminal();
    private final RideEvidence evidence = new RideEvidence();
    private long linesDrawn;

    DemoView(Query query, long follower, int lagTicks, String mapAddress) {
        this.query = query;
        this.follower = follower;
        System.out.printf(
                "%nLive map: %s%nVehicle %d was planted to follow rider %d from %d s behind. Strangers soon leave the rider's trail,%n"
                        + "so watch it rise to the top. Press Ctrl-C to stop.%n",
                mapAddress, follower, query.rider(), lagTicks);
    }

    /** Takes the rider's place from a tick's positions, and returns them. */
    PositionBatch noting(PositionBatch sent, RoadGraph graph) {
        for (int i = 0; i < sent.size(); i++) {
            if (sent.vehicles()[i] == query.rider()) {
                long point = graph.point(sent.edgeIds()[i], sent.offsetsDm()[i]);
                evidence.riderAt(sent.tick(), graph.pointLat(point), graph.pointLon(point));
            }
        }
        return sent;
    }

    @Override
    public void onEvent(FeedEvent event, long receivedMillis) {
        event.results().stream().filter(result -> result.query() == query.id()).forEach(this::draw);
    }

    private void draw(Result result) {
        evidence.add(result);
        List<Sighting> rows = evidence.longestFirst();
        String text =
                "\nTick %d: %s\n".formatted(result.tick(), describe(result)) + EvidenceTable.of(rows, this::remark);
        if (rows.stream().limit(EvidenceTable.ROWS).noneMatch(seen -> seen.vehicle() == follower)) {
            text += "%13d is not among these  <- the planted follower\n".formatted(follower);
        }
        String eraseLast = terminal && linesDrawn > 0 ? "\033[" + linesDrawn + "F\033[J" : "";
        linesDrawn = text.chars().filter(c -> c == '\n').count();
        System.out.print(eraseLast + text);
    }

    private String remark(Sighting seen) {
        String lag = seen.isListed() ? "%2d s behind".formatted(seen.lagTicks().orElseThrow()) : "not listed";
        return seen.vehicle() == follower ? lag + "  <- the planted follower" : lag;
    }

    private static String describe(Result result) {
        return switch (result.status()) {
            case EXACT ->
                result.riderSilentTicks() == 0
                        ? "exact"
                        : "exact, but the rider has been silent for " + result.riderSilentTicks() + " s";
            case NO_PATH -> "the rider has sent no position";
            case LATE, INCOMPLETE -> "STALE (" + result.status().label() + ")";
        };
    }
}
