package io.tailwatch.log.assembly;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.Machine;
import io.tailwatch.log.Layout;
import io.tailwatch.log.VehicleRoom;
import io.tailwatch.log.batch.Entry;
import io.tailwatch.log.batch.SaveRequest;
import io.tailwatch.log.leader.DiskWatch;
import io.tailwatch.log.lease.Generations;
import io.tailwatch.log.lease.Lease;
import io.tailwatch.log.lease.ShardLine;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.log.lease.TickClock;
import io.tailwatch.log.replica.ShardMachine;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.paths.store.Scratch;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import io.tailwatch.runtime.TickTrace;
import io.tailwatch.testkit.SimulatedTime;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.Topic;
import io.vertx.core.Handler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The log's real write path on every server of a cluster, over a simulated network and consensus. */
public final class SimulatedLog {
    /** Where a test can plant an exception, or a reply that cannot be read. */
    enum Place {
        CALLING,
        READING_THE_REPLY,
        PROPOSING,
        READING_THE_VERDICTS
    }

    static final long FIRST_TICK = 1000;
    static final Lease ENDLESS = new Lease(Long.MAX_VALUE / 2, Generations.FIRST, Tenure.FOUNDER);
    static final Duration NOTICED_AFTER = Duration.ofMillis(350);
    private static final Duration ELECTED_AFTER = Duration.ofMillis(420);
    private static final byte[] GARBAGE = {-1};

    final SimulatedTime time;
    final Loop world;
    final TickTrace trace;
    public final SplittableRandom random;
    final ClusterConfig config;
    public final List<Server> servers = new ArrayList<>();
    final List<Place> planted = new ArrayList<>();
    Duration commitTime = Duration.ofMillis(5);
    final Set<Integer> withoutQuorum = new TreeSet<>();
    final Set<Integer> withoutLeader = new TreeSet<>();

    /** Whether each call to another server is copied by a detour, whose reply is the one that gets lost. */
    boolean detours;

    public final Set<Long> riders = new TreeSet<>();
    public long refusedVehicles;
    public long shardVehicles = Integer.MAX_VALUE;
    public int calls;
    public int entries;
    long entryBytes;

    /** By tick, the bytes of all entries up to its seal. */
    final Map<Long, Long> sealBytes = new TreeMap<>();

    private final Platform platform;
    private int[] leaders;
    private long index;

    /** Shard s has replicas on server s and the one after it. */
    public SimulatedLog(long seed, int serverCount, int shards, Schedule schedule) {
        this(seed, serverCount, shards, schedule, 4L << 30);
    }

    SimulatedLog(long seed, int serverCount, int shards, Schedule schedule, long heapBytes) {
        this(seed, serverCount, shards, schedule, heapBytes, 6);
    }

    SimulatedLog(long seed, int serverCount, int shards, Schedule schedule, long heapBytes, int window) {
        time = new SimulatedTime(seed, Instant.ofEpochMilli(FIRST_TICK * schedule.tickMillis()));
        platform = withHeap(time, heapBytes);
        world = time.newLoop("world");
        trace = new TickTrace(time::nanos);
        random = new SplittableRandom(seed);
        List<Member> members = IntStream.range(0, serverCount)
                .mapToObj(id -> new Member(id, "host", 0, 0))
                .toList();
        config = new ClusterConfig(ClusterConfig.FORMAT, "test", members, shards, window, schedule, "cost");
        leaders = IntStream.range(0, shards).map(shard -> shard % serverCount).toArray();
        members.forEach(member -> servers.add(new Server(member.id())));
        servers.forEach(server -> server.log.start());
    }

    private Platform withHeap(Platform platform, long heapBytes) {
        return (Platform) Proxy.newProxyInstance(
                Platform.class.getClassLoader(),
                new Class<?>[] {Platform.class},
                (_, method, arguments) -> switch (method.getName()) {
                    case "heapBytes" -> heapBytes;
                    case "trace" -> trace;
                    default -> method.invoke(platform, arguments);
                });
    }

    public long tick() {
        return config.schedule().tickAt(time.wall().millis());
    }

    public ShardedLog log(int server) {
        return servers.get(server).log;
    }

    public void advance(long millis) {
        time.advance(Duration.ofMillis(millis));
    }

    public <T> T await(CompletableFuture<T> future) {
        return time.await(future, Duration.ofSeconds(10));
    }

    /** Nothing reaches it or leaves it any more. The others notice, and elect new leaders, a while later. */
    void cutOff(int server) {
        servers.get(server).cut = true;
        world.after(NOTICED_AFTER, () -> servers.get(server).down = true);
        world.after(ELECTED_AFTER, () -> {
            for (int shard = 0; shard < leaders.length; shard++) {
                leaders[shard] = leaders[shard] == server ? (server + 1) % servers.size() : leaders[shard];
            }
        });
    }

