package io.tailwatch.region.results;

import io.tailwatch.region.results.ResultRequest.Gateway;
import java.util.HashMap;
import java.util.Map;

/** What the way from this server's searches to the subscribers has lately needed. Used on the store's loop. Any thread may call what is public. */
public final class DeliveryTimes {
    /** Those that have asked for the newest tick, by id. */
    private final Map<Integer, Gateway> gateways = new HashMap<>();

    private long askedTick;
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

    void noteRequest(long tick, Gateway gateway) {
        if (gateway.needMillis() == 0 || tick < askedTick) {
            return;
        }
        if (tick > askedTick) {
            askedTick = tick;
            gateways.clear();
        }
        if (gateways.put(gateway.id(), gateway) == null) {
            gatewaysMillis = gateways.values().stream()
                    .mapToLong(Gateway::needMillis)
                    .sorted()
                    .toArray()[gateways.size() / 2];
        }
    }
}
