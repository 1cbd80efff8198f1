package io.tailwatch.control;

/**
 * What the queries amount to.
 *
 * @param held all that every server remembers, including those that have ended lately
 * @param standing those that have not ended, including those that start later
 * @param sumOfK over the standing ones
 */
public record QueryLoad(long held, long standing, long sumOfK) {
    public static final QueryLoad NONE = new QueryLoad(0, 0, 0);

    QueryLoad plus(long moreHeld, long moreStanding, long moreK) {
        return new QueryLoad(held + moreHeld, standing + moreStanding, sumOfK + moreK);
    }
}
