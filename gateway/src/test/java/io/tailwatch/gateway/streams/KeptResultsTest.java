package io.tailwatch.gateway.streams;

import static io.tailwatch.gateway.streams.SteppedGateway.START;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.gateway.http.FakeCluster;
import io.tailwatch.gateway.streams.SteppedGateway.Client;
import io.tailwatch.log.replica.ScratchFiles;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.paths.map.RegionView;
import io.tailwatch.paths.store.HeapBytes;
import io.tailwatch.paths.store.Scratch;
import io.tailwatch.region.results.ResultSpace;
import io.tailwatch.region.results.ResultStore;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each region's results are about 110 kB a tick, and each store holds two regions'. */
class KeptResultsTest {
    private static final long HEAP = 1 << 20;

    @TempDir
    Path folder;

    private final AtomicInteger copies = new AtomicInteger();
    private boolean damaged;

    private SteppedGateway begin(ResultSpace space) {
        SteppedGateway gateway = new SteppedGateway(space);
        gateway.add("sparse", 20, new SplittableRandom(1).longs(3000, 10, Long.MAX_VALUE));
        gateway.add("a", 20, LongStream.of(0, 3));
        gateway.begin(70);
        return gateway;
    }

    @Test
    void whatTheHeapCannotHoldComesBackFromFilesUntilItExpires() {
        SteppedGateway gateway =
                begin(new ResultSpace(HEAP, new ScratchFiles(folder.resolve("results"), _ -> {}), _ -> 1 << 30));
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

        gateway.pass(31_000);
        addNothing(store, START + Schedule.KEPT_TICKS + 1);
        gateway.pass(0);
        assertThat(store.fileBytes()).isZero();
        assertThat(store.heapBytes()).as("only the empty tick").isLessThan(1000);
    }

    @Test
    void whatFitsNowhereIsIncompleteAtOnceAndTheNewestIsKept() {
        SteppedGateway gateway = begin(new ResultSpace(HEAP, Scratch.NONE, _ -> 0));
        Client client = gateway.single(0, START - 60);
        for (long tick = START + 1; tick <= START + 12; tick++) {
            gateway.run(tick, tick);
            assertThat(client.ticks()).endsWith(tick);
            assertThat(gateway.stores).allMatch(store -> store.heapBytes() <= HEAP);
        }
        assertThat(client.statuses()).hasSize(73).matches("i+lll+e{13}");
    }

    @Test
    void largeResultsAreKeptForThePromisedTicksAndLittleLonger() {
        SteppedGateway gateway = begin(new ResultSpace(HEAP / 16, this::copyOf, _ -> 1 << 30));
        long ofSeventyTicks = gateway.stores.getFirst().fileBytes();
        gateway.run(START + 1, START + 30);
        assertThat(gateway.stores.getFirst().fileBytes()).isLessThan(ofSeventyTicks * 6 / 5);
        gateway.restart(0, 1);

        Client resumed = gateway.feed("sparse", START - 30);
        gateway.pass(900);

        assertThat(resumed.events).hasSize(61);
        assertThat(resumed.statuses()).doesNotContain("i");
        assertThat(gateway.stores).allMatch(store -> store.problems().isEmpty());
    }

    @Test
    void aSuddenCrowdPushesNoEarlierResultOffTheHeap() {
        SteppedGateway gateway = new SteppedGateway(
                Schedule.WALL,
                server -> new ResultSpace(
                        HEAP / 8, new ScratchFiles(folder.resolve("of" + server), _ -> {}), _ -> 1 << 30));
        gateway.add("a", 20, LongStream.of(0, 1, 2));
        gateway.begin(30);
        gateway.add("sparse", 20, new SplittableRandom(1).longs(3000, 10, Long.MAX_VALUE));
        gateway.run(START + 1, START + 5);

        Client resumed = gateway.feed("a", START - 29);
        gateway.pass(100);

        assertThat(resumed.events).hasSize(35);
        assertThat(resumed.statuses()).doesNotContain("i");
        assertThat(gateway.stores).allMatch(store -> store.problems().isEmpty());
    }

    @Test
    void filesStayWithinTheirShare() {
        ResultStore store = begin(
                        new ResultSpace(HEAP, new ScratchFiles(folder.resolve("results"), _ -> {}), _ -> HEAP))
                .stores
                .getFirst();
        assertThat(store.fileBytes()).isBetween(HEAP / 2, HEAP);
    }

