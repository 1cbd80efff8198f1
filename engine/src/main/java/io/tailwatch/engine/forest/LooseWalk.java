package io.tailwatch.engine.forest;

import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.Ranking;
import io.tailwatch.roads.city.Cities;

/** Goes through the {@link LoosePaths} for one search, and gives it those that no floor rules out. One thread at a time. */
final class LooseWalk {
    /** A city is swept again through its gates if it has so many rows to spare, and two more for each gate. */
    private static final int FEWEST_ROWS = 32;

    private final PathStore paths;
    private final RiderParts parts;
    private final GateView view;
    private final Ranking ranking;
    private final Scores scores;
    private final Leads leads;
    private final RowSweep sweep;
    private final RowSweep gateSweep;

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
        boolean[] gated = count >= FEWEST_ROWS && loose.cities.count() > 1 ? passGates(loose, rider, count) : null;
        for (int i = 0; i < count; i++) {
            int slot = sweep.slot(i);
            if (gated == null || !gated[loose.cityOf(slot) - Cities.NONE]) {
                addLead(parts.decimetres(sweep.floor(i), parts.slack), slot);
            }
        }
    }

    /** Adds the leads of the cities that are better seen through their gates, and marks those. The first mark is for no city. */
    private boolean[] passGates(LoosePaths loose, long[] rider, int count) {
        Cities cities = loose.cities;
        int[] rows = new int[cities.count() - Cities.NONE];
        for (int i = 0; i < count; i++) {
            rows[loose.cityOf(sweep.slot(i)) - Cities.NONE]++;
        }
        boolean[] gated = new boolean[rows.length];
        for (int city = 0; city < cities.count(); city++) {
            int own = rows[city - Cities.NONE];
            int gates = cities.gates(city).length;
            gated[city - Cities.NONE] = own >= FEWEST_ROWS + 2 * gates
                    && gates <= GateView.MOST_GATES
                    && cities.ofAll(rider) != city
                    && passGatesOf(city, loose, rider, own);
        }
        return gated;
    }

    /** Does nothing, and says so, unless that lets fewer of the city's rows through than these. */
    private boolean passGatesOf(int city, LoosePaths loose, long[] rider, int rows) {
        long approach = view.take(rider, paths.tick(), loose.cities, city);
        int count = gateSweep.all(loose, view.parts, ranking.bar() - approach);
        int own = 0;
        for (int i = 0; i < count; i++) {
            own += loose.cityOf(gateSweep.slot(i)) == city ? 1 : 0;
        }
        for (int i = 0; own < rows && i < count; i++) {
            if (loose.cityOf(gateSweep.slot(i)) == city) {
                addLead(approach + view.parts.decimetres(gateSweep.floor(i), view.parts.slack), gateSweep.slot(i));
            }
        }
        return own < rows;
    }

    private void addLead(long rowFloor, int slot) {
        long floor = Math.max(rowFloor, scores.need(slot));
        if (floor <= ranking.bar()) {
            leads.add(floor, Leads.PATH | slot);
        }
    }
}
