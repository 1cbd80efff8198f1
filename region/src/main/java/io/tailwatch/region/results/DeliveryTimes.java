package io.tailwatch.region.results;

import io.tailwatch.region.results.ResultRequest.Gateway;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/** What the way from this server's searches to the subscribers has lately needed. Used on the store's loop. Any thread may call what is public. */
public final class DeliveryTimes {
    private static final long TRUSTED_NANOS = Duration.ofSeconds(5).toNanos();

    private final LongSupplier nanos;

    /** Those that have asked for the newest tick, by id. */
    private final Map<Integer, Gateway> gateways = new HashMap<>();

    private long askedTick;
    private long askedNanos;
    private volatile long copyMillis;
    private volatile long gatewaysMillis;

    DeliveryTimes(LongSupplier nanos) {
        this.nanos = nanos;
    }

    /** Of the newest search: from the cutting of its last part until that had its copies. */
    public long copyMillis() {
        return copyMillis;
    }

    /** How long before the newest tick's deadline the median gateway stops waiting for results, or 0 if none has asked yet. */
    public long gatewaysMillis() {
        return gatewaysMillis;
    }

    /** The median gateway's {@link Gateway#sparePercent}. With no subscribers all of the time is spare. */
    long sparePercent() {
        return gateways.isEmpty() || nanos.getAsLong() - askedNanos > TRUSTED_NANOS
                ? Gateway.ALL_SPARE
                : median(Gateway::sparePercent);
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
            askedNanos = nanos.getAsLong();
            gateways.clear();
        }
        if (gateways.put(gateway.id(), gateway) == null) {
            gatewaysMillis = median(Gateway::needMillis);
        }
    }

    private long median(ToLongFunction<Gateway> figure) {
        return gateways.values().stream().mapToLong(figure).sorted().toArray()[gateways.size() / 2];
    }
}
