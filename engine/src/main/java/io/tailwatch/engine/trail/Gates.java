package io.tailwatch.engine.trail;

import io.tailwatch.roads.distance.JunctionRuler;
import java.util.Arrays;

/**
 * A rider's places in the last 2W ticks, by chain. The window's slot s is compared with places s to s + W. The <em>gates</em> are the
 * junctions at the ends of those chains. Any way from another chain comes through one, and then goes at least that gate's
 * <em>depth</em> in the slot: the least way along a chain from it to one of the slot's places. One thread at a time.
 */
final class Gates {
    /** The depth of a gate without places, and the greatest of any. It is over every limit, and several can be added. */
    static final int SHUT = 1 << 27;

    static final int NO_STAND = -1;

    /** Each place can have a chain and two gates of its own. */
    static final int BYTES_PER_PLACE = 3 * KeyNumbering.BYTES_PER_KEY + 64;

    private static final int NO_END = -1;

    private final JunctionRuler ruler;
    private final int window;
    private final KeyNumbering chains;
    private final KeyNumbering gates;
    private long[] places = {};

    // By stand, which is consecutive equal places: its way from its chain's first junction, the first and last slots
    // that are compared
    // with it, which may lie outside the window, and the stand before it on its chain.
    final int[] standWays;
    final int[] firstSlots;
    final int[] lastSlots;
    final int[] earlierStands;

    // By chain.
    private final int[] lengths;
    private final int[] latestStands;

    // A chain c has the ends 2c and 2c + 1. Each gate has a list of those that are at it.
    private final int[] endGates;
    private final int[] firstEnds;
    private final int[] nextEnds;

    /** By gate, the least way along a chain to any of the places that are followed. */
    private final int[] leastDepths;

    private int firstFollowed;

    private final int[] fromOlder;

    Gates(JunctionRuler ruler, int window) {
        this.ruler = ruler;
        this.window = window;
        int most = 2 * window;
        chains = new KeyNumbering(most);
        gates = new KeyNumbering(2 * most);
        standWays = new int[most];
        firstSlots = new int[most];
        lastSlots = new int[most];
        earlierStands = new int[most];
        lengths = new int[most];
        latestStands = new int[most];
        firstEnds = new int[2 * most];
        leastDepths = new int[2 * most];
        endGates = new int[2 * most];
        nextEnds = new int[2 * most];
        fromOlder = new int[window];
    }

    /** For that slot and later ones. The array must not change while it is in use. */
    void follow(long[] trail, int firstSlot) {
        places = trail;
        firstFollowed = firstSlot;
        chains.clear();
        gates.clear();
        long lastName = -1;
        int chain = 0;
        for (int u = firstSlot, stand = 0; u < trail.length; stand++) {
            long place = trail[u];
            long name = ruler.chainOf(place);
            if (name != lastName) {
                lastName = name;
                chain = enter(name, place);
            }
            standWays[stand] = ruler.toFirst(place);
            earlierStands[stand] = latestStands[chain];
            latestStands[chain] = stand;
            for (int end = 2 * chain; end < 2 * chain + 2; end++) {
                leastDepths[endGates[end]] = Math.min(leastDepths[endGates[end]], way(end, stand));
            }
            firstSlots[stand] = u - window;
            do {
                u++;
            } while (u < trail.length && trail[u] == place);
            lastSlots[stand] = u - 1;
        }
    }

    private int enter(long name, long place) {
        int known = chains.size();
        int chain = chains.numberOf(name);
        if (chain == known) {
            lengths[chain] = ruler.chainLength(place);
            latestStands[chain] = NO_STAND;
            join(2 * chain, JunctionRuler.firstOf(name));
            join(2 * chain + 1, JunctionRuler.lastOf(name));
        }
        return chain;
    }

