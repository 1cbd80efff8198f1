package io.tailwatch.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.engine.Engine;
import io.tailwatch.engine.Matches;
import io.tailwatch.engine.Watch;
import io.tailwatch.engine.forest.Forest;
import io.tailwatch.engine.prediction.Horizon;
import io.tailwatch.engine.prediction.Indexes;
import io.tailwatch.engine.prediction.Predictor;
import io.tailwatch.engine.store.Allowance;
import io.tailwatch.engine.store.MemoryBudget;
import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.Rider;
import io.tailwatch.engine.store.ScratchRoom;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.paths.VehiclePath;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.Workers;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every phone jumps in every tick, which is valid load, and the engine holds no more than admission has counted on. */
class JumpingFleetTest {
    private static final int FLEET = 40_000;
    private static final RoadIndex ROADS = RoadIndexes.build(CityGenerator.generate(6000, 9));

    @ParameterizedTest
    @ValueSource(ints = {12, 60, 130})
    void aPathTakesNoMoreThanItIsChargedFor(int window) throws IllegalAccessException {
        int more = 4 * PathStore.CHUNK_SLOTS;
        long growth = heapOf(window, PathStore.CHUNK_SLOTS + more, 1, 0) - heapOf(window, PathStore.CHUNK_SLOTS, 1, 0);
        assertThat(growth / more).isBetween(8L * window, (long) PredictingEngine.mostBytesPerPath(window));
    }

    /** The pivot clusters that it had, old and new, are still held when every path has a loose row too. */
    @Test
    void aFleetThatStartsToJumpTakesNoMoreThanItIsChargedFor() throws IllegalAccessException {
        int more = 2 * PathStore.CHUNK_SLOTS;
        long growth = heapOf(60, PathStore.CHUNK_SLOTS + more, 1, 0, 45) - heapOf(60, PathStore.CHUNK_SLOTS, 1, 0, 45);
        assertThat(growth / more).isBetween(8L * 60, (long) PredictingEngine.mostBytesPerPath(60));
    }

    @Test
    void ridersKeepNoMoreThanTheirShare() throws IllegalAccessException {
        long share = 1 << 19;
        long least = heapOf(30, 1000, 100, 0);
        assertThat(heapOf(30, 1000, 100, Long.MAX_VALUE) - least).isGreaterThan(3 * share);
        assertThat(heapOf(30, 1000, 100, share) - least).isBetween(share / 4, share);
    }

    /** Every rider has hundreds of neighbours that score nearly the same, and half of the watches are probes. */
    @Test
    void ridersInTrainsKeepNoMoreThanTheirShareAndAreExact() throws IllegalAccessException {
        long share = 1 << 18;
        List<List<Matches>> answers = new ArrayList<>();
        long least = heapOfTrains(0, answers);
        assertThat(heapOfTrains(Long.MAX_VALUE, answers) - least).isGreaterThan(8 * share);
        assertThat(heapOfTrains(share, answers) - least).isBetween(share / 4, share);
        assertThat(answers.get(0)).usingRecursiveComparison().isEqualTo(answers.get(1));
        assertThat(answers.get(2)).usingRecursiveComparison().isEqualTo(answers.get(1));
    }

    private static long heapOfTrains(long keptBytes, List<List<Matches>> answers) throws IllegalAccessException {
        TwoRegions regions = new TwoRegions(ROADS, 12, Predictor.FARTHEST_DM, keptBytes);
        Engine engine = regions.engine(0);
        List<Watch> watches = LongStream.range(0, 150)
                .mapToObj(rider -> engine.watch(10, new long[] {rider}))
                .toList();
        SplittableRandom random = new SplittableRandom(1);
        List<Matches> found = new ArrayList<>();
        for (int tick = 0; tick < 6; tick++) {
            PositionBatch.Builder batch = new PositionBatch.Builder(tick);
            for (int vehicle = 0; vehicle < 3600; vehicle++) {
                batch.add(vehicle, ROADS.graph().edgeId(vehicle % 3 * 1000), random.nextInt(3));
            }
            regions.advance(batch.build(), _ -> false);
            for (int rider = 0; rider < watches.size(); rider++) {
                int slot = engine.slotOf(rider);
                found.add(
                        rider % 2 == 0
                                ? watches.get(rider).search(slot, Watch.NO_LIMIT)
                                : watches.get(rider).search(engine.path(slot).points(), 1000));
            }
            engine.plan(Workers.INLINE, () -> false);
        }
        answers.add(found);
        // The watches and their engine, without the arrays that a thread works in.
        return arrayBytes(engine, false);
    }

