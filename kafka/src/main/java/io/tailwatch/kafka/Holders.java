package io.tailwatch.kafka;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Which device has each hashed id. No task stores a second name for an id, unless it has not read the first yet. The lesser
 * fingerprint then wins, since compaction changes the names' order. Not thread-safe.
 */
final class Holders {
    private static final long DAY_BITS = 0xffff;

    /** A fingerprint, whose last bits are the day on which it was last noted. Whole names would take five times the memory. */
    private final Long2LongMap byId = new Long2LongOpenHashMap();

    private final long startNanos = System.nanoTime();
    private long today;

    /** Returns the id. */
    long note(String device) {
        forgetExpired();
        long id = Ids.of(device);
        if (Ids.isHashed(device)) {
            long fingerprint = fingerprintOf(device);
            if (fingerprint <= byId.getOrDefault(id, fingerprint)) {
                byId.put(id, fingerprint | today);
            }
        }
        return id;
    }

    /** Whether its id is another device's. */
    boolean excludes(String device, long id) {
        return Ids.isHashed(device) && byId.containsKey(id) && (byId.get(id) & ~DAY_BITS) != fingerprintOf(device);
    }

    private static long fingerprintOf(String device) {
        return Ids.fingerprint(device) & ~DAY_BITS;
    }

    private void forgetExpired() {
        long day = TimeUnit.NANOSECONDS.toDays(System.nanoTime() - startNanos);
        if (day > today) {
            today = day;
            byId.values().removeIf((long held) -> day - (held & DAY_BITS) > StateTopic.RETENTION.toDays());
        }
    }
}
