package io.tailwatch.client;

import io.tailwatch.model.FeedEvent;
import java.util.ArrayList;
import java.util.List;

/** Results that one cluster of a move gives a feed after the last tick that their query's end returned. Not thread-safe. */
final class Overruns {
    private record Overrun(Router cluster, long query, long afterTick, long throughTick) {}

    private final List<Overrun> all = new ArrayList<>();

    void add(QueryChange.Ended life, long lastTick) {
        if (life.after().last() > lastTick) {
            all.add(new Overrun(
                    life.cluster(), life.after().query(), lastTick, life.after().last()));
        }
    }

    FeedEvent removeFrom(FeedEvent event, Router cluster) {
        all.removeIf(overrun -> overrun.throughTick() < event.tick());
        List<Long> ended = all.stream()
                .filter(overrun -> overrun.cluster().equals(cluster) && overrun.afterTick() < event.tick())
                .map(Overrun::query)
                .toList();
        if (ended.isEmpty()) {
            return event;
        }
        return new FeedEvent(
                event.tick(),
                event.deadlineMillis(),
                event.results().stream()
                        .filter(result -> !ended.contains(result.query()))
                        .toList(),
                event.started().stream().filter(id -> !ended.contains(id)).toList(),
                event.partial());
    }
}