    @Test
    void aFleetThatGathersOnOnePointIsNotListedForAWholeBatchOfRiders() throws IllegalAccessException {
        assertThat(scratchForEachPathOnOnePoint(1, Long.MAX_VALUE)).isLessThan(Predictor.MOST_TOGETHER * Long.BYTES);
    }

    @Test
    void sixteenThreadsTakeNoMoreForSuchAFleetThanItIsChargedFor() throws IllegalAccessException {
        assertThat(scratchForEachPathOnOnePoint(16, 1 << 21)).isLessThan(PredictingEngine.mostBytesPerPath(20));
    }

    /** A negative distance sends every rider to the forest. All score the same but for where they came from. */
    @ParameterizedTest
    @ValueSource(longs = {-1, Predictor.FARTHEST_DM})
    void aLongSearchStopsWhenToldAndTheNextIsExact(long farthestDm) {
        Engine engine = new PredictingEngine(ROADS, new Window(20), farthestDm, Long.MAX_VALUE);
        Watch steady = engine.watch(10, new long[] {0});
        AtomicInteger brokenOff = new AtomicInteger();
        gatherOnOnePoint(engine, 2 * FLEET, () -> {
            Watch stopped = engine.watch(10, new long[] {0, Long.MAX_VALUE});
            brokenOff.addAndGet(stopped.searchUnless(() -> true, 0, Watch.NO_LIMIT) == null ? 1 : 0);
            assertThat(stopped.search(0, Watch.NO_LIMIT))
                    .usingRecursiveComparison()
                    .isEqualTo(steady.search(0, Watch.NO_LIMIT));
            stopped.close();
        });
        assertThat(brokenOff).hasPositiveValue();
    }

    /** Each large search overdraws, while other threads hold or await the locks of the same riders. */
    @ParameterizedTest
    @ValueSource(longs = {-1, Predictor.FARTHEST_DM})
    @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void threadsThatShareRidersAndHaveNoRoomAllFinishAndAreExact(long farthestDm) {
        int vehicles = 5000;
        Engine roomy = new PredictingEngine(ROADS, new Window(20), farthestDm, Long.MAX_VALUE);
        List<Watch> alone = watchesOfFour(roomy);
        Queue<List<Matches>> answers = new ArrayDeque<>();
        gatherOnOnePoint(roomy, vehicles, () -> answers.add(searchAll(roomy, alone, false)));

        Engine cramped = new PredictingEngine(ROADS, new Window(20), farthestDm, 0);
        cramped.keepAtMost(1 << 20);
        List<List<Watch>> byThread =
                Stream.generate(() -> watchesOfFour(cramped)).limit(12).toList();
        try (ExecutorService threads = Executors.newFixedThreadPool(byThread.size())) {
            gatherOnOnePoint(cramped, vehicles, () -> {
                List<Matches> right = answers.remove();
                byThread.stream()
                        .map(own -> CompletableFuture.supplyAsync(() -> searchAll(cramped, own, true), threads))
                        .toList()
                        .forEach(found -> assertThat(found.join())
                                .usingRecursiveComparison()
                                .isEqualTo(right));
            });
        }
    }

    private static List<Watch> watchesOfFour(Engine engine) {
        return LongStream.range(0, 4)
                .mapToObj(rider -> engine.watch(10, new long[] {rider}))
                .toList();
    }

    private static List<Matches> searchAll(Engine engine, List<Watch> watches, boolean stopsFirst) {
        engine.expect(watches);
        return IntStream.range(0, watches.size())
                .mapToObj(rider -> Objects.requireNonNullElseGet(
                        watches.get(rider).searchUnless(() -> stopsFirst, rider, Watch.NO_LIMIT),
                        () -> watches.get(rider).search(rider, Watch.NO_LIMIT)))
                .toList();
    }

