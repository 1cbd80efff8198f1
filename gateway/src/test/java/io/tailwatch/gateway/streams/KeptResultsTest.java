package io.tailwatch.gateway.streams;

import static io.tailwatch.gateway.streams.SteppedGateway.START;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.gateway.http.FakeCluster;
import io.tailwatch.gateway.streams.SteppedGateway.Client;
import io.tailwatch.log.ScratchFiles;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.paths.HeapBytes;
import io.tailwatch.paths.Scratch;
import io.tailwatch.region.results.ResultSpace;
import io.tailwatch.region.results.ResultStore;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The first region's results are about 110 kB a tick. */
class KeptResultsTest {
    private static final long HEAP = 1 << 20;

    @TempDir
    Path folder;

    private SteppedGateway begin(ResultSpace space) {
        SteppedGateway gateway = new SteppedGateway(space);
        gateway.add("sparse", 20, new SplittableRandom(1).longs(3000, 10, Long.MAX_VALUE));
        gateway.add("a", 20, LongStream.of(0, 3));
        gateway.begin(70);
        return gateway;
    }

    @Test
    void whatTheHeapCannotHoldComesBackFromFilesUntilItExpires() {
        SteppedGateway gateway = begin(new ResultSpace(HEAP, new ScratchFiles(folder.resolve("results")), 1 << 30));
        ResultStore store = gateway.stores.getFirst();
        assertThat(store.heapBytes()).isLessThan(HEAP / 2);
        assertThat(store.fileBytes()).isGreaterThan(5 * HEAP);

        Client feed = gateway.feed("sparse", START - 60);
        List<Query> some = gateway.queries.subList(2900, 3002);
        List<Client> singles = some.stream()
                .map(query -> gateway.single(query.id(), START - 60))
                .toList();
        gateway.pass(900);
        assertThat(feed.events).hasSize(61);
        assertThat(feed.statuses()).matches("[le ]+");
        for (int i = 0; i < some.size(); i++) {
            assertThat(singles.get(i).events.get(7).results())
                    .singleElement()
                    .hasToString(FakeCluster.usualResult(some.get(i), START - 53)
                            .late()
                            .toString());
        }
        assertThat(gateway.recomputeAsked).isEmpty();

        gateway.pass(31_000);
        store.liveRunAt(START + Schedule.KEPT_TICKS + 1);
        gateway.pass(0);
        assertThat(store.heapBytes() + store.fileBytes()).isZero();
    }

    @Test
    void whatFitsNowhereIsComputedAgain() {
        SteppedGateway gateway = begin(new ResultSpace(HEAP, new ScratchFiles(folder.resolve("results")), HEAP));
        ResultStore store = gateway.stores.getFirst();
        Client client = gateway.feed("a", START - 60);
        for (long tick = START + 1; tick <= START + 12; tick++) {
            gateway.run(tick, tick);
            Long wanted = gateway.recomputeAsked.pollLast();
            for (int i = 0; wanted != null && i < 10; i++) {
                gateway.publish(wanted + i, 0);
                gateway.pass(0);
            }
            assertThat(store.heapBytes()).isLessThanOrEqualTo(HEAP);
            assertThat(store.fileBytes()).isLessThanOrEqualTo(HEAP);
        }
        assertThat(client.events).hasSize(73);
        assertThat(client.statuses()).matches("[le ]+");
    }

    @Test
    void roomInAFileIsNotGivenBackWhileAWorkerIsToReadIt() {
        AtomicInteger copies = new AtomicInteger();
        Scratch counted = bytes -> {
            copies.incrementAndGet();
            var heap = new HeapBytes(bytes);
            return new Scratch.Copy() {
                @Override
                public int length() {
                    return bytes.length;
                }

                @Override
                public long longAt(int at) {
                    return heap.longAt(at);
                }

                @Override
                public void read(int from, byte[] into, int at, int length) {
                    heap.read(from, into, at, length);
                }

                @Override
                public void release() {
                    copies.decrementAndGet();
                }
            };
        };
        SteppedGateway gateway = begin(new ResultSpace(HEAP, counted, 1 << 30));
        gateway.pass(31_000);
        gateway.catchingUpDelayMillis = 100;
        Client client = gateway.single(0, START - 20);
        gateway.pass(110);
        gateway.catchingUpDelayMillis = 0;
        gateway.stores.getFirst().liveRunAt(START + 1000);
        gateway.pass(10);
        assertThat(copies).hasPositiveValue();
        gateway.pass(100);
        assertThat(copies).hasValue(0);
        assertThat(client.statuses()).isEqualTo("l".repeat(21));
    }

    @Test
    void aDiskThatTakesNothingCostsNoMoreHeap() {
        SteppedGateway gateway = begin(new ResultSpace(HEAP, Scratch.NONE, 1 << 30));
        assertThat(gateway.stores.getFirst().heapBytes()).isBetween(HEAP / 2, HEAP);
    }
}
