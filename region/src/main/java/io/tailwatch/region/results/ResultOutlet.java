package io.tailwatch.region.results;

import io.tailwatch.model.Result;
import io.tailwatch.paths.map.RegionView;
import io.tailwatch.region.results.Part.Coverage;
import java.util.ArrayList;
import java.util.List;

/** Takes one search's results as they are found, and cuts them into parts for the store. Thread-safe. */
public final class ResultOutlet {
    /** What the store does with a part. It gets them in order. */
    interface Keeper {
        void keep(Part.Label label, List<ResultRun> runs);
    }

    /** A {@link ResultRun#weight} of about 300 kB. Each part costs a request and a reply for every gateway. */
    private static final int LEAST_WEIGHT = 20_000;

    static final int MOST_FULL_PARTS = 12;

    /** Results that are given up are left out if they are over this part of the search, and over so many. */
    private static final int LEFT_OUT_DIVISOR = 4;

    private static final int LEAST_LEFT_OUT = 256;

    private final RegionView searched;
    private final int origin;
    private final long search;
    private final int queries;
    private final boolean whole;
    private final long positions;
    private final boolean hasNames;
    private final Keeper keeper;
    private List<ResultRun> runs = new ArrayList<>();
    private int results;
    private long weight;
    private int parts;
    private int partsAtLastFlush;
    private boolean leavesOut;

    ResultOutlet(
            RegionView searched,
            int origin,
            long search,
            int queries,
            boolean whole,
            long positions,
            boolean hasNames,
            Keeper keeper) {
        this.searched = searched;
        this.origin = origin;
        this.search = search;
        this.queries = queries;
        this.whole = whole;
        this.positions = positions;
        this.hasNames = hasNames;
        this.keeper = keeper;
    }

    public synchronized void add(ResultRun run) {
        runs.add(run);
        results += run.size();
        weight += run.weight();
        if (weight >= LEAST_WEIGHT && results >= queries / MOST_FULL_PARTS) {
            cut(false, Coverage.NONE);
        }
    }

    /**
     * Adds the results that there was no time for. Many would hold up the last ones that were found, so they are left out, and gateways
     * make them up. No rider is then known to be absent in this tick, which is too dear for a few, or for what is other teams' share.
     */
    public synchronized void giveUp(List<Result> incomplete, boolean hasItsShare) {
        leavesOut = !hasItsShare && incomplete.size() > Math.max(LEAST_LEFT_OUT, queries / LEFT_OUT_DIVISOR);
        if (!leavesOut) {
            add(ResultRun.of(incomplete));
        }
    }

    /** Lets go of the results so far, however few, unless a part has left since the last call. */
    public synchronized void flushIfStill() {
        if (results > 0 && parts == partsAtLastFlush) {
            cut(false, Coverage.NONE);
        }
        partsAtLastFlush = parts;
    }

    /**
     * Sends the last part.
     *
     * @param complete whether every query whose rider the region owns has been added, if only as incomplete
     */
    public synchronized void end(boolean complete) {
        cut(
                true,
                complete
                        ? new Coverage(
                                searched.map().number(),
                                searched.epoch(),
                                searched.map().servers().length)
                        : Coverage.NONE);
    }

    private void cut(boolean last, Coverage coverage) {
        float share = queries == 0 ? 1 : (float) results / queries;
        keeper.keep(
                new Part.Label(
                        searched.tick(),
                        origin,
                        search,
                        parts++,
                        last,
                        share,
                        coverage,
                        whole,
                        leavesOut,
                        positions,
                        hasNames),
                runs);
        runs = new ArrayList<>();
        results = 0;
        weight = 0;
    }
}
