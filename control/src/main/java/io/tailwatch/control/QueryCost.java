package io.tailwatch.control;

/** Bytes for each standing query, each match that one asks for, each trail query and each excluded id. */
public record QueryCost(long perQuery, long perK, long perTrail, long perExcluded) {
    public long of(QueryLoad load) {
        return load.standing() * perQuery
                + load.sumOfK() * perK
                + load.trails() * perTrail
                + load.excluded() * perExcluded;
    }
}
