package io.tailwatch.engine.forest;

import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.Ranking;
import io.tailwatch.roads.city.Cities;
import io.tailwatch.roads.city.Walls;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Goes through the {@link LoosePaths} for one search, and gives it those that no lower bound rules out. One thread at a time. */
final class LooseWalk {
    /** A city is swept again through its gates if it has so many rows, and one more for each gate. */
    private static final int FEWEST_ROWS = 32;

    /** One row in so many is counted for that. */
    private static final int SAMPLED = 8;

    private final PathStore paths;
    private final RiderParts parts;
    private final GateView view;
    private final Ranking ranking;
    private final Scores scores;
    private final Leads leads;
    private final RowSweep sweep;
    private final RowSweep gateSweep;

    /** The cities whose rows this search has taken through their gates. */
    private final IntArrayList gated = new IntArrayList();

    LooseWalk(
            PathStore paths,
            RiderParts parts,
            GateView view,
            Ranking ranking,
            Scores scores,
            Leads leads,
            Effort effort) {
        this.paths = paths;
        this.parts = parts;
        this.view = view;
        this.ranking = ranking;
        this.scores = scores;
        this.leads = leads;
        sweep = new RowSweep(effort);
        gateSweep = new RowSweep(effort);
    }

    /** Measures at most so many that look best, to get a bar. */
    void tryBest(LoosePaths loose, int most) {
        int count = sweep.best(loose, parts, ranking.bar(), most);
        int[] slots = new int[Scores.BATCH];
        for (int done = 0; done < count; done += Scores.BATCH) {
            int some = Math.min(Scores.BATCH, count - done);
            for (int i = 0; i < some; i++) {
                slots[i] = sweep.slot(done + i);
            }
            scores.measure(slots, some);
        }
    }

    void addLeads(LoosePaths loose, long[] rider) {
        int count = sweep.all(loose, parts, ranking.bar());
        gated.clear();
        if (count >= FEWEST_ROWS) {
            passGates(loose, rider, count);
        }
        for (int i = 0; i < count; i++) {
            int slot = sweep.slot(i);
            if (gated.isEmpty() || !gated.contains(loose.cityOf(slot))) {
                addLead(parts.decimetres(sweep.lowerBound(i), parts.slack), slot);
            }
        }
    }

    /** Adds the leads of the cities that are better seen through their gates. */
    private void passGates(LoosePaths loose, long[] rider, int count) {
        Walls walls = loose.walls;
        int[] rows = new int[walls.count()];
        for (int i = 0; i < count; i += SAMPLED) {
            int city = loose.cityOf(sweep.slot(i));
            if (city != Cities.NONE) {
                rows[city] += SAMPLED;
            }
        }
        for (int city = 0; city < rows.length; city++) {
            int gates = walls.gates(city).length;
            if (rows[city] >= FEWEST_ROWS + gates
                    && gates <= GateView.MOST_GATES
                    && walls.around(rider) != city
                    && passGatesOf(city, loose, rider, rows[city])) {
                gated.add(city);
            }
        }
    }

    /** Does nothing, and says so, unless that lets fewer of the city's rows through than these. */
    private boolean passGatesOf(int city, LoosePaths loose, long[] rider, int rows) {
        long approach = view.take(rider, paths.tick(), loose.walls, city);
        int count = gateSweep.all(loose, view.parts, ranking.bar() - approach);
        int own = 0;
        for (int i = 0; i < count; i++) {
            own += loose.cityOf(gateSweep.slot(i)) == city ? 1 : 0;
        }
        for (int i = 0; own < rows && i < count; i++) {
            if (loose.cityOf(gateSweep.slot(i)) == city) {
                addLead(approach + view.parts.decimetres(gateSweep.lowerBound(i), view.parts.slack), gateSweep.slot(i));
            }
        }
        return own < rows;
    }

    private void addLead(long rowLowerBound, int slot) {
        long lowerBound = Math.max(rowLowerBound, scores.need(slot));
        if (lowerBound <= ranking.bar()) {
            leads.add(lowerBound, Leads.PATH | slot);
        }
    }
}