    /** The threads share out one batch of riders, and search side by side. */
    private static long scratchForEachPathOnOnePoint(int threadCount, long roomBytes) throws IllegalAccessException {
        Engine engine = new PredictingEngine(ROADS, new Window(20), Predictor.FARTHEST_DM, roomBytes);
        engine.keepAtMost(1 << 21);
        List<Watch> watches = LongStream.range(0, Predictor.MOST_TOGETHER)
                .mapToObj(rider -> engine.watch(10, new long[] {rider}))
                .toList();
        int each = watches.size() / threadCount;
        List<ExecutorService> threads = Stream.generate(Executors::newSingleThreadExecutor)
                .limit(threadCount)
                .toList();
        try {
            gatherOnOnePoint(
                    engine,
                    FLEET,
                    () -> IntStream.range(0, threadCount)
                            .mapToObj(i -> CompletableFuture.runAsync(
                                    () -> search(engine, watches, i * each, (i + 1) * each), threads.get(i)))
                            .toList()
                            .forEach(CompletableFuture::join));
            return (arrayBytes(engine, true) - arrayBytes(engine, false)) / FLEET;
        } finally {
            threads.forEach(ExecutorService::shutdown);
        }
    }

    private static void search(Engine engine, List<Watch> watches, int from, int to) {
        engine.expect(watches.subList(from, to));
        for (int rider = from; rider < to; rider++) {
            assertThat(watches.get(rider).search(rider, Watch.NO_LIMIT).size()).isEqualTo(10);
        }
    }

    /** Late in the window every path is a deferred candidate of every rider, and their tails still differ. */
    private static void gatherOnOnePoint(Engine engine, int vehicles, Runnable inEachTick) {
        int window = 20;
        int[] slots = IntStream.range(0, vehicles).toArray();
        int edges = ROADS.graph().edgeCount();
        long[] onePoint =
                LongStream.generate(() -> Point.of(0, 0)).limit(vehicles).toArray();
        for (int tick = 0; tick <= window; tick++) {
            engine.beginLoad(tick, Workers.INLINE);
            for (int slot = 0; tick == 0 && slot < vehicles; slot++) {
                long[] parked = new long[window];
                Arrays.fill(parked, Point.of(slot % edges, slot / edges));
                engine.add(new VehiclePath(slot, parked, 0));
            }
            engine.append(slots, onePoint, tick == 0 ? 0 : vehicles);
            engine.endLoad(Workers.INLINE);
            inEachTick.run();
            engine.plan(Workers.INLINE, () -> false);
        }
    }

    /** A region may close a watch whose id has gone to another query while a late probe still searches it. */
    @Test
    void aClosedWatchKeepsNothingThoughItIsSearchedAgain() {
        PathStore paths = new PathStore(12);
        Indexes indexes = new Indexes(ROADS, Horizon.of(12), paths, new MemoryBudget(0));
        SplittableRandom random = new SplittableRandom(1);
        paths.moveTo(0, Workers.INLINE);
        for (int vehicle = 0; vehicle < 100; vehicle++) {
            long[] points = random.ints(12, 0, 5000)
                    .mapToLong(edge -> Point.of(edge, 0))
                    .toArray();
            paths.add(new VehiclePath(vehicle, points, 0));
        }
        indexes.update(paths.endLoad(), Workers.INLINE);
        MemoryBudget budget = new MemoryBudget(1 << 24);
        Searcher search =
                new Searcher(paths, indexes, new Forest(ROADS, paths), new PlanBacklog(), -1, new ScratchRoom(0));
        Tracker tracker = new Tracker(paths, indexes, budget, 3, new long[] {0});
        tracker.watches = 1;
        long[] found = Objects.requireNonNull(
                        tracker.search(search, Allowance.NEVER_STOP, 0, Rider.NO_POINTS, 3, Watch.NO_LIMIT))
                .vehicles();
        assertThat(budget.used()).isPositive();

        tracker.watches = 0;
        tracker.closed(3);
        assertThat(budget.used()).isZero();
        assertThat(Objects.requireNonNull(
                                tracker.search(search, Allowance.NEVER_STOP, 0, Rider.NO_POINTS, 3, Watch.NO_LIMIT))
                        .vehicles())
                .isEqualTo(found);
        assertThat(budget.used()).isZero();
    }

