package io.tailwatch.region;

import java.util.Arrays;

/**
 * A trail query's rider's places in the last 2W ticks. The region's path has only the newer half, so the whole is read from the
 * shard once. A place never changes during a trip, so each later path of the same trip carries it on.
 */
final class RiderTrail {
    private static final long[] UNKNOWN = {};

    private long[] places = UNKNOWN;
    private long tick;

    /** For when the rider may be on another trip. */
    void forget() {
        places = UNKNOWN;
    }

    /** Takes the shard's trail. It says whether that ends in the region's path, as it must if both are from one generation. */
    boolean begin(long[] trail, long[] path, long now) {
        boolean fits = trail.length == 2 * path.length
                && Arrays.equals(trail, path.length, trail.length, path, 0, path.length);
        places = fits ? trail : UNKNOWN;
        tick = now;
        return fits;
    }

    /** Whether {@link #moveOn} can bring it to that tick. */
    boolean reaches(long now) {
        return places.length > 0 && now >= tick && now - tick <= places.length / 2;
    }

    void moveOn(long[] path, long now) {
        System.arraycopy(places, (int) (now - tick), places, 0, path.length);
        System.arraycopy(path, 0, places, path.length, path.length);
        tick = now;
    }

    long[] places() {
        return places;
    }
}