    /** Starts the second generation of shard 0, which the line has, and tells every server. */
    void renew(ShardLine line) {
        int group = Groups.of(0, 1);
        List.of(0, 1).forEach(id -> servers.get(id).machines.put(group - 1, log(id).newMachine(group)));
        servers.forEach(server -> show(server.id, line));
    }

    /** Starts the groups of a layout that follows the founding one. */
    void found(Layout layout) {
        leaders = IntStream.range(0, layout.firstShard() + layout.count())
                .map(shard -> shard % servers.size())
                .toArray();
        layout.shards()
                .map(shard -> Groups.of(shard, 1))
                .forEach(group -> servers.getFirst()
                        .replicas(group)
                        .forEach(id -> servers.get(id).machines.put(group - 1, log(id).newMachine(group))));
    }

    ShardMachine replica(int server, int group) {
        return (ShardMachine)
                Objects.requireNonNull(servers.get(server).machines.get(group - 1));
    }

    /** Gives the server this view of shard 0. */
    void show(int server, ShardLine line) {
        servers.get(server)
                .clock
                .grant(new Lease(2 * FIRST_TICK, Generations.FIRST.changing(0, _ -> line), Tenure.FOUNDER));
    }

    void elect(int shard, int server) {
        leaders[shard] = server;
    }

    /** Its clock and its sockets stand still, as in a collector's pause. */
    void stall(int server, long millis) {
        Server stalled = servers.get(server);
        stalled.stalledFrom = time.wall().millis();
        stalled.stalledUntil = stalled.stalledFrom + millis;
    }

    private Duration hop() {
        return Duration.ofNanos(random.nextLong(500_000, 1_500_000));
    }

    private void pass(Place place) {
        if (planted.remove(place)) {
            throw new IllegalStateException("a planted failure");
        }
    }

    public final class Server implements Peers, Liveness, Groups {
        final ShardedLog log;
        public final TickClock clock;
        long freeBytes = LogCluster.DISK_BYTES;
        long scratchBytes;
        long scratchBytesACopy;

        /** Added each way to the calls that it makes. */
        long lagMillis;

        public long clockError;
        boolean clockHasLeapt;

        /** How much later its answers to reads leave, while all else is prompt. */
        long servingMillis;

        int readsServed;

        /** To that of shard 0, and from it. */
        long distanceToLeaderMillis;

        int ownCalls;
        int hurries;
        /** Unless it is -1, this server has not heard of the present leader. */
        int takesForLeader = -1;

        private final int id;
        private final Map<Topic, Handler> handlers = new EnumMap<>(Topic.class);
        final Map<Integer, Machine> machines = new TreeMap<>();
        private final Map<String, byte[]> said = new TreeMap<>();
        private long stalledFrom;
        private long stalledUntil;
        private boolean cut;
        private boolean down;

        private Server(int id) {
            this.id = id;
            int count = config.members().size();
            clock = new TickClock(config.schedule(), this);
            clock.grant(ENDLESS);
            log = new ShardedLog(
                    config,
                    Town.ROADS,
                    platform,
                    this,
                    this,
                    this,
                    clock,
                    new VehicleRoom(() -> shardVehicles, riders::contains, () -> refusedVehicles++),
                    new ShardedLog.Storage(
                            () -> new DiskWatch.Disk(freeBytes, LogCluster.DISK_BYTES), _ -> new Scratch() {
                                @Override
                                public @Nullable Copy copy(byte[] bytes) {
                                    scratchBytes += scratchBytesACopy;
                                    return null;
                                }

                                @Override
                                public long heldBytes() {
                                    return scratchBytes;
                                }
                            }));
            IntStream.range(0, config.shards())
                    .filter(shard -> shard % count == id || (shard + 1) % count == id)
                    .forEach(shard -> machines.put(shard, log.newMachine(Groups.of(shard, 0))));
        }

        @Override
        public CompletableFuture<byte[]> call(int to, Topic topic, byte[] request, Duration timeout) {
            pass(Place.CALLING);
            Server callee = servers.get(to);
            calls += to == id ? 0 : 1;
            ownCalls++;
            var reply = new CompletableFuture<byte[]>();
            world.after(timeout, () -> reply.completeExceptionally(new TimeoutException()));
            carry(callee, () -> {
                var _ = Objects.requireNonNull(callee.handlers.get(topic))
                        .handle(id, request)
                        .whenComplete((answer, failure) -> carry(callee, () -> {
                            if (failure == null) {
                                reply.complete(planted.remove(Place.READING_THE_REPLY) ? GARBAGE : answer);
                            } else {
                                reply.completeExceptionally(failure);
                            }
                        }));
            });
            return reply;
        }