    private static long heapOf(int window, int vehicles, int riders, long cursorBytes) throws IllegalAccessException {
        return heapOf(window, vehicles, riders, cursorBytes, 0);
    }

    /** All but the riders stand still in the first so many ticks. */
    private static long heapOf(int window, int vehicles, int riders, long cursorBytes, int calmTicks)
            throws IllegalAccessException {
        Engine engine = new PredictingEngine(ROADS, new Window(window), Predictor.FARTHEST_DM, cursorBytes);
        SplittableRandom random = new SplittableRandom(1);
        long[] masts = random.ints(4L * vehicles, 0, ROADS.graph().edgeCount())
                .mapToLong(edge -> Point.of(edge, 0))
                .toArray();
        int[] slots = IntStream.range(0, vehicles).toArray();
        List<Watch> watches = LongStream.range(0, riders)
                .mapToObj(rider -> engine.watch(10, new long[] {rider}))
                .toList();
        for (int tick = 0; tick <= calmTicks + window / 4; tick++) {
            int jumping = tick < calmTicks ? riders : vehicles;
            engine.beginLoad(tick, Workers.INLINE);
            for (int slot = 0; tick == 0 && slot < vehicles; slot++) {
                int first = 4 * slot;
                long[] points = random.ints(window, first, first + (slot < jumping ? 4 : 1))
                        .mapToLong(mast -> masts[mast])
                        .toArray();
                engine.add(new VehiclePath(slot, points, 0));
            }
            long[] points = Arrays.stream(slots)
                    .mapToLong(slot -> masts[4 * slot + random.nextInt(slot < jumping ? 4 : 1)])
                    .toArray();
            engine.append(slots, points, tick == 0 ? 0 : vehicles);
            engine.endLoad(Workers.INLINE);
            for (int rider = 0; rider < riders; rider++) {
                assertThat(watches.get(rider).search(rider, Watch.NO_LIMIT).size())
                        .isEqualTo(10);
            }
            engine.plan(Workers.INLINE, () -> false);
        }
        return arrayBytes(engine, true);
    }

    /** Nearly all of an engine's heap is arrays of numbers. */
    private static long arrayBytes(Engine engine, boolean withThreads) throws IllegalAccessException {
        Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        Queue<Object> queue = new ArrayDeque<>(List.of(engine));
        long bytes = 0;
        for (Object next = queue.poll(); next != null; next = queue.poll()) {
            switch (seen.add(next) ? next : "") {
                case Searcher _ when !withThreads -> {}
                case long[] array -> bytes += 8L * array.length;
                case int[] array -> bytes += 4L * array.length;
                case short[] array -> bytes += 2L * array.length;
                case char[] array -> bytes += 2L * array.length;
                case byte[] array -> bytes += array.length;
                case Object[] array ->
                    Arrays.stream(array).filter(Objects::nonNull).forEach(queue::add);
                case Collection<?> all when !isOpen(all.getClass()) -> queue.addAll(all);
                case Map<?, ?> all when !isOpen(all.getClass()) -> queue.addAll(all.values());
                default -> addFields(next, seen, queue);
            }
        }
        return bytes;
    }

    private static void addFields(Object object, Set<Object> seen, Queue<Object> queue) throws IllegalAccessException {
        for (Class<?> type = object.getClass(); isOpen(type); type = type.getSuperclass()) {
            for (Field field : type.getDeclaredFields()) {
                if (!Modifier.isStatic(field.getModifiers()) && !field.getType().isPrimitive()) {
                    field.setAccessible(true);
                    Object value = field.get(object);
                    if (value != null && !seen.contains(value)) {
                        queue.add(value);
                    }
                }
            }
        }
    }

    private static boolean isOpen(Class<?> type) {
        return type.getName().startsWith("io.tailwatch") || type.getName().startsWith("it.unimi");
    }
}
