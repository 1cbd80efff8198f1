package io.tailwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.client.Receipt;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.Status;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.simulator.Traffic;
import io.tailwatch.simulator.oracle.Oracle;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A sender and a subscriber that know only the addresses of both clusters. */
final class SwitchLoad {
    private record Sent(PositionBatch batch, CompletableFuture<Receipt> receipt) {}

    final List<StandingQuery> queries;
    final List<FeedEvent> events = new CopyOnWriteArrayList<>();
    private final List<Sent> sent = new ArrayList<>();
    private final Thread sender;

    SwitchLoad(TailwatchClient client, Traffic traffic, long tickMillis) throws InterruptedException {
        long[] riders = traffic.riders();
        queries = client.addQueries(IntStream.range(0, riders.length)
                .mapToObj(id -> Query.of(id, riders[id], 5))
                .toList());
        long first = queries.getFirst().firstTick();
        var _ = client.subscribeToFeed(Query.DEFAULT_FEED, first, Query.FOREVER, (event, _) -> events.add(event));
        sender = Thread.ofPlatform().daemon().start(() -> {
            try {
                for (long tick = first; ; tick++) {
                    PositionBatch batch = traffic.next(tick);
                    Thread.sleep(Math.max(0, tick * tickMillis + tickMillis / 2 - System.currentTimeMillis()));
                    sent.add(new Sent(batch, client.send(batch)));
                }
            } catch (InterruptedException _) {
                // It has been stopped.
            }
        });
    }

    FeedEvent await(Predicate<FeedEvent> wanted) throws InterruptedException {
        while (events.stream().noneMatch(wanted)) {
            Thread.sleep(50);
        }
        return events.stream().filter(wanted).findFirst().orElseThrow();
    }

    static boolean isComputed(FeedEvent event) {
        return event.results().stream().noneMatch(result -> result.status() == Status.INCOMPLETE);
    }

    /** Stops sending, and gives how many positions had each outcome. */
    long[] stop() throws InterruptedException {
        sender.interrupt();
        sender.join();
        long[] counts = new long[Outcome.values().length];
        for (Sent one : sent) {
            for (byte code : one.receipt.join().codes()) {
                counts[code]++;
            }
        }
        return counts;
    }

    void assertOneEventForEachTick() {
        List<Long> ticks = events.stream().map(FeedEvent::tick).toList();
        long first = queries.getFirst().firstTick();
        assertThat(ticks)
                .isEqualTo(LongStream.range(first, first + ticks.size()).boxed().toList());
    }

    /** Compares the first so many queries' results of those ticks with brute force on that graph, and counts them. */
    int assertExact(RoadGraph graph, int window, LongPredicate ticks, int samples) {
        Oracle oracle = new Oracle(graph, window);
        for (Sent one : sent) {
            PositionBatch batch = one.batch;
            Receipt receipt = one.receipt.join();
            int[] offsets = IntStream.range(0, batch.size())
                    .map(i -> Math.min(batch.offsetsDm()[i], graph.lengthDm(graph.edgeIndex(batch.edgeIds()[i]))))
                    .toArray();
            oracle.add(new PositionBatch(batch.tick(), batch.vehicles(), batch.edgeIds(), offsets)
                    .select(IntStream.range(0, batch.size())
                            .filter(i -> receipt.outcome(i) == Outcome.ACCEPTED)
                            .toArray()));
        }
        List<Result> computed = events.stream()
                .filter(event -> ticks.test(event.tick()))
                .flatMap(event -> event.results().stream())
                .filter(result -> result.query() < samples && result.status() != Status.INCOMPLETE)
                .toList();
        computed.parallelStream().forEach(result -> {
            Result expected = oracle.answer(queries.get((int) result.query()).query(), result.tick());
            assertThat(result.sameAnswer(expected))
                    .as("%s, not %s", expected, result)
                    .isTrue();
        });
        return computed.size();
    }

    /** The same roads under the same ids, but every third is longer and every seventh shorter. */
    static RoadGraph rebuilt(RoadGraph old) {
        return new RoadGraph(
                new RoadGraph.Nodes(
                        IntStream.range(0, old.nodeCount())
                                .mapToLong(old::nodeId)
                                .toArray(),
                        IntStream.range(0, old.nodeCount())
                                .mapToDouble(old::lat)
                                .toArray(),
                        IntStream.range(0, old.nodeCount())
                                .mapToDouble(old::lon)
                                .toArray()),
                new RoadGraph.Edges(
                        IntStream.range(0, old.edgeCount()).map(old::edgeId).toArray(),
                        IntStream.range(0, old.edgeCount()).map(old::from).toArray(),
                        IntStream.range(0, old.edgeCount()).map(old::to).toArray(),
                        IntStream.range(0, old.edgeCount())
                                .map(edge -> old.lengthDm(edge) * (edge % 7 == 0 ? 9 : edge % 3 == 0 ? 13 : 10) / 10)
                                .toArray()));
    }
}
