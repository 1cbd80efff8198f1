package io.tailwatch.cli;

import io.tailwatch.client.ResultListener;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import io.tailwatch.tools.ClusterSettings;
import io.tailwatch.tools.Progress;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** Draws one query's list each tick: in place on a terminal, otherwise one below the other. */
final class DemoView implements ResultListener {
    private static final int WINDOW = ClusterSettings.DEFAULT_WINDOW;

    private final Query query;
    private final long follower;
    private final boolean terminal = Progress.isTerminal();
    private Map<Long, Integer> ticksListed = new HashMap<>();
    private long linesDrawn;

    DemoView(Query query, long follower, String mapAddress) {
        this.query = query;
        this.follower = follower;
        System.out.printf(
                "%nLive map: %s%nVehicle %d was planted to follow rider %d. Press Ctrl-C to stop.%n",
                mapAddress, follower, query.rider());
    }

    @Override
    public void onEvent(FeedEvent event, long receivedMillis) {
        event.results().stream().filter(result -> result.query() == query.id()).forEach(this::draw);
    }

    private void draw(Result result) {
        StringBuilder text = new StringBuilder("\nTick %d: %s\n".formatted(result.tick(), describe(result)));
        text.append("rank  vehicle   mean gap   in the list\n");
        Map<Long, Integer> listed = new HashMap<>();
        for (int i = 0; i < result.vehicles().length; i++) {
            long vehicle = result.vehicles()[i];
            int ticks = ticksListed.getOrDefault(vehicle, 0) + 1;
            listed.put(vehicle, ticks);
            text.append(String.format(
                    Locale.ROOT,
                    "%4d %8d %8.1f m %11d s%s\n",
                    i + 1,
                    vehicle,
                    result.scoresDm()[i] / 10.0 / WINDOW,
                    ticks,
                    vehicle == follower ? "  <- the planted follower" : ""));
        }
        if (result.status() != Status.INCOMPLETE) {
            ticksListed = listed;
        }
        String eraseLast = terminal && linesDrawn > 0 ? "\033[" + linesDrawn + "F\033[J" : "";
        linesDrawn = text.chars().filter(c -> c == '\n').count();
        System.out.print(eraseLast + text);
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
