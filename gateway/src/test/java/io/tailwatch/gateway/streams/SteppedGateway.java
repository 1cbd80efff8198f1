package io.tailwatch.gateway.streams;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tailwatch.gateway.http.FakeCluster;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Status;
import io.tailwatch.model.wire.FeedCodec;
import io.tailwatch.model.wire.FeedPieces;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.paths.map.RegionView;
import io.tailwatch.region.results.ResultCollector;
import io.tailwatch.region.results.ResultSpace;
import io.tailwatch.region.results.ResultStore;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import io.tailwatch.testkit.SimulatedTime;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.Topic;
import io.vertx.core.Handler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Real streams, a real collector and the real stores of three regions, in simulated time. Query q is in region q mod 3. */
final class SteppedGateway {
    static final Schedule WALL = Schedule.WALL;
    static final int REGIONS = 3;
    static final int SHARDS = 4;
    static final RegionMap MAP = RegionMap.even(1, IntStream.range(0, REGIONS).toArray());

    /** It starts as this tick closes. */
    static final long START = 1000;

    final SimulatedTime time = new SimulatedTime(1, Instant.ofEpochMilli(WALL.closeMillis(START)));
    final List<Query> queries = new ArrayList<>();
    final List<ResultStore> stores = new ArrayList<>();
    final Set<Long> rewound = new TreeSet<>();

    /** Servers that answer nothing, and those of them that the failure detector has found. */
    final Set<Integer> silent = new HashSet<>();

    final Set<Integer> down = new HashSet<>();

    /** Servers that have missed a few beats. */
    final Set<Integer> quiet = new HashSet<>();

    /** Servers that are running, but that have not been heard from since a start. */
    final Set<Integer> unmet = new HashSet<>();

    /** By shard, how long its names take, in milliseconds. */
    final Map<Integer, Long> nameDelays = new HashMap<>();

    final Set<Integer> absentShards = new HashSet<>();
    List<List<Integer>> teams = List.of(List.of(0, 1, 2));

    boolean mayBeAhead;
    long renewedAt;
    int nameQuestions;

    /** The most names that have been asked for and not yet answered. */
    int mostNamesAwaited;

    private int namesAwaited;
    private final long heapBytes;

    final FakeCluster cluster;
    final Streams streams;
    int requests;
    long requestBytes;
    long copyBytes;

    private final Map<Integer, Object> runs = new HashMap<>();
    private final IntFunction<ResultSpace> spaces;
    private final Loop network = time.newLoop("network");

    /** Stands for a slow disk. */
    long fileDelayMillis;

    /** How much longer than the simulation's the monotonic clock has run, as after a pause. */
    long pausedNanos;

    /** What passes between any two readings of that clock, as on busy cores. */
    long coreWaitNanos;

    long cpuNanos;
    long published = -1;
    long replyMillis = 1;

    /** How long a copy is on its way, and then its acknowledgement. */
    long copyMillis;

    /** Servers to which a copy takes 100 ms longer. */
    final Set<Integer> slow = new HashSet<>();

    final Platform platform = (Platform) Proxy.newProxyInstance(
            Platform.class.getClassLoader(), new Class<?>[] {Platform.class}, (_, method, arguments) -> {
                Object real = method.invoke(time, arguments);
                if (real instanceof Loop loop && arguments[0].equals("result-files")) {
                    return delayed(loop);
                }
                return switch (method.getName()) {
                    case "nanos" -> {
                        pausedNanos += coreWaitNanos;
                        yield (Long) real + pausedNanos;
                    }
                    case "threadCpuNanos" -> cpuNanos;
                    case "heapBytes" -> heapBytes();
                    default -> real;
                };
            });
    private final Map<List<Object>, Peers.Handler> handlers = new HashMap<>();

    SteppedGateway(ResultSpace space) {
        this(WALL, space);
    }

    SteppedGateway(Schedule schedule, ResultSpace space) {
        this(schedule, _ -> space);
    }

    SteppedGateway(Schedule schedule, IntFunction<ResultSpace> spaces) {
        this(schedule, spaces, 4L << 30);
    }

