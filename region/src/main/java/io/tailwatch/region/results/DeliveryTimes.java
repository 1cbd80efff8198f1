package io.tailwatch.region.results;

import java.util.HashMap;
import java.util.Map;

/** What the way from this server's searches to the subscribers has lately needed. Noted on the store's loop, and read on any thread. */
public final class DeliveryTimes {
    private long askedTick;

    /** By fetch, for that tick. A gateway mostly has one. */
    private final Map<Long, Long> needs = new HashMap<>();

    private volatile long copyMillis;
    private volatile long gatewaysMillis;

    /** Of the newest search: from the cutting of its last part until that had its copies. */
    public long copyMillis() {
        return copyMillis;
    }

    /** How long before the newest tick's deadline the median gateway stops waiting for results, or 0 if none has asked yet. */
    public long gatewaysMillis() {
        return gatewaysMillis;
    }

    void noteCopy(long millis) {
        copyMillis = millis;
    }

    void noteNeed(long fetch, long tick, long millis) {
        if (tick > askedTick) {
            askedTick = tick;
            needs.clear();
        }
        if (tick == askedTick && needs.put(fetch, millis) == null) {
            gatewaysMillis = needs.values().stream()
                    .sorted()
                    .skip(needs.size() / 2)
                    .findFirst()
                    .orElseThrow();
        }
    }
}
