package io.tailwatch.consensus.ratis;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The appends that are under way to a distant follower, oldest first. Each goes on from the one before, so that no entry waits a
 * round trip for its turn. Their replies count in that order, and none does after one that is no success. On the {@link Appender}'s thread.
 */
final class Pipeline {
    /**
     * @param end the index after its last entry
     * @param committed the leader's commit index that it carries
     */
    record Append(long from, long end, int bytes, long committed, CompletableFuture<byte[]> reply) {
        long toldCommitted() {
            return Math.min(committed, end - 1);
        }
    }

    private static final int MOST_APPENDS = 8;

    private final int mostBytes;
    private final Deque<Append> underWay = new ArrayDeque<>();
    private volatile @Nullable Append open;

    /** @param mostBytes no append follows so many, so a follower that catches up takes no more of the link than without this */
    Pipeline(int mostBytes) {
        this.mostBytes = mostBytes;
    }

    /** The newest append, if another may follow it now. For any thread. */
    @Nullable
    Append open() {
        return open;
    }

    void add(Append append) {
        underWay.add(append);
        review();
    }

    /** Takes the oldest as settled, and gives the next, if any. */
    @Nullable
    Append advance() {
        underWay.poll();
        review();
        return underWay.peek();
    }

    void abandon() {
        underWay.clear();
        review();
    }

    private void review() {
        boolean hasRoom = underWay.size() < MOST_APPENDS
                && underWay.stream().mapToInt(Append::bytes).sum() < mostBytes;
        open = hasRoom ? underWay.peekLast() : null;
    }
}
