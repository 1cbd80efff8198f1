package io.tailwatch.paths;

import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A region's side of the handoff: it asks every shard for the difference between what the region holds and what it
 * wants, and loads the replies. Asking changes nothing, so a request may be repeated, sent to another replica or
 * abandoned. Requests may be made from any threads, but not while a reply is being applied.
 */
public final class PathRoster {
    private final Window window;
    private final int server;
    private final long readerId;
    private final ShardRoster[] shards;

    /** The last request that was loaded. */
    private @Nullable PathRequest answered;

    private long migrated;

    /** The reader id tells apart one server's rosters. It only guides the shards' caches. */
    public PathRoster(Window window, int shards, int server, long readerId) {
        this.window = window;
        this.server = server;
        this.readerId = readerId;
        this.shards = new ShardRoster[shards];
        Arrays.setAll(this.shards, _ -> new ShardRoster(window.size()));
    }

    /** The request for a shard. The wanted tick is the held one or the next; any tick, for a new roster. */
    public byte[] request(int shard, RegionView want) {
        Objects.checkIndex(shard, shards.length);
        return asking(want).encode();
    }

    /** Whether shards may answer the request for this with drafts. */
    public boolean takesDraft(RegionView want) {
        return asking(want).takesDraft();
    }

    /**
     * Loads every shard's reply, by shard number, into the sink.
     *
     * @throws IllegalStateException if a reply is not for this request or does not fit what is held; then neither the
     *     roster nor the sink has changed
     */
    public void apply(RegionView want, byte[][] replies, PathSink sink, Workers workers) {
        PathRequest asked = asking(want);
        load(IntStream.range(0, shards.length).toArray(), asked, replies, sink, workers);
        answered = asked;
    }

    /** The shards that sent drafts. Nothing else can be loaded until those have been amended. */
    public int[] drafts() {
        return IntStream.range(0, shards.length)
                .filter(shard -> shards[shard].isDraft())
                .toArray();
    }

    /** The request for what a shard's draft lacks. */
    public byte[] amendmentRequest(int shard) {
        return Objects.requireNonNull(answered)
                .amending(shards[shard].positions())
                .encode();
    }

    /** Like {@link #apply}, for the replies to each of the {@link #drafts}, in that order. */
    public void amend(byte[][] replies, PathSink sink, Workers workers) {
        load(drafts(), Objects.requireNonNull(answered).amending(0), replies, sink, workers);
    }

    /** Whether any of the replies for {@link #amend} tells of a position that its draft lacked, in any share. */
    public boolean hasStragglers(byte[][] replies) {
        int[] drafts = drafts();
        return IntStream.range(0, drafts.length)
                .anyMatch(i -> PathReply.decode(replies[i]).positions() != shards[drafts[i]].positions());
    }

    /**
     * How many positions all shards had for the held tick. No shard's count exceeds its sealed one, so a roster with
     * the same sum as a sealed tick has the same count for every shard, and so holds that tick exactly.
     */
    public long positions() {
        return Arrays.stream(shards).mapToLong(ShardRoster::positions).sum();
    }

    private void load(int[] from, PathRequest asked, byte[][] replies, PathSink sink, Workers workers) {
        if (replies.length != from.length) {
            throw new IllegalArgumentException(replies.length + " replies for " + from.length + " shards");
        }
        boolean steps = asked.advances() && asked.drafted() == PathRequest.NO_DRAFT;
        PathReply[] decoded = new PathReply[from.length];
        boolean[] fits = new boolean[from.length];
        workers.run(from.length, i -> {
            PathReply reply = PathReply.decode(replies[i]);
            decoded[i] = reply;
            fits[i] = reply.tick() == asked.want().tick()
                    && reply.epoch() == asked.want().epoch()
                    && reply.mapNumber() == asked.mapNumber()
                    && (asked.takesDraft() || !reply.draft())
                    && shards[from[i]].fits(reply, steps);
        });
        for (int i = 0; i < from.length; i++) {
            if (!fits[i]) {
                throw misfit(from[i], decoded[i], asked);
            }
        }
        for (int i = 0; i < from.length; i++) {
            shards[from[i]].removeDepartures(decoded[i], sink);
            migrated += decoded[i].migrated();
        }
        workers.run(from.length, i -> shards[from[i]].load(decoded[i], sink));
    }

    /** The paths so far that came from another region in mid-trip. The first load counts none. */
    public long migrated() {
        return migrated;
    }

    public int pathCount() {
        return Arrays.stream(shards).mapToInt(ShardRoster::count).sum();
    }

    private PathRequest asking(RegionView want) {
        if (Arrays.stream(shards).anyMatch(ShardRoster::isDraft)) {
            throw new IllegalStateException("a draft must be amended before " + want + " is loaded");
        }
        Share held = answered == null ? null : answered.want();
        PathRequest request = new PathRequest(
                readerId, server, want.map().number(), held, Share.of(want, server), PathRequest.NO_DRAFT);
        request.check(window);
        return request;
    }

    private IllegalStateException misfit(int shard, PathReply reply, PathRequest asked) {
        return new IllegalStateException("shard " + shard + " sent " + reply.count() + " paths for tick " + reply.tick()
                + ", epoch " + reply.epoch() + ", map " + reply.mapNumber() + ", which do not fit server " + server
                + "'s load of " + asked.want() + " under map " + asked.mapNumber() + " onto " + shards[shard].count()
                + " paths");
    }
}