    SteppedGateway(Schedule schedule, IntFunction<ResultSpace> spaces, long heapBytes) {
        this.heapBytes = heapBytes;
        this.spaces = spaces;
        cluster =
                new FakeCluster(
                        schedule,
                        IntStream.range(0, REGIONS)
                                .mapToObj(id -> new Member(id, "a", 1, 2))
                                .toArray(Member[]::new)) {
                    @Override
                    public long nowMillis() {
                        return time.wall().millis();
                    }

                    @Override
                    public CompletableFuture<HeldNames> names(int shard, long tick, long[] vehicles) {
                        nameQuestions++;
                        namesAwaited += vehicles.length;
                        mostNamesAwaited = Math.max(mostNamesAwaited, namesAwaited);
                        var reply = new CompletableFuture<HeldNames>();
                        long delay = nameDelays.getOrDefault(shard, 1L);
                        network.after(
                                Duration.ofMillis(delay),
                                () -> reply.complete(
                                        super.names(shard, tick, vehicles).join()));
                        var _ = reply.whenComplete((_, _) -> namesAwaited -= vehicles.length);
                        return reply;
                    }

                    @Override
                    public boolean mayBeAhead() {
                        return mayBeAhead;
                    }

                    @Override
                    public boolean isAbsent(int shard, long tick) {
                        return absentShards.contains(shard);
                    }

                    @Override
                    public long generationStart(int shard, long tick) {
                        return tick >= renewedAt ? renewedAt : 0;
                    }

                    @Override
                    public boolean isUp(int server) {
                        return verdict(server) == Verdict.UP;
                    }

                    @Override
                    public boolean isQuiet(int server) {
                        return quiet.contains(server) || !isUp(server);
                    }

                    @Override
                    public Verdict verdict(int server) {
                        return down.contains(server)
                                ? Verdict.LOST
                                : unmet.contains(server) ? Verdict.SUSPECTED : Verdict.UP;
                    }
                };
        Peers gateway = peers(0);
        for (int region = 0; region < REGIONS; region++) {
            stores.add(newStore(region));
        }
        Loop loop = time.newLoop("streams");
        ResultCollector collector = new ResultCollector(
                loop, schedule, gateway, cluster, () -> published, rewound::add, _ -> teams, () -> 1);
        streams = new Streams(
                platform, loop, schedule, cluster, cluster.book, collector, cluster, SHARDS, new SimpleMeterRegistry());
        cluster.book.fix(START - 200);
    }

    private long heapBytes() {
        return heapBytes;
    }

    Liveness livenessOf(int server) {
        return (Liveness) Proxy.newProxyInstance(
                Liveness.class.getClassLoader(),
                new Class<?>[] {Liveness.class},
                (_, method, arguments) -> switch (method.getName()) {
                    case "announce" -> method.invoke(cluster, server + " " + arguments[0], arguments[1]);
                    case "announced" -> method.invoke(cluster, server, arguments[0] + " " + arguments[1]);
                    default -> method.invoke(cluster, arguments);
                });
    }

    private ResultStore newStore(int server) {
        return new ResultStore(platform, peers(server), livenessOf(server), spaces.apply(server));
    }

    private Loop delayed(Loop loop) {
        return (Loop) Proxy.newProxyInstance(
                Loop.class.getClassLoader(),
                new Class<?>[] {Loop.class},
                (_, _, task) -> loop.after(Duration.ofMillis(fileDelayMillis), (Runnable) task[0]));
    }

    long now() {
        return cluster.nowMillis();
    }

    void add(String feed, int k, LongStream ids) {
        List<Query> added = ids.mapToObj(id -> new Query(id, id, k, feed, List.of(), Query.AT_ONCE, Query.FOREVER))
                .toList();
        cluster.book.addNow(added);
        queries.addAll(added);
    }

    /** Fills the regions with so many ticks up to the start. */
    void begin(int pastTicks) {
        cluster.book.fix(START + 1);
        for (long tick = START - pastTicks + 1; tick <= START; tick++) {
            publish(tick, 0, 1, 2);
            pass(0);
        }
    }

    void pass(long millis) {
        time.advance(Duration.ofMillis(millis));
    }

    /** Moves to just after the tick's close, where these regions finish it. */
    void tick(long tick, int... regions) {
        cluster.book.fix(tick + 1);
        pass(WALL.closeMillis(tick) + 20 - now());
        publish(tick, regions);
        pass(20);
    }

    void run(long from, long to) {
        LongStream.rangeClosed(from, to).forEach(tick -> tick(tick, 0, 1, 2));
    }

    void publish(long tick, int... regions) {
        for (int region : regions) {
            stores.get(region)
                    .add(
                            new RegionView(tick, 0, MAP),
                            results(region, tick),
                            true,
                            true,
                            !cluster.vehicleNames.isEmpty());
        }
    }

    List<Result> results(int region, long tick) {
        return queries.stream()
                .filter(query -> query.id() % REGIONS == region)
                .map(query -> cluster.answers.answer(query, tick))
                .toList();
    }

    /** The servers' processes end together, and start again with nothing after so long. */
    void restart(long millis, Integer... servers) {
        silent.addAll(List.of(servers));
        down.addAll(List.of(servers));
        pass(millis);
        for (int server : servers) {
            stores.set(server, newStore(server));
        }
        silent.clear();
        down.clear();
    }

    Client single(long id, long from) {
        return open(Subject.Single.of(cluster.book.find(id).orElseThrow()), from);
    }

    Client feed(String name, long from) {
        return open(new Subject.Feed(name), from);
    }

    /** Its events are counted and not read. */
    Client jsonFeed(String name, long from) {
        Client client = new Client();
        client.reads = false;
        client.handle = streams.open(
                        new SubscriptionRequest(
                                new Subject.Feed(name), Format.FEED_EVENTS, OptionalLong.of(from), 15_000),
                        client)
                .orElseThrow();
        return client;
    }

