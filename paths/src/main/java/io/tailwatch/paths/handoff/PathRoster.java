package io.tailwatch.paths.handoff;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.Workers;
import io.tailwatch.paths.handoff.Share.Ranges;
import io.tailwatch.paths.map.RegionView;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A region's side of the handoff: it asks every shard for the difference between what the region holds and what it
 * wants, and loads the replies. Asking changes nothing, so a request may be repeated, sent to another replica or
 * abandoned. Requests may be made from any threads, but not while a reply is being applied.
 *
 * <p>It can also fetch the paths of a coming view between ticks, and holds those beside its own until that view's tick.
 * That only saves time: a load brings whatever has not been fetched.
 */
public final class PathRoster {
    /** One load goes at most this many ticks on. Their points take as many bytes as whole windows of 60. */
    public static final int MOST_STEPS = 20;

    /** Stands for a shard's reply in a load that goes without it. The shard must have been {@link #release released}. */
    public static final byte[] LEFT_OUT = {};

    /** A reply does not lead on from what is held. A shard that has lost part of its log sends such a one. */
    public static final class MisfitException extends RuntimeException {
        MisfitException(String message) {
            super(message);
        }
    }

    /** What keeps the paths, which takes them one tick at a time. */
    public interface TickLoader {
        /** Runs {@code changes}, which makes that tick's calls to the sink. */
        void load(long tick, Runnable changes);
    }

    private final Window window;
    private final int server;
    private ShardRoster[] shards;

    /** By shard. None for one that has not been loaded, or was left out of the last load. All are of one tick. */
    private @Nullable Share[] held;

    /** By shard, the tick of the view that it was last asked for ahead of time. */
    private long[] fetchedFor;

    private OptionalLong heldTick = OptionalLong.empty();
    private long migrated;
    private long positions = FeedEvent.UNCOUNTED;
    private boolean hasNames;
    private volatile int mostArrivals = Integer.MAX_VALUE;

    public PathRoster(Window window, int shards, int server) {
        this.window = window;
        this.server = server;
        this.shards = new ShardRoster[shards];
        Arrays.setAll(this.shards, _ -> new ShardRoster(window.size()));
        held = new Share[shards];
        fetchedFor = new long[shards];
    }

    /** How many paths surely fit in a reply of that size: each with its id, and its whole window or its steps. */
    public static long mostPathsIn(int replyBytes, int window) {
        return replyBytes / ((1L + Long.BYTES) * (Math.max(window, MOST_STEPS) + 2));
    }

    /** Later requests allow each shard to send so many paths. Replies whose {@link PathCount} is withheld cannot be applied. */
    public void allowEachShard(int arrivals) {
        mostArrivals = arrivals;
    }

    /** The request for a shard. The wanted tick is the held one or one {@link #MOST_STEPS} later at most; any tick, for a new roster. */
    public byte[] request(int shard, RegionView want) {
        return loading(shard, want).encode();
    }

    /** The request for every shard of the next {@link #reshard}. */
    public byte[] requestAfterResharding(RegionView want) {
        return (isUniform()
                        ? loading(0, want)
                        : checked(want, null, new Share(want.tick(), Ranges.of(want, server), null)))
                .encode();
    }

    /** Whether it holds the same share of every shard, and so of any other division of the vehicles. */
    public boolean isUniform() {
        Share first = held[0];
        return first != null
                && IntStream.range(0, held.length)
                        .allMatch(shard -> first.equals(held[shard])
                                && (first.coming() == null || fetchedFor[shard] == fetchedFor[0]));
    }

    /** Deals what it holds to so many new shards. It must be {@link #isUniform uniform}, or have released every shard. */
    public void reshard(int count, LongToIntFunction shardOf) {
        if (!isUniform() && Arrays.stream(held).anyMatch(Objects::nonNull)) {
            throw new IllegalStateException("the shares that are held differ");
        }
        Share share = held[0];
        long fetched = fetchedFor[0];
        shards = ShardRoster.deal(shards, count, shardOf);
        held = new Share[count];
        Arrays.fill(held, share);
        fetchedFor = new long[count];
        Arrays.fill(fetchedFor, fetched);
    }