    private void join(int end, int junction) {
        int known = gates.size();
        int gate = gates.numberOf(junction);
        nextEnds[end] = gate == known ? NO_END : firstEnds[gate];
        leastDepths[gate] = gate == known ? SHUT : leastDepths[gate];
        firstEnds[gate] = end;
        endGates[end] = gate;
    }

    int count() {
        return gates.size();
    }

    int junction(int gate) {
        return (int) gates.keyOf(gate);
    }

    int latestStandOn(long chainName) {
        int chain = chains.find(chainName);
        return chain == KeyNumbering.UNKNOWN ? NO_STAND : latestStands[chain];
    }

    private int way(int end, int stand) {
        return end % 2 == 0 ? standWays[stand] : lengths[end / 2] - standWays[stand];
    }

    /** Some place on one of the gate's chains. */
    long placeBy(int gate) {
        return places[lastSlots[latestStands[firstEnds[gate] / 2]]];
    }

    /** The way along that chain from the gate to {@link #placeBy}. */
    int wayToPlaceBy(int gate) {
        return way(firstEnds[gate], latestStands[firstEnds[gate] / 2]);
    }

    /** The least way from a point on the chain of that latest stand to one of the slot's places there; or {@link #SHUT}. */
    int along(int latestStand, int toFirst, int slot) {
        int least = SHUT;
        for (int stand = latestStand; stand != NO_STAND; stand = earlierStands[stand]) {
            // A stand that does not count makes one of the differences negative, and so gets the greatest int.
            int barred = ((slot - firstSlots[stand]) | (lastSlots[stand] - slot)) >> 31 >>> 1;
            least = Math.min(least, Math.abs(standWays[stand] - toFirst) | barred);
        }
        return least;
    }

    /**
     * Writes the gate's depths in so many slots. A stand counts for W + 1 slots or more, so either up to the last of these or from
     * the first, and two running minima cover all.
     */
    void depths(int gate, int firstSlot, int count, int[] out, int at) {
        // The newest slot is compared with all the places from its own on.
        if (firstFollowed == window - 1) {
            out[at] = leastDepths[gate];
            return;
        }
        Arrays.fill(out, at, at + count, SHUT);
        Arrays.fill(fromOlder, 0, count, SHUT);
        for (int end = firstEnds[gate]; end != NO_END; end = nextEnds[end]) {
            for (int stand = latestStands[end / 2]; stand != NO_STAND; stand = earlierStands[stand]) {
                int first = Math.max(0, firstSlots[stand] - firstSlot);
                int last = lastSlots[stand] - firstSlot;
                if (last >= count && first < count) {
                    out[at + first] = Math.min(out[at + first], way(end, stand));
                } else if (last >= 0 && last < count) {
                    fromOlder[last] = Math.min(fromOlder[last], way(end, stand));
                }
            }
        }
        for (int i = 0, least = SHUT; i < count; i++) {
            least = Math.min(least, out[at + i]);
            out[at + i] = least;
        }
        for (int i = count - 1, least = SHUT; i >= 0; i--) {
            least = Math.min(least, fromOlder[i]);
            out[at + i] = Math.min(least, out[at + i]);
        }
    }

    /** The ticks since the latest of the newest slot's places that is so far along a chain from the gate; over W if none is. */
    int lagAt(int gate, long wayDm) {
        int lag = Integer.MAX_VALUE;
        for (int end = firstEnds[gate]; end != NO_END; end = nextEnds[end]) {
            lag = Math.min(lag, lagAlong(latestStands[end / 2], end % 2 * lengths[end / 2], wayDm));
        }
        return lag;
    }

    /** The same for a point on the chain of that latest stand. */
    int lagAlong(int latestStand, int toFirst, long wayDm) {
        for (int stand = latestStand; stand != NO_STAND; stand = earlierStands[stand]) {
            if (Math.abs(standWays[stand] - toFirst) == wayDm) {
                return 2 * window - 1 - lastSlots[stand];
            }
        }
        return Integer.MAX_VALUE;
    }
}
