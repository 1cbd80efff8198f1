package io.tailwatch.region;

/** A rider's centre and its place on the curve, in the two newest epochs that were asked for: the present one and the next. */
final class RiderCentres {
    private static final long NONE = Long.MIN_VALUE;

    private long epoch = NONE;
    private long centre;
    private long key;
    private long otherEpoch = NONE;
    private long otherCentre;
    private long otherKey;

    boolean has(long wanted) {
        return epoch == wanted || otherEpoch == wanted;
    }

    /** In the place of the older epoch. */
    void put(long newEpoch, long newCentre, long newKey) {
        if (epoch > otherEpoch) {
            otherEpoch = epoch;
            otherCentre = centre;
            otherKey = key;
        }
        epoch = newEpoch;
        centre = newCentre;
        key = newKey;
    }

    void forget() {
        epoch = NONE;
        otherEpoch = NONE;
    }

    long centre(long wanted) {
        return isFirst(wanted) ? centre : otherCentre;
    }

    /** Reads from both of the cache lines that it may have. */
    long touch() {
        return epoch + otherKey;
    }

    long newestKey() {
        return key;
    }

    long key(long wanted) {
        return isFirst(wanted) ? key : otherKey;
    }

    private boolean isFirst(long wanted) {
        if (!has(wanted)) {
            throw new IllegalStateException("a rider has no centre for epoch " + wanted);
        }
        return epoch == wanted;
    }
}
