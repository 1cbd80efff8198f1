package io.tailwatch.server.memory;

import io.tailwatch.control.QueryLimit;
import io.tailwatch.control.QueryLoad;
import io.tailwatch.engine.search.PredictingEngine;
import io.tailwatch.engine.trail.Trails;
import io.tailwatch.gateway.streams.Streams;
import io.tailwatch.log.VehicleRoom;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.region.QueryRoom;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;

/**
 * Divides the smallest server's heap between vehicles and queries. Each may take what the other leaves, but for a part
 * that is kept for it, so that a flood of one never shuts out the other. Any thread may read the limits.
 */
public final class MemoryAccount {
    private record Limits(
            long shardVehicles,
            long regionPaths,
            long mostRegionPaths,
            QueryRoom queryRoom,
            double roomShare,
            QueryLimit queries,
            long queryBytes,
            QueryLimit copiedQueries,
            Headroom headroom,
            boolean refusing) {}

    private static final String SUBJECT = "memory";

    /** The collector needs a quarter. */
    private static final double USABLE_SHARE = 0.75 - PredictingEngine.HEAP_SHARE;

    private static final double KEPT_FOR_QUERIES = 0.15;
    private static final double KEPT_FOR_VEHICLES = 0.3;

    /** A resharding goes on to its cut only while the load could grow by this part. After that it cannot give its room back. */
    private static final int GROWTH_DIVISOR = 3;

    /** Two clusters never measure quite the same load. */
    private static final double COPY_SLACK = 33.0 / 32;

    static final int USUAL_K = 10;

    /** A region takes its room some thousands of paths at a time, and a smaller heap would be all overhead. */
    private static final int LEAST_PATHS = 45_000;

    /** A refusal is a problem for so long, which is longer than the usual interval between scrapes. */
    private static final long REFUSAL_MILLIS = 20_000;

    private final Liveness liveness;
    private final ClusterConfig config;
    private final int edges;
    private final long heapBytes;
    private volatile Limits limits;

    /** The latest load, divided for so many replicas and those layouts' counts of shards. */
    private volatile BiFunction<Integer, List<Integer>, Limits> limitsWith;

    private volatile List<Integer> layouts;

    private volatile boolean refused;
    private long refusingUntilMillis;

    public MemoryAccount(Liveness liveness, ClusterConfig config, int edges, long heapBytes) {
        this.liveness = liveness;
        this.config = config;
        this.edges = edges;
        this.heapBytes = heapBytes;
        layouts = List.of(config.shards());
        limitsWith = (count, shards) -> divide(0, 0, 0, false, QueryLoad.NONE, Set.of(), count, shards);
        limits = limitsWith.apply(replicas(), layouts);
    }

    /** Refuses a heap in which a server could not even start. */
    public static void requireHeapFor(int window, long heapBytes) {
        long needed = (long) (LEAST_PATHS * (double) PredictingEngine.mostBytesPerPath(window) / USABLE_SHARE);
        if (heapBytes < needed) {
            throw new BadInputException(
                    "A window of %d ticks needs a heap of at least %d MB, and this one has %d: raise -Xmx in TAILWATCH_JAVA_OPTS, or choose a shorter --window"
                            .formatted(window, Math.ceilDiv(needed, 1 << 20), heapBytes >> 20));
        }
    }

    /**
     * Tells the other servers what this one holds, and divides the heap again. From one thread, a few times a second.
     *
     * @param fullestShard the most vehicles in a replica here, were it one of the founding shards
     * @param liveliestShard the most live ones
     * @param roomOfNames the most vehicles whose room a replica's names take
     * @param retiring servers whose heaps no longer count
     */
    public void update(
            long fullestShard, long liveliestShard, long roomOfNames, QueryLoad queries, Set<Integer> retiring) {
        if (refused) {
            refused = false;
            refusingUntilMillis = liveness.nowMillis() + REFUSAL_MILLIS;
        }
        boolean refusing = liveness.nowMillis() < refusingUntilMillis;
        liveness.gossip(
                SUBJECT,
                new ByteWriter(16)
                        .unsigned(heapBytes)
                        .unsigned(rounded(fullestShard))
                        .unsigned(rounded(liveliestShard))
                        .unsigned(refusing ? 1 : 0)
                        .unsigned(rounded(roomOfNames))
                        .toArray());
        limitsWith = (count, shards) ->
                divide(fullestShard, liveliestShard, roomOfNames, refusing, queries, retiring, count, shards);
        limits = limitsWith.apply(replicas(), layouts);
    }

    /** Takes the count of shards of each layout that is kept, for the next update. */
    public void holdLayouts(List<Integer> shards) {
        layouts = shards;
    }

