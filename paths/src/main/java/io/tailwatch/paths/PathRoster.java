package io.tailwatch.paths;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A region's side of the handoff: it asks every shard for the difference between what the region holds and what it
 * wants, and loads the replies. Asking changes nothing, so a request may be repeated, sent to another replica or
 * abandoned. Requests may be made from any threads, but not while a reply is being applied.
 */
public final class PathRoster {
    /** One load goes at most this many ticks on. Their points take as many bytes as whole windows of 60. */
    public static final int MOST_STEPS = 20;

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
    private final ShardRoster[] shards;

    /** The last request that was loaded. */
    private @Nullable PathRequest answered;

    private long migrated;

    public PathRoster(Window window, int shards, int server) {
        this.window = window;
        this.server = server;
        this.shards = new ShardRoster[shards];
        Arrays.setAll(this.shards, _ -> new ShardRoster(window.size()));
    }

    /** The request for a shard. The wanted tick is the held one or one {@link #MOST_STEPS} later at most; any tick, for a new roster. */
    public byte[] request(int shard, RegionView want) {
        Objects.checkIndex(shard, shards.length);
        return asking(want).encode();
    }

    /**
     * Loads every shard's reply, by shard number, into the sink.
     *
     * @throws MisfitException if a reply is not for this request or does not fit what is held; then neither the
     *     roster nor the sink has changed
     */
    public void apply(RegionView want, byte[][] replies, PathSink sink, TickLoader loader, Workers workers) {
        PathRequest asked = asking(want);
        if (replies.length != shards.length) {
            throw new IllegalArgumentException(replies.length + " replies for " + shards.length + " shards");
        }
        PathReply[] decoded = new PathReply[shards.length];
        boolean[] fits = new boolean[shards.length];
        workers.run(shards.length, shard -> {
            decoded[shard] = PathReply.decode(replies[shard]);
            fits[shard] = decoded[shard].isFor(asked) && shards[shard].fits(decoded[shard], asked.steps());
        });
        for (int shard = 0; shard < shards.length; shard++) {
            if (!fits[shard]) {
                throw misfit(shard, decoded[shard], asked);
            }
        }
        int loads = (int) Math.max(1, asked.steps());
        for (int load = 0; load < loads; load++) {
            int step = load;
            loader.load(
                    want.tick() - (loads - 1 - step), () -> change(decoded, step, step == loads - 1, sink, workers));
        }
        answered = asked;
    }

    /** The same for a sink that need not be told where one tick ends and the next begins. */
    public void apply(RegionView want, byte[][] replies, PathSink sink, Workers workers) {
        apply(want, replies, sink, (_, changes) -> changes.run(), workers);
    }

    /** Paths leave with the first step and arrive with the last, so no work is spent on them in between. */
    private void change(PathReply[] replies, int step, boolean last, PathSink sink, Workers workers) {
        for (int shard = 0; step == 0 && shard < shards.length; shard++) {
            shards[shard].removeDepartures(replies[shard], sink);
            migrated += replies[shard].migrated();
        }
        workers.run(shards.length, shard -> {
            if (step < replies[shard].steps().size()) {
                shards[shard].append(replies[shard].steps().get(step), sink);
            }
            if (last) {
                shards[shard].addArrivals(replies[shard], sink);
            }
        });
    }

    /** The paths so far that came from another region in mid-trip. The first load counts none. */
    public long migrated() {
        return migrated;
    }

    public int pathCount() {
        return Arrays.stream(shards).mapToInt(ShardRoster::count).sum();
    }

    private PathRequest asking(RegionView want) {
        Share held = answered == null ? null : answered.want();
        PathRequest request = new PathRequest(server, want.map().number(), held, Share.of(want, server));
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
