package io.tailwatch.server.results;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.Status;
import io.tailwatch.net.Member;
import io.tailwatch.net.Peers;
import io.tailwatch.net.Topic;
import io.tailwatch.paths.RegionMap;
import io.tailwatch.server.http.FakeCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** One gateway and the stores of two regions, with calls passed directly. */
@Timeout(60)
class ResultCollectorTest {
    private static final long TICK = 1000;
    private static final RegionMap MAP = RegionMap.even(1, new int[] {0, 1});
    private static final Result FOUND =
            new Result(7, TICK, Status.EXACT, 0, new long[] {5}, new long[] {120}, new int[] {3});

    private final Map<Integer, Peers.Handler> handlers = new HashMap<>();
    private final List<ResultStore> stores =
            List.of(new ResultStore(peers(0), Runnable::run), new ResultStore(peers(1), Runnable::run));
    private final AtomicLong newestTick = new AtomicLong(TICK);
    private final BlockingQueue<Long> backfills = new LinkedBlockingQueue<>();
    private final ResultCollector collector = new ResultCollector(
            peers(0),
            new FakeCluster(Schedule.WALL, new Member(0, "a", 1, 2), new Member(1, "b", 1, 2)),
            newestTick::get,
            backfills::add,
            Runnable::run);

    private CompletableFuture<List<Result>> collect() {
        return collector.collect(
                TICK,
                LongStream.of(7, 8)
                        .mapToObj(id -> new StandingQuery(Query.of(id, id, 1), 0, Query.FOREVER))
                        .toList(),
                ResultSource.NEVER);
    }

    @Test
    void aTickThatAgesWhileItIsComputedAgainStillGetsRealResults() throws InterruptedException {
        newestTick.set(TICK + Schedule.RESUMABLE_TICKS + 30);
        stores.forEach(store -> store.liveRunAt(newestTick.get()));
        CompletableFuture<List<Result>> results = collect();
        assertThat(backfills.take()).isEqualTo(TICK);
        stores.get(0).add(TICK, MAP, List.of(FOUND), true);
        stores.get(1).add(TICK, MAP, List.of(), true);
        assertThat(results.join())
                .extracting(Result::toString)
                .containsExactly(FOUND.toString(), Result.noPath(8, TICK).toString());
    }

    @Test
    void aResumeHasAGivenUpQueryComputedAgain() throws InterruptedException {
        stores.get(0).add(TICK, MAP, List.of(Result.incomplete(7, TICK)), true);
        stores.get(1).add(TICK, MAP, List.of(), true);
        stores.forEach(store -> store.liveRunAt(TICK + 1));
        CompletableFuture<List<Result>> results = collect();
        assertThat(backfills.take()).isEqualTo(TICK);
        stores.get(0).add(TICK, MAP, List.of(FOUND), true);
        assertThat(results.join()).extracting(Result::status).containsExactly(Status.EXACT, Status.NO_PATH);
    }

    @Test
    void regionsOfDifferentMapsDoNotProveThatARiderIsAbsent() {
        newestTick.set(TICK + Schedule.RECOMPUTABLE_TICKS + 1);
        stores.get(0).add(TICK, MAP, List.of(FOUND), true);
        stores.get(1).add(TICK, MAP.renumbered(2), List.of(), true);
        stores.forEach(store -> store.liveRunAt(TICK + 1));
        assertThat(collect().join()).extracting(Result::status).containsExactly(Status.EXACT, Status.INCOMPLETE);
        assertThat(backfills).isEmpty();
    }

    @Test
    void aBackfillDoesNotHideWhatTheLiveRunHasReady() {
        stores.get(0).inProgress(TICK, () -> List.of(FOUND));
        stores.get(0).inProgress(TICK - 30, List::of);
        List<StandingQuery> wanted = List.of(new StandingQuery(Query.of(7, 7, 1), 0, Query.FOREVER));
        assertThat(collector
                        .collect(TICK, wanted, 100)
                        .orTimeout(5, java.util.concurrent.TimeUnit.SECONDS)
                        .join())
                .extracting(Result::status)
                .containsExactly(Status.EXACT);
    }

    private Peers peers(int self) {
        return new Peers() {
            @Override
            public int self() {
                return self;
            }

            @Override
            public void serve(Topic topic, Handler handler) {
                handlers.put(self, handler);
            }

            @Override
            public CompletableFuture<byte[]> call(int server, Topic topic, byte[] request, Duration timeout) {
                return handlers.get(server).handle(self, request);
            }
        };
    }
}