    public int shardCount() {
        return shards.length;
    }

    /**
     * By shard, the requests for the paths of a later tick's view that are due to be fetched now. Shards take turns, and
     * each gives all of its paths at once, as reading a few costs it nearly as much. The last pause is left for warming queries.
     */
    public Map<Integer, byte[]> fetchRequests(RegionView coming) {
        int turns = Math.max(1, window.fetchTicks() - 1);
        Map<Integer, byte[]> requests = new TreeMap<>();
        for (int shard = 0; shard < shards.length; shard++) {
            Share share = held[shard];
            if (share != null
                    && share.tick() < coming.tick()
                    && share.tick() >= coming.tick() - window.fetchTicks() + shard % turns
                    && !hasFetched(shard, coming)) {
                requests.put(shard, fetching(shard, coming).encode());
            }
        }
        return requests;
    }

    /** Whether it holds every path that it would own now under that view. */
    public boolean hasFetched(RegionView coming) {
        for (int shard = 0; shard < shards.length; shard++) {
            if (!hasFetched(shard, coming)) {
                return false;
            }
        }
        return true;
    }

    private boolean hasFetched(int shard, RegionView coming) {
        Share share = held[shard];
        return share != null && share.all().contains(Ranges.of(coming, server));
    }

    /**
     * Loads every shard's reply, by shard number, into the sink.
     *
     * @throws MisfitException if a reply is not for this request or does not fit what is held; then neither the
     *     roster nor the sink has changed
     */
    public void apply(RegionView want, byte[][] replies, PathSink sink, TickLoader loader, Workers workers) {
        if (replies.length != shards.length) {
            throw new IllegalArgumentException(replies.length + " replies for " + shards.length + " shards");
        }
        int[] present = IntStream.range(0, shards.length)
                .filter(shard -> replies[shard].length > 0)
                .toArray();
        if (IntStream.range(0, shards.length).anyMatch(shard -> replies[shard].length == 0 && held[shard] != null)) {
            throw new IllegalStateException("a shard is left out, but still held");
        }
        PathReply[] loaded = apply(
                want.tick(), present, shard -> loading(shard, want), shard -> replies[shard], sink, loader, workers);
        positions = loaded.length < shards.length
                ? FeedEvent.UNCOUNTED
                : Arrays.stream(loaded).mapToLong(PathReply::positions).sum();
        hasNames = Arrays.stream(loaded).anyMatch(PathReply::hasNames);
    }

    /** Forgets a shard, whose next request starts from nothing. Its paths stay in these slots of the sink, for the caller to remove. */
    public int[] release(int shard) {
        held[shard] = null;
        return shards[shard].release();
    }

    /** Empty if it holds nothing of the shard, as it was left out or nothing has been loaded. */
    public OptionalLong heldTickOf(int shard) {
        return held[shard] == null ? OptionalLong.empty() : heldTick;
    }

    public boolean hasEveryShard() {
        return Arrays.stream(held).allMatch(Objects::nonNull);
    }

    /** The same for a sink that need not be told where one tick ends and the next begins. */
    public void apply(RegionView want, byte[][] replies, PathSink sink, Workers workers) {
        apply(want, replies, sink, (_, changes) -> changes.run(), workers);
    }

    /** The same for the replies to some {@link #fetchRequests}, by shard. */
    public void applyFetched(
            RegionView coming, Map<Integer, byte[]> replies, PathSink sink, TickLoader loader, Workers workers) {
        if (!replies.isEmpty()) {
            int[] asked = replies.keySet().stream()
                    .mapToInt(Integer::intValue)
                    .sorted()
                    .toArray();
            apply(
                    heldTick.orElseThrow(),
                    asked,
                    shard -> fetching(shard, coming),
                    shard -> Objects.requireNonNull(replies.get(shard)),
                    sink,
                    loader,
                    workers);
            Arrays.stream(asked).forEach(shard -> fetchedFor[shard] = coming.tick());
        }
    }

