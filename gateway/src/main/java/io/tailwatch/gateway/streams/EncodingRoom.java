package io.tailwatch.gateway.streams;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/**
 * The heap for events, from their packing until the network has taken them. Nothing is made before its bytes are granted.
 * Small claims have a part of their own, so that no rider waits for a large feed. Any thread may call. See journal/room-for-events.md.
 */
final class EncodingRoom {
    private static final int HEAP_DIVISOR = 6;

    /** Small claims may take this part besides. A claim that is over the bound by itself goes once others hold no more. */
    private static final int SPARE_DIVISOR = 4;

    private static final int SMALL_DIVISOR = 16;

    /** A large claim may wait for a slow reader. One that is this much smaller, and fits, need not. */
    private static final int PASSING_DIVISOR = 4;

    /** The largest event's claim is over twice the room. With what others may hold meanwhile, the heap must bear so many rooms. */
    private static final double MOST_ROOMS = 2.5;

    private record Claim(long bytes, Consumer<Grant> start) {}

    /** For one thread at a time. */
    final class Grant {
        private long bytes;

        /** False if there is no room just now. It never waits, since two that did could wait for each other. */
        boolean growTo(long wanted) {
            return wanted <= bytes || resize(this, wanted);
        }

        void release() {
            count(bytes, -1);
            bytes = 0;
        }
    }

    private final long mostBytes;
    private final Deque<Claim> smallClaims = new ArrayDeque<>();
    private final Deque<Claim> largeClaims = new ArrayDeque<>();
    private long taken;
    private long takenBySmall;

    EncodingRoom(long heapBytes) {
        mostBytes = heapBytes / HEAP_DIVISOR;
    }

    long mostBytes() {
        return mostBytes;
    }

    long smallBytes() {
        return mostBytes / SMALL_DIVISOR;
    }

    Grant emptyGrant() {
        return new Grant();
    }

    /** A later {@link #review} runs {@code start}. A claim that has had a turn, and proved larger, goes first. */
    synchronized void await(long bytes, boolean hadTurn, Consumer<Grant> start) {
        Deque<Claim> claims = bytes <= smallBytes() ? smallClaims : largeClaims;
        if (hadTurn) {
            claims.addFirst(new Claim(bytes, start));
        } else {
            claims.addLast(new Claim(bytes, start));
        }
    }

    synchronized boolean isAwaited() {
        return !smallClaims.isEmpty() || !largeClaims.isEmpty();
    }

    /** Starts those that fit now. On the loop. */
    void review() {
        takeTurns().forEach(Runnable::run);
    }

    private synchronized List<Runnable> takeTurns() {
        List<Runnable> starts = new ArrayList<>(0);
        for (Deque<Claim> claims : List.of(smallClaims, largeClaims)) {
            long mostToPass = Long.MAX_VALUE;
            // No claim of its own size passes one that waits, or that might wait for ever.
            for (Iterator<Claim> each = claims.iterator(); each.hasNext(); ) {
                Claim claim = each.next();
                Grant grant = new Grant();
                if (claim.bytes > mostToPass) {
                    continue;
                }
                if (resize(grant, claim.bytes)) {
                    each.remove();
                    starts.add(() -> claim.start.accept(grant));
                } else if (claim.bytes <= smallBytes()) {
                    break;
                } else {
                    mostToPass = claim.bytes / PASSING_DIVISOR;
                }
            }
        }
        return starts;
    }

    /** Adds what an encoded event holds, or takes it away. */
    synchronized void count(long bytes, long sign) {
        taken += sign * bytes;
        takenBySmall += bytes <= smallBytes() ? sign * bytes : 0;
    }

    private synchronized boolean resize(Grant grant, long wanted) {
        count(grant.bytes, -1);
        long spare = mostBytes / SPARE_DIVISOR;
        boolean fits = taken + wanted <= mostBytes
                || (wanted <= smallBytes() ? takenBySmall + wanted : taken) <= spare
                || goesBesideItsLast(wanted);
        grant.bytes = fits ? wanted : grant.bytes;
        count(grant.bytes, 1);
        return fits;
    }

    /**
     * An unsent event holds two thirds of its claim. So if that is over half of the room, one slow reader would keep the feed's next
     * event from all the others.
     */
    private boolean goesBesideItsLast(long wanted) {
        return wanted > mostBytes / 2
                && taken <= wanted / 8 * 7
                && (double) (taken + wanted) <= MOST_ROOMS * (double) mostBytes;
    }
}
