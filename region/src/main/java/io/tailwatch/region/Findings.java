package io.tailwatch.region;

import io.tailwatch.model.Result;
import io.tailwatch.region.results.ResultRun;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/** The results that a search has so far, packed. They are passed on as they come. Thread-safe. */
final class Findings {
    /** What one step has found. */
    static final class Batch {
        private final ResultRun run;
        private final IntArrayList indexes;

        Batch(int expectedResults, int expectedMatches) {
            run = new ResultRun(expectedResults, expectedMatches);
            indexes = new IntArrayList(expectedResults);
        }

        void add(int index, Result result) {
            indexes.add(index);
            run.add(result);
        }
    }

    private final long tick;
    private final List<ResultRun> runs = new ArrayList<>();

    /** By the query's index in the search. */
    private final BitSet found = new BitSet();

    private final BitSet missingOfShare;

    private Consumer<ResultRun> outlet = _ -> {};
    private boolean closed;

    /** @param share the indexes of the queries in the team's own share */
    Findings(long tick, BitSet share) {
        this.tick = tick;
        missingOfShare = share;
    }

    /** It gets those that are here already too. */
    synchronized void passTo(Consumer<ResultRun> taker) {
        outlet = taker;
        runs.forEach(taker);
    }

    synchronized void add(Batch batch) {
        if (!closed && !batch.indexes.isEmpty()) {
            batch.indexes.forEach(found::set);
            batch.indexes.forEach(missingOfShare::clear);
            runs.add(batch.run);
            outlet.accept(batch.run);
        }
    }

    /** What steps that are still under way find is dropped. */
    synchronized void close() {
        closed = true;
    }

    synchronized boolean hasShare() {
        return missingOfShare.isEmpty();
    }

    synchronized BitSet indexes() {
        return (BitSet) found.clone();
    }

    /** They are decoded as they are read, which a healthy tick never does. */
    synchronized List<Result> results() {
        return new Decoded(tick, List.copyOf(runs));
    }

    private static final class Decoded extends AbstractList<Result> {
        private final long tick;
        private final List<ResultRun> runs;
        private final int[] firsts;

        Decoded(long tick, List<ResultRun> runs) {
            this.tick = tick;
            this.runs = runs;
            firsts = new int[runs.size() + 1];
            for (int i = 0; i < runs.size(); i++) {
                firsts[i + 1] = firsts[i] + runs.get(i).size();
            }
        }

        @Override
        public Result get(int index) {
            int at = Arrays.binarySearch(firsts, index);
            int run = at >= 0 ? at : ~at - 1;
            return runs.get(run).decode(index - firsts[run], tick);
        }

        @Override
        public int size() {
            return firsts[runs.size()];
        }
    }
}
