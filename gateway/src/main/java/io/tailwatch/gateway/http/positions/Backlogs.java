package io.tailwatch.gateway.http.positions;

import io.tailwatch.gateway.http.request.Refusal;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Knows the senders whose positions are mostly for ticks that are not open. One may be replaying the past, or may have to get through a
 * backlog to reach the present, so no rate is safe to hold it to. It is answered with the time that the cores have left, a little at
 * once. Not thread-safe. See journal/one-senders-flood.md.
 */
final class Backlogs {
    static final int MOST_BYTES_IN_FLIGHT = 1 << 20;

    static final class Backlog {
        private double bytes;
        private long atNanos;
        private long bytesInFlight;

        void answered(int bodyBytes) {
            bytesInFlight -= bodyBytes;
        }
    }

    /** The longest unheard first. */
    private final SequencedMap<Object, Backlog> bySender = new LinkedHashMap<>(16, 0.75f, true);

    /** Takes a body for such a tick, or refuses it. Gives null if it is to be answered like any other. */
    @Nullable
    Backlog admit(Object sender, int bytes, long nowNanos) {
        Backlog backlog = bySender.computeIfAbsent(sender, _ -> new Backlog());
        if (bySender.size() > Floods.MOST_SENDERS) {
            bySender.pollFirstEntry();
        }
        double owed = Floods.leftOf(backlog.bytes, nowNanos - backlog.atNanos) + bytes;
        backlog.bytes = Math.min(owed, 2.0 * Floods.MOST_DEBT_BYTES);
        backlog.atNanos = nowNanos;
        if (owed <= Floods.MOST_DEBT_BYTES) {
            return null;
        }
        if (backlog.bytesInFlight >= MOST_BYTES_IN_FLIGHT) {
            throw new Refusal(
                    429, "this sender has too many positions under way for ticks that are not open; send these again");
        }
        backlog.bytesInFlight += bytes;
        return backlog;
    }

    void pay(Object sender, double bytes) {
        Backlog backlog = bySender.get(sender);
        if (backlog != null) {
            backlog.bytes = Math.max(0, backlog.bytes - bytes);
        }
    }
}
