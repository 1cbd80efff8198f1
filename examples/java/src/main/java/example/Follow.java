package example;

import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.Metres;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.StandingQuery;
import java.net.URI;
import java.util.List;

/** Drives vehicle 2 along 20 m behind rider 1, on a new cluster with examples/corner and the manual clock. */
public final class Follow {
    private static final int EDGE = 17;
    private static final long LAST_TICK = 2;

    public static void main(String[] args) throws InterruptedException {
        try (TailwatchClient client = new TailwatchClient(ClientOptions.of(List.of(URI.create(args[0]))))) {
            StandingQuery standing = client.addQuery(new Query(7, 1, 10, Query.DEFAULT_FEED, List.of(), 0, LAST_TICK));
            var results = client.subscribeToQuery(standing, (event, received) -> print(event.results().get(0)));
            for (int tick = 0; tick <= LAST_TICK; tick++) {
                PositionBatch.Builder positions = new PositionBatch.Builder(tick);
                positions.add(1, EDGE, 300 + 100 * tick);
                positions.add(2, EDGE, 100 + 100 * tick);
                client.send(positions.build()).join();
                client.closeTick(tick);
            }
            results.done().join();
        }
    }

    private static void print(Result result) {
        System.out.printf(
                "tick %d: vehicle %d scores %s m%n",
                result.tick(), result.vehicles()[0], Metres.format(result.scoresDm()[0]));
    }
}