    /** Whether the load could still grow well while the log was held in so many more shards as well. */
    public boolean hasRoomForLayout(int shards) {
        Limits then = limitsWith.apply(replicas(), List.of(layouts.getFirst(), shards));
        return then.headroom.roomForVehicles() > then.headroom.vehicles() / GROWTH_DIVISOR
                && then.queries.maxBytes() - then.queryBytes > then.queryBytes / GROWTH_DIVISOR;
    }

    private int replicas() {
        return liveness.memberList().shardReplicas(config);
    }

    /** Why the present load allows no change to so many. More of them take more heap, and plan for more lost servers. */
    public Optional<String> objectionToReplicas(int count) {
        Headroom then = limitsWith.apply(count, layouts).headroom();
        return count > replicas() && (then.roomForVehicles() == 0 || then.roomForQueries() == 0)
                ? Optional.of(
                        "with %d replicas the heaps would be full with the present %d vehicles and %d queries: add servers first"
                                .formatted(count, then.vehicles(), then.queries()))
                : Optional.empty();
    }

    /** From any thread. */
    public void refusedAVehicle() {
        // Writing it waits for every earlier write, and a flood has millions.
        if (!refused) {
            refused = true;
        }
    }

    /** Up, to seven bits, so that a steady fleet makes no news. */
    private static long rounded(long count) {
        long step = Math.max(1, Long.highestOneBit(count) >> 6);
        return Math.ceilDiv(count, step) * step;
    }

    private Limits divide(
            long ownFullestShard,
            long ownLiveliestShard,
            long ownRoomOfNames,
            boolean refusingHere,
            QueryLoad queries,
            Set<Integer> retiring,
            int replicas,
            List<Integer> shards) {
        long heap = heapBytes;
        long fullestShard = ownFullestShard;
        long liveliestShard = ownLiveliestShard;
        long roomOfNames = ownRoomOfNames;
        boolean refusing = refusingHere;
        List<Member> counted = new ArrayList<>();
        List<Member> members = liveness.members();
        for (Member member : members) {
            var said = liveness.announced(member.id(), SUBJECT).map(ByteReader::new);
            // A server that was added counts only once it has been heard from.
            if (!retiring.contains(member.id())
                    && (said.isPresent() || member.id() < config.members().size())) {
                counted.add(member);
            }
            if (said.isPresent()) {
                heap = Math.min(heap, said.get().unsigned());
                long theirs = said.get().unsigned();
                fullestShard = Math.max(fullestShard, liveness.isUp(member.id()) ? theirs : 0);
                long theirLive = said.get().unsigned();
                liveliestShard = Math.max(liveliestShard, liveness.isUp(member.id()) ? theirLive : 0);
                refusing |= said.get().unsigned() > 0 && liveness.isUp(member.id());
                roomOfNames = Math.max(
                        roomOfNames, liveness.isUp(member.id()) ? said.get().unsigned() : 0);
            }
        }
        Footprint footprint = Footprint.of(
                        counted.isEmpty() ? config.members().subList(0, 1) : counted,
                        config.withReplicas(replicas),
                        shards,
                        edges)
                .withEveryReplicaServing(liveness.hasDistantMembers());
        long allNameBytes = roomOfNames
                * config.shards()
                * footprint.bytesPerVehicle()
                * footprint.servers().size();
        double pool = Math.max(0, pool(heap, footprint) - (double) Streams.mostNameBytes(heap, allNameBytes));
        long vehicles = fullestShard * config.shards();
        long withNames = vehicles + roomOfNames * config.shards();
        // No region holds a vehicle that is no longer live. Any may return, so this counts only so many that they would
        // fit then.
        long departed = Math.clamp(
                vehicles - liveliestShard * config.shards(), 0, (long) (footprint.spareShare() * (double) vehicles));
        long unusedBytes = departed * footprint.regionBytesPerVehicle();
        double forQueries = pool
                - Math.max(KEPT_FOR_VEHICLES * pool, (double) (withNames * footprint.bytesPerVehicle() - unusedBytes));
        QueryLimit queryLimit = new QueryLimit(
                (long) Math.max(0, forQueries), footprint.queryCost(), QueryGrant.limitOfRider(footprint, heap));
        // The owner may have admitted its queries before their riders and names, which are then charged besides.
        long others = Math.max(0, withNames - queries.standing());
        double forCopies = COPY_SLACK
                * Math.min(
                        (1 - KEPT_FOR_VEHICLES) * pool(heap, footprint),
                        pool(heap, footprint) - (double) (others * footprint.bytesPerVehicle() - unusedBytes));
        double forVehicles = pool - Math.max(KEPT_FOR_QUERIES * pool, (double) queryLimit.bytesOf(queries));
        double withReserve = Math.min(
                fitting(
                        Math.max(0, forVehicles) + (double) unusedBytes,
                        footprint.bytesPerVehicle(),
                        footprint.outlineBytesPerVehicle(),
                        heap),
                (double) footprint.mostPathsInReplies() / footprint.regionShare());
        long vehicleLimit = (long) (withReserve / (1 + VehicleRoom.RESERVE)) / config.shards() * config.shards();
        long regionPaths = (long) (Math.max(0, withReserve - (double) departed) * footprint.regionShare());
        double leftHere = pool(heapBytes, footprint)
                - (double) Streams.mostNameBytes(heapBytes, allNameBytes)
                - (double) queryLimit.bytesOf(queries)
                - (double) (vehicles * footprint.logBytesPerVehicle())
                - (double) ((withNames - vehicles) * footprint.bytesPerVehicle());
        double spare = leftHere - (double) (vehicles * footprint.regionBytesPerVehicle() - unusedBytes);
        QueryGrant grant = QueryGrant.of(footprint, queries, spare, heapBytes);
        leftHere -= grant.beyondCharge();
        int pathBytes = PredictingEngine.mostBytesPerPath(config.window());
        // What was admitted under a larger heap comes out of the region's room.
        double excess = Math.max(0, (double) vehicles - withReserve) * (double) footprint.logBytesPerVehicle();
        long surePaths = Math.max(0, regionPaths - (long) (excess / pathBytes));
        return new Limits(
                vehicleLimit / config.shards(),
                regionPaths,
                Math.max(surePaths, Math.min(footprint.mostPathsInReplies(), (long)
                        fitting(leftHere, pathBytes, Trails.MOST_BYTES_PER_PATH, heapBytes))),
                grant.room(),
                footprint.shareThatFits(vehicles, queries, spare - pool(heapBytes, footprint) + pool(heap, footprint)),
                queryLimit,
                queryLimit.bytesOf(queries),
                new QueryLimit((long) Math.max(0, forCopies), footprint.queryCost(), null),
                new Headroom(
                        vehicles,
                        // For vehicles with names like those that it has.
                        (long) (Math.max(0, vehicleLimit - withNames) * ((vehicles + 1.0) / (withNames + 1.0))),
                        queries.standing(),
                        queryLimit.roomFor(USUAL_K, queries),
                        heap),
                refusing);
    }

