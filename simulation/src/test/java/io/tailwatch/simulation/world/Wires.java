package io.tailwatch.simulation.world;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What lies between the machines: delays, losses and cuts. No two messages keep their order. */
public final class Wires {
    /** Says which way packets do not pass. */
    public interface Cut {
        boolean blocks(int from, int to);
    }

    /** The longest pause between two of TCP's attempts in a short outage. */
    private static final double RETRANSMIT_MILLIS = 400;

    /** The share of messages that are held up, and the longest that one is. */
    public double delayedShare;

    public double longestDelayMillis;

    /** The share of messages that are lost, with their connection if they are calls. */
    public double lostShare;

    /** By server, how much longer all that it sends takes. */
    public final Map<Integer, Double> slowLinks = new TreeMap<>();

    /** Between the sites, if there are any. A server's site is its id mod 3. */
    public double siteRoundTripMillis;

    private final World world;
    private final double usualMillis;
    private final List<Cut> cuts = new ArrayList<>();
    private List<Runnable> stalled = new ArrayList<>();

    public Wires(World world) {
        this.world = world;
        usualMillis = world.spread(0.2, 3);
    }

    public void cut(Cut cut) {
        cuts.add(cut);
    }

    public void mend(Cut cut) {
        cuts.remove(cut);
        List<Runnable> again = stalled;
        stalled = new ArrayList<>();
        again.forEach(attempt -> world.after(world.between(0, RETRANSMIT_MILLIS), attempt));
    }

    public boolean passes(int from, int to) {
        for (Cut cut : cuts) {
            if (from != to && cut.blocks(from, to)) {
                return false;
            }
        }
        return true;
    }

    public boolean joins(int one, int other) {
        return passes(one, other) && passes(other, one);
    }

    public boolean loses() {
        return lostShare > 0 && world.chance(lostShare);
    }

    public double delayMillis() {
        boolean held = delayedShare > 0 && world.chance(delayedShare);
        return world.between(0.05, held ? longestDelayMillis : usualMillis);
    }

    public double slowLinkMillis(int from) {
        return slowLinks.getOrDefault(from, 0.0);
    }

    /** What meets a cut arrives once that is mended, however late. */
    public void carry(int from, int to, Runnable arrival) {
        if (passes(from, to)) {
            world.after(
                    delayMillis() + slowLinkMillis(from) + (from % 3 == to % 3 ? 0 : siteRoundTripMillis / 2), arrival);
        } else {
            stalled.add(() -> carry(from, to, arrival));
        }
    }
}
