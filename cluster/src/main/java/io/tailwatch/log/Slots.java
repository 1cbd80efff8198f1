package io.tailwatch.log;

import io.tailwatch.net.Liveness;
import io.tailwatch.net.Member;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * When a loaded gateway sends to the leaders, and through whom.
 *
 * <p>All send at the same moments of the majority's time. A leader then has nearly all it will get within a few
 * milliseconds, so a position waits for company once and not at each hop.
 *
 * <p>Every batch has positions for every leader, so N gateways would send N² messages a slot. In a large cluster the
 * leaders are dealt into about √N / 2 hands instead. Each slot one server, in turn, is a hand's relay: gateways pass it
 * that share of their batches as they come, and it alone writes to those leaders. So a leader gets one message a slot,
 * and waits for no other. Servers need not agree on the relays; they only save messages.
 */
record Slots(Liveness liveness, boolean manual, int self) {
    /** With the leader's gathering, it must stay under the last call of {@link Closings}. */
    private static final long SLOT_MILLIS = 35;
    /** Relays make slots cheap, and their extra hop has to be won back. */
    static final long RELAYED_SLOT_MILLIS = 15;
    /** On the manual clock a client waits for its replies, so every wait slows it. */
    private static final long MANUAL_SLOT_MILLIS = 4;
    /** A batch that could miss the end of a slot on its way goes to the next slot's relay. */
    private static final long HOP_MILLIS = 3;

    private static final int MOST_SERVERS_WITHOUT_RELAYS = 7;

    /** How long a lot that starts here now waits for company. */
    long nanosLeft() {
        long now = liveness.nowMillis();
        long slot = manual ? MANUAL_SLOT_MILLIS : SLOT_MILLIS;
        return TimeUnit.MILLISECONDS.toNanos(
                hasRelays() ? millisLeft(upServers(), self, now) : slot - Math.floorMod(now, slot));
    }

    /** A relay sends as its own slot ends, even if a batch came before it began. Stragglers do not wait for a slot. */
    static long millisLeft(int[] servers, int self, long now) {
        long current = Math.floorDiv(now, RELAYED_SLOT_MILLIS);
        for (long slot = current; slot <= current + 1; slot++) {
            if (Arrays.stream(relays(servers, slot)).anyMatch(relay -> relay == self)) {
                return (slot + 1) * RELAYED_SLOT_MILLIS - now;
            }
        }
        return HOP_MILLIS;
    }

    /** The relay of each hand for a batch that is passed on now. None if this server is to write to the leaders. */
    int[] relays() {
        return hasRelays() && liveness.isUp(self)
                ? relays(upServers(), Math.floorDiv(liveness.nowMillis() + HOP_MILLIS, RELAYED_SLOT_MILLIS))
                : new int[0];
    }

    static int[] relays(int[] servers, long slot) {
        int[] relays = new int[(int) Math.round(Math.sqrt(servers.length) / 2)];
        // Every server takes every hand in turn, as the hands may differ in size.
        Arrays.setAll(
                relays, hand -> servers[Math.floorMod(slot + hand * servers.length / relays.length, servers.length)]);
        return relays;
    }

    private int[] upServers() {
        return liveness.members().stream()
                .mapToInt(Member::id)
                .filter(liveness::isUp)
                .toArray();
    }

    private boolean hasRelays() {
        return !manual && hasRelays(liveness);
    }

    static boolean hasRelays(Liveness liveness) {
        return liveness.members().size() > MOST_SERVERS_WITHOUT_RELAYS;
    }
}