    /** How many fit the room. Their outlines take from it only what the searches' share of the heap could not hold. */
    private static double fitting(double room, long bytes, long outlineBytes, long heap) {
        return Math.min(
                room / (double) bytes,
                (room + PredictingEngine.HEAP_SHARE * (double) heap) / (double) (bytes + outlineBytes));
    }

    /** A heap that is too small even for the buffers' bounds can still serve a small fleet, which never fills them. */
    private static double pool(long heap, Footprint footprint) {
        double usable = Math.max(USABLE_SHARE * (double) heap - (double) footprint.fixedBytes(), (double) heap / 4);
        return Math.max(0, usable - (double) footprint.emptyTicksBytes());
    }

    /** The vehicles that one of the founding shards may hold. */
    public long shardVehicles() {
        return limits.shardVehicles();
    }

    /** The paths that every region has room for, however much more is admitted. */
    public long regionPaths() {
        return limits.regionPaths();
    }

    /** The paths that this server's heap has room for, beside the log and the queries as they are now. Its region takes no more. */
    public long mostRegionPaths() {
        return limits.mostRegionPaths();
    }

    /** Of this server's region. */
    public QueryRoom queryRoom() {
        return limits.queryRoom();
    }

    /** The most of all paths and queries that the smallest server's region has room for now. It may be more than 1. */
    public double roomShare() {
        return limits.roomShare();
    }

    public QueryLimit queryLimit() {
        return limits.queries();
    }

    /** For the queries that another cluster has admitted. */
    public QueryLimit copiedQueryLimit() {
        return limits.copiedQueries();
    }

    /** The same on every server. A flood's ids hold their room for minutes after it, but the reserve then admits all who come. */
    public List<String> problems() {
        String remedy = layouts.size() > 1
                ? "a resharding holds the log twice for some minutes; wait, or add servers"
                : "add servers, or stop the source of new ids";
        return limits.refusing()
                ? List.of("memory is full, so new vehicles get in only slowly, and those refused cannot be matched: "
                        + remedy)
                : List.of();
    }

    public Headroom headroom() {
        return limits.headroom();
    }
}