    Client feedInPieces(String name, long from) {
        return open(new Subject.Feed(name), Format.BINARY_IN_PIECES, from);
    }

    private Client open(Subject subject, long from) {
        return open(subject, Format.BINARY, from);
    }

    private Client open(Subject subject, Format format, long from) {
        Client client = new Client();
        client.pieces = format == Format.BINARY_IN_PIECES ? new FeedPieces() : null;
        client.handle = streams.open(
                        new SubscriptionRequest(subject, format, OptionalLong.of(from), 15_000, true), client)
                .orElseThrow();
        return client;
    }

    /** A subscriber. */
    final class Client implements Sink {
        final List<FeedEvent> events = new ArrayList<>();
        final List<Long> receivedMillis = new ArrayList<>();
        final List<Integer> frameBytes = new ArrayList<>();
        private @Nullable FeedPieces pieces;
        boolean reads = true;
        long delayMillis;

        /** If it is set, a large write goes as a socket's does, and takes so long up to its last slice. */
        long writeMillis;

        int writes;
        boolean ended;
        boolean aborted;
        private Streams.Handle handle = () -> {};

        void leave() {
            handle.left();
        }

        @Override
        public void write(Write write) {
            writes++;
            network.after(Duration.ofMillis(delayMillis), () -> {
                byte[] bytes = Objects.requireNonNull(write.begin());
                if (writeMillis > 0 && bytes.length > SLICE_BYTES) {
                    network.after(Duration.ofMillis(writeMillis), () -> {
                        write.progressed(Duration.ofMillis(writeMillis).toNanos());
                        takeLastSlice(bytes, write);
                    });
                } else {
                    take(ByteBuffer.wrap(bytes), write);
                }
            });
        }

        private void takeLastSlice(byte[] bytes, Write write) {
            long wait = write.millisUntilLastSlice();
            if (wait > 0) {
                network.after(Duration.ofMillis(wait), () -> takeLastSlice(bytes, write));
                return;
            }
            ByteBuffer last = write.lastSlice();
            if (last != null) {
                take(
                        ByteBuffer.allocate(bytes.length)
                                .put(bytes, 0, bytes.length - SLICE_BYTES)
                                .put(last)
                                .flip(),
                        write);
            }
        }

        private void take(ByteBuffer frames, Write write) {
            frames.order(ByteOrder.LITTLE_ENDIAN);
            while (reads && frames.hasRemaining()) {
                byte[] payload = new byte[frames.getInt()];
                frames.get(payload);
                frameBytes.add(payload.length);
                FeedEvent event = pieces == null ? FeedCodec.decode(payload) : pieces.take(payload);
                if (event != null) {
                    events.add(event);
                    receivedMillis.add(now());
                }
            }
            if (reads) {
                write.finished();
            }
        }

        @Override
        public void keepAlive(byte[] bytes) {}

        @Override
        public void end() {
            ended = true;
        }

        @Override
        public void abort() {
            aborted = true;
        }

        List<Long> ticks() {
            return events.stream().map(FeedEvent::tick).toList();
        }

        /** A letter for each result: exact, no path, late or incomplete. Events are set apart if they have several. */
        String statuses() {
            StringBuilder letters = new StringBuilder();
            for (FeedEvent event : events) {
                event.results().stream()
                        .map(Result::status)
                        .map(Status::label)
                        .forEach(label -> letters.append(label.charAt(0)));
                letters.append(event.results().size() > 1 ? " " : "");
            }
            return letters.toString().strip();
        }
    }

    private Peers peers(int self) {
        Object run = new Object();
        runs.put(self, run);
        return new Peers() {
            @Override
            public int self() {
                return self;
            }

            @Override
            public void serve(Topic topic, Handler handler) {
                handlers.put(List.of(self, topic), handler);
            }

            @Override
            public CompletableFuture<byte[]> call(int server, Topic topic, byte[] request, Duration timeout) {
                requests += topic == Topic.RESULTS ? 1 : 0;
                requestBytes += topic == Topic.RESULTS ? request.length : 0;
                boolean isCopy = topic == Topic.RESULT_COPY;
                copyBytes += isCopy ? request.length : 0;
                CompletableFuture<byte[]> reply = new CompletableFuture<>();
                BooleanSupplier connected = () ->
                        !silent.contains(server) && !silent.contains(self) && (!isCopy || run.equals(runs.get(self)));
                Consumer<byte[]> answer =
                        bytes -> network.after(Duration.ofMillis(isCopy ? copyMillis : replyMillis), () -> {
                            if (connected.getAsBoolean()) {
                                reply.complete(bytes);
                            }
                        });
                network.after(timeout, () -> reply.completeExceptionally(new TimeoutException()));
                network.after(Duration.ofMillis(isCopy ? copyMillis + (slow.contains(server) ? 100 : 0) : 0), () -> {
                    if (connected.getAsBoolean()) {
                        var _ = handlers.get(List.of(server, topic))
                                .handle(self, request)
                                .thenAccept(answer);
                    }
                });
                return reply;
            }
        };
    }
}
