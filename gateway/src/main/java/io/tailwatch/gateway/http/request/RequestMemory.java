package io.tailwatch.gateway.http.request;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * One budget for all that requests hold: bodies, pipelined requests and unread replies. What waits for its client keeps
 * its share only until a newer one needs the room, so a client that stalls needs no timeout and can keep nobody out.
 */
public final class RequestMemory {
    private final long maxBytes;

    // Guarded by this.
    private final SequencedSet<Share> awaitingClients = new LinkedHashSet<>();
    private long total;

    /** The part that waits for the server, which nothing can free sooner. */
    private long settled;

    public RequestMemory(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** A body takes about three times its size while it is parsed and saved. The least has room for the largest body. */
    public static RequestMemory ofThisProcess() {
        return new RequestMemory(Math.clamp(Runtime.getRuntime().maxMemory() / 16, 48 << 20, 128 << 20));
    }

    public static Refusal full() {
        return new Refusal(429, "this server is overloaded: too many request bytes are waiting");
    }

    /** An empty share that waits for its client. If it has to give way, it is released and told so, on any thread. */
    public synchronized Share open(Runnable onOusted) {
        Share share = new Share(onOusted);
        awaitingClients.add(share);
        return share;
    }

    public synchronized long bytes() {
        return total;
    }

    /** Returns the shares that have to go for these bytes, which may be this one. */
    private synchronized List<Share> charge(Share share, long bytes) {
        if (share.released) {
            return List.of();
        }
        boolean awaitsClient = awaitingClients.contains(share);
        share.bytes += bytes;
        total += bytes;
        settled += awaitsClient ? 0 : bytes;
        // The larger a share, the sooner it is refused, so a flood of large ones leaves room for the rest.
        long limit = maxBytes - Math.min(8 * share.bytes, maxBytes / 20);
        boolean canFit = settled + (awaitsClient ? share.bytes : 0) <= limit;
        List<Share> ousted = new ArrayList<>(0);
        while (total > limit && !share.released) {
            ousted.add(canFit ? awaitingClients.getFirst() : share);
            ousted.getLast().release();
        }
        return ousted;
    }

    public final class Share {
        private final Runnable onOusted;
        private long bytes;
        private volatile boolean released;

        private Share(Runnable onOusted) {
            this.onOusted = onOusted;
        }

        /** False if the share has been released, now or before. */
        public boolean add(long more) {
            charge(this, more).forEach(share -> share.onOusted.run());
            return !released;
        }

        /** From now on it waits for the server, and gives way to no other. False if it has been released. */
        boolean settle() {
            synchronized (RequestMemory.this) {
                settled += awaitingClients.remove(this) ? bytes : 0;
                return !released;
            }
        }

        public void release() {
            synchronized (RequestMemory.this) {
                settled -= awaitingClients.remove(this) ? 0 : bytes;
                total -= bytes;
                bytes = 0;
                released = true;
            }
        }
    }
}