    @ParameterizedTest
    @CsvSource({"0,8", "2,8", "0,1000", "2,1000"})
    void aServerThatIsShortOfRoomCostsNoResultWhenAnotherIsLost(int lost, int ticksShort) {
        AtomicLong room = new AtomicLong(HEAP);
        SteppedGateway gateway = new SteppedGateway(
                Schedule.WALL, server -> new ResultSpace(HEAP, this::copyOf, _ -> server == 1 ? room.get() : 1 << 30));
        gateway.add("sparse", 20, new SplittableRandom(1).longs(1500, 10, Long.MAX_VALUE));
        gateway.begin(1);
        for (int tick = 1; tick <= 50; tick++) {
            room.set(tick > ticksShort ? 1 << 30 : HEAP);
            gateway.run(START + tick, START + tick);
        }
        assertThat(gateway.stores.get(1).problems()).hasSize(ticksShort > 50 ? 1 : 0);
        gateway.pass(1000);
        gateway.restart(0, lost);
        Client resumed = gateway.feed("sparse", START);
        gateway.pass(500);
        assertThat(resumed.events).hasSize(51);
        assertThat(resumed.statuses()).doesNotContain("i");
    }

    @Test
    void aServerWhoseDiskHangsIsNotTrustedWithCopiesThoughItsHeapHasRoom() {
        SteppedGateway gateway = begin(new ResultSpace(8 * HEAP, this::copyOf, _ -> 1 << 30));
        gateway.fileDelayMillis = 10_000;
        gateway.run(START + 1, START + 3);
        assertThat(gateway.stores).allMatch(store -> store.problems().isEmpty());

        gateway.run(START + 4, START + 8);
        assertThat(gateway.stores).noneMatch(store -> store.problems().isEmpty());

        gateway.fileDelayMillis = 0;
        gateway.run(START + 9, START + 13);
        assertThat(gateway.stores).allMatch(store -> store.problems().isEmpty());
    }

    @Test
    void aServerThatHasRoomAgainKeepsCopiesAgain() {
        AtomicLong room = new AtomicLong(0);
        SteppedGateway gateway = begin(new ResultSpace(HEAP, this::copyOf, _ -> room.get()));
        assertThat(gateway.stores).noneMatch(store -> store.problems().isEmpty());
        room.set(1 << 30);
        gateway.run(START + 1, START + 70);
        assertThat(gateway.stores).allMatch(store -> store.problems().isEmpty() && store.fileBytes() > 10 * HEAP);
    }

    private static void addNothing(ResultStore store, long tick) {
        store.add(new RegionView(tick, 0, SteppedGateway.MAP), List.of(), false, true);
    }

    private Scratch.Copy copyOf(byte[] bytes) {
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
                if (damaged) {
                    throw new Scratch.DamagedException("a hole");
                }
                heap.read(from, into, at, length);
            }

            @Override
            public void release() {
                copies.decrementAndGet();
            }
        };
    }

    @Test
    void aDamagedFileIsNeverTakenForAnAbsentRider() {
        SteppedGateway gateway = begin(new ResultSpace(HEAP, this::copyOf, _ -> 1 << 30));
        damaged = true;
        Client client = gateway.single(gateway.queries.getFirst().id(), START - 20);
        gateway.pass(50);
        assertThat(client.statuses()).hasSize(21).matches("i+l*e");
    }

    @Test
    void roomInAFileIsNotGivenBackBeforeAReadOfItHasEnded() {
        SteppedGateway gateway = begin(new ResultSpace(HEAP, this::copyOf, _ -> 1 << 30));
        gateway.pass(31_000);
        gateway.fileDelayMillis = 100;
        Client client = gateway.single(0, START - 20);
        gateway.pass(10);
        gateway.stores.forEach(store -> addNothing(store, START + 1000));
        gateway.pass(80);
        assertThat(copies).hasPositiveValue();
        gateway.pass(100);
        assertThat(copies).hasValue(0);
        assertThat(client.statuses()).isEqualTo("l".repeat(21) + "i");
    }

    @Test
    void aDiskThatTakesNothingCostsNoMoreHeap() {
        SteppedGateway gateway = begin(new ResultSpace(HEAP, Scratch.NONE, _ -> 1 << 30));
        assertThat(gateway.stores.getFirst().heapBytes()).isBetween(HEAP / 2, HEAP);
    }
}