        @Override
        public CompletableFuture<byte[]> callRepeatable(
                int to, Topic topic, byte[] request, Duration timeout, Runnable beforeCopy) {
            if (!detours || to == id) {
                return call(to, topic, request, timeout);
            }
            beforeCopy.run();
            return call(to, topic, request, timeout).thenCompose(_ -> {
                withoutLeader.add(SaveRequest.read(request).group() - 1);
                return call(to, topic, request, timeout);
            });
        }

        private void carry(Server other, Runnable arrival) {
            if (other == this) {
                arrival.run();
            } else if (!cut && !other.cut) {
                world.after(
                        hop().plusMillis(lagMillis
                                + Math.max(0, other.stalledUntil - time.wall().millis())),
                        arrival);
            }
        }

        @Override
        public CompletableFuture<byte[]> propose(int group, byte[] entry) {
            pass(Place.PROPOSING);
            if (entry.length > MAX_ENTRY_BYTES) {
                return CompletableFuture.failedFuture(new NotProposedException("the entry is too large"));
            }
            entries++;
            entryBytes += entry.length;
            sealBytes.putIfAbsent(Entry.read(new ByteReader(entry)).sealThrough(), entryBytes);
            var reply = new CompletableFuture<byte[]>();
            if (!cut && !withoutQuorum.contains(group - 1)) {
                world.after(commitTime, () -> {
                    byte[] verdicts = GARBAGE;
                    index++;
                    for (Server server : servers) {
                        Machine machine = server.machines.get(group - 1);
                        verdicts = machine == null ? verdicts : machine.apply(index, ByteBuffer.wrap(entry));
                    }
                    reply.complete(planted.remove(Place.READING_THE_VERDICTS) ? GARBAGE : verdicts);
                });
            }
            return reply;
        }

        @Override
        public OptionalInt leader(int group) {

            return withoutLeader.contains(group - 1)
                    ? OptionalInt.empty()
                    : OptionalInt.of(takesForLeader < 0 ? leaders[Groups.shardOf(group)] : takesForLeader);
        }

        @Override
        public void hurry(int group) {
            hurries++;
        }

        @Override
        public boolean leads(int group) {
            return leaders[Groups.shardOf(group)] == id && !withoutLeader.contains(group - 1);
        }

        @Override
        public boolean hasQuorum(int group) {
            return !withoutQuorum.contains(group - 1);
        }

        @Override
        public List<Integer> replicas(int group) {
            return List.of(Groups.shardOf(group) % servers.size(), (Groups.shardOf(group) + 1) % servers.size());
        }

        @Override
        public List<String> problems() {
            return List.of();
        }

        @Override
        public int self() {
            return id;
        }

        @Override
        public void serve(Topic topic, Handler handler) {
            handlers.put(topic, topic == Topic.READ_PATHS ? slowed(handler) : handler);
        }

        private Handler slowed(Handler reads) {
            return (caller, request) -> reads.handle(caller, request).thenCompose(answer -> {
                readsServed++;
                var sent = new CompletableFuture<byte[]>();
                if (servingMillis == 0) {
                    sent.complete(answer);
                } else {
                    world.after(Duration.ofMillis(servingMillis), () -> sent.complete(answer));
                }
                return sent;
            });
        }

        @Override
        public long distanceMillis(int server) {
            return server == leaders[0]
                    ? distanceToLeaderMillis
                    : id == leaders[0] ? servers.get(server).distanceToLeaderMillis : 0;
        }

        @Override
        public List<Member> members() {
            return config.members();
        }

        @Override
        public void setMembers(long version, List<Member> members) {}

        @Override
        public boolean hasMajority() {
            return !down;
        }

        @Override
        public boolean isUp(int server) {
            return !down && !servers.get(server).down;
        }

        @Override
        public boolean isQuiet(int server) {
            long now = time.wall().millis();
            Server other = servers.get(server);
            return !isUp(server) || (now < other.stalledUntil && now - other.stalledFrom > 150);
        }

        @Override
        public long nowMillis() {
            long now = time.wall().millis();
            return (now < stalledUntil ? stalledFrom : now) + clockError;
        }

        @Override
        public boolean mayBeAhead() {
            return clockHasLeapt && clockError > 0;
        }

        /** The check finds any error, and takes a round of heartbeats. */
        @Override
        public BooleanSupplier checkTime() {
            var checked = new AtomicBoolean();
            world.after(Duration.ofMillis(100), () -> {
                clockError = 0;
                checked.set(true);
            });
            return checked::get;
        }

        @Override
        public void announce(String subject, byte[] value) {
            said.put(subject, value);
        }

        @Override
        public Optional<byte[]> announced(int server, String subject) {
            return Optional.ofNullable(servers.get(server).said.get(subject));
        }
    }
}
