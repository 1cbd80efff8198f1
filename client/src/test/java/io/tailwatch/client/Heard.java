package io.tailwatch.client;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Status;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Notes each result of a {@link FakeCluster} as its tick and rider, with a star if its query is said to start. */
final class Heard implements ResultListener {
    final List<String> results = new CopyOnWriteArrayList<>();
    private volatile long lastTick = -1;

    @Override
    public void onEvent(FeedEvent event, long receivedMillis) {
        event.results()
                .forEach(result -> results.add(event.tick() + ":"
                        + (result.status() == Status.INCOMPLETE ? "incomplete" : result.vehicles()[0])
                        + (event.started().contains(result.query()) ? "*" : "")));
        lastTick = event.tick();
    }

    void await(long tick) throws InterruptedException {
        FakeCluster.await(() -> lastTick >= tick);
    }
}