    private PathReply[] apply(
            long tick,
            int[] asked,
            IntFunction<PathRequest> requestOf,
            IntFunction<byte[]> replyOf,
            PathSink sink,
            TickLoader loader,
            Workers workers) {
        PathRequest[] requests = Arrays.stream(asked).mapToObj(requestOf).toArray(PathRequest[]::new);
        PathReply[] replies = new PathReply[asked.length];
        boolean[] fits = new boolean[asked.length];
        workers.run(asked.length, i -> {
            replies[i] = PathReply.decode(replyOf.apply(asked[i]));
            fits[i] = replies[i].isFor(requests[i]) && shards[asked[i]].fits(replies[i], requests[i].steps());
        });
        for (int i = 0; i < asked.length; i++) {
            if (!fits[i]) {
                throw misfit(asked[i], replies[i], requests[i]);
            }
        }
        int loads = (int) Math.max(1, tick - heldTick.orElse(tick));
        for (int load = 0; load < loads; load++) {
            int step = load;
            loader.load(
                    tick - (loads - 1 - step), () -> change(asked, replies, step, step == loads - 1, sink, workers));
        }
        for (int i = 0; i < asked.length; i++) {
            held[asked[i]] = requests[i].want();
        }
        heldTick = OptionalLong.of(tick);
        return replies;
    }

    /** Paths leave with the first step and arrive with the last, so no work is spent on them in between. */
    private void change(int[] asked, PathReply[] replies, int step, boolean last, PathSink sink, Workers workers) {
        for (int i = 0; step == 0 && i < asked.length; i++) {
            shards[asked[i]].removeDepartures(replies[i], sink);
            migrated += replies[i].migrated();
        }
        workers.run(asked.length, i -> {
            if (step < replies[i].steps().size()) {
                shards[asked[i]].append(replies[i].steps().get(step), sink, workers);
            }
            if (last) {
                shards[asked[i]].addArrivals(replies[i], sink);
            }
        });
    }

    /** The paths so far that came from another region in mid-trip. The first load counts none. */
    public long migrated() {
        return migrated;
    }

    /** How many the held tick has in all shards, whoever owns their paths. {@link FeedEvent#UNCOUNTED} if one was left out. */
    public long positions() {
        return positions;
    }

    /** False if no vehicle of any shard in the last load has a name. */
    public boolean hasNames() {
        return hasNames;
    }

    public int pathCount() {
        return Arrays.stream(shards).mapToInt(ShardRoster::count).sum();
    }

    private PathRequest loading(int shard, RegionView want) {
        Share share = held[shard];
        Ranges fetched = share != null && want.tick() < fetchedFor[shard] ? share.coming() : null;
        return checked(want, share, new Share(want.tick(), Ranges.of(want, server), fetched));
    }

    private PathRequest fetching(int shard, RegionView coming) {
        Share share = Objects.requireNonNull(held[shard]);
        return checked(coming, share, new Share(share.tick(), share.own(), Ranges.of(coming, server)));
    }

    private PathRequest checked(RegionView view, @Nullable Share share, Share want) {
        PathRequest request = new PathRequest(server, view.map().number(), share, want, mostArrivals);
        request.check(window);
        return request;
    }

    private MisfitException misfit(int shard, PathReply reply, PathRequest asked) {
        return new MisfitException("shard " + shard + " sent " + reply.count() + " paths for tick " + reply.tick()
                + ", epoch " + reply.epoch() + ", map " + reply.mapNumber() + ", which do not fit server " + server
                + "'s load of " + asked.want() + " under map " + asked.mapNumber() + " onto " + shards[shard].count()
                + " paths");
    }
}
