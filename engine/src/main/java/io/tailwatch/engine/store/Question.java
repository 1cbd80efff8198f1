package io.tailwatch.engine.store;

/** What a watch asks: the k best matches for a rider, leaving out some vehicles. */
public final class Question {
    /** Only a forecast changes it. */
    public int k;

    public final Rider rider;
    private final long[] leftOut;

    public Question(int k, Rider rider, long[] leftOut) {
        this.k = k;
        this.rider = rider;
        this.leftOut = leftOut;
    }

    public boolean leavesOut(long vehicle) {
        for (long other : leftOut) {
            if (other == vehicle) {
                return true;
            }
        }
        return false;
    }
}
