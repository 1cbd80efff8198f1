package io.tailwatch.engine.forest;

import io.tailwatch.engine.Matches;
import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.Ranking;
import io.tailwatch.engine.store.Rider;
import io.tailwatch.roads.distance.Field;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;

/**
 * One thread's means of answering costly riders. Between ticks it searches the {@link Forest} for the next tick, and leaves each
 * rider a {@link Shortlist}. After the close it checks that list, and searches again only if there is none or it proves nothing.
 */
public final class ForestSearch {
    /** Scores this far above the k-th help to estimate the next guards. */
    private static final long LEADER_DM = 10_000;

    /** A search whose list is too long to keep is wasted, so the next waits for this many ticks. */
    private static final int TICKS_AFTER_LONG_LIST = 16;

    private final Forest forest;
    private final PathStore paths;
    private final Effort effort;
    private final Stays stays;
    private final TreeSearch search;
    private final ShortlistCheck check;
    private final ProbeFilter filter;
    private final GroupSweep group;
    private final Ranking ranking;
    private final LongArrayList leaders = new LongArrayList();

    public ForestSearch(Forest forest) {
        this.forest = forest;
        paths = forest.paths;
        Field field = forest.roads.newField(paths.window());
        effort = new Effort(field, paths);
        RowSweep sweep = new RowSweep(effort);
        TickFloors tickFloors = new TickFloors(forest.roads, paths, effort);
        stays = new Stays(forest.roads.landmarks(), paths.window());
        search = new TreeSearch(forest, field, sweep, tickFloors, effort);
        check = new ShortlistCheck(forest, field, sweep, tickFloors, effort);
        filter = new ProbeFilter(forest, tickFloors, effort);
        group = new GroupSweep(forest.roads, paths);
        ranking = new Ranking(paths);
    }

    /** The most cursors that one call of {@link #prepare} takes. */
    public static int mostTogether(int window) {
        return GroupSweep.sizeFor(window);
    }

    /** The k best matches at the loaded tick that score at most the limit. */
    public Matches run(ForestCursor cursor, long limit) {
        Forest.Trees trees = forest.trees();
        cursor.noteLimit(Math.min(limit, Guards.NONE), paths.tick());
        Shortlist list = cursor.shortlistFor(forest);
        Matches found = list == null ? null : check.answer(trees, cursor, list);
        if (found == null) {
            found = searchNow(trees, cursor);
        }
        cursor.expected = found.bar(cursor.question.k, cursor.limit);
        cursor.spent(effort.take(), paths.tick());
        return found;
    }

    private Matches searchNow(Forest.Trees trees, ForestCursor cursor) {
        effort.spend(Effort.CHECK);
        stays.draw(cursor.question.rider, paths.tick());
        if (cursor.isProbe() && cursor.leaderCount == 0 && filter.dismisses(trees, stays, cursor.limit)) {
            cursor.empty();
            return Matches.NONE;
        }
        search.searchLoaded(trees, cursor, stays);
        ranking.reset(cursor.question.k, cursor.limit);
        leaders.clear();
        search.scores.rank(ranking, LEADER_DM, leaders);
        search.scores.keep(cursor, trees.loose());
        cursor.keepLeaders(leaders);
        return ranking.matches();
    }

    /**
     * Makes shortlists for the next tick, for riders that were answered in the loaded one. The forest must be settled.
     *
     * @param done takes the index of each cursor that has changed
     */
    public void prepare(List<ForestCursor> cursors, BooleanSupplier hurry, IntConsumer done) {
        Forest.Trees trees = forest.trees();
        group.sweep(trees.loose().tree, cursors);
        for (int i = 0; i < cursors.size() && !hurry.getAsBoolean(); i++) {
            ForestCursor cursor = cursors.get(i);
            prepare(trees, cursor, group.member(i));
            cursor.spent(effort.take() + group.nanos(i), paths.tick() + 1);
            done.accept(i);
        }
    }

    private void prepare(Forest.Trees trees, ForestCursor cursor, GroupSweep.Member swept) {
        search.searchNext(trees, cursor, swept);
        Shortlist list = cursor.shortlist();
        if (search.scores.keep(cursor, trees.loose())
                && search.scores.list(list, search.parts, swept.stays.readings.points)) {
            list.version = forest.version();
            cursor.spareDm = search.guards.spare();
        } else {
            cursor.nextListTick = paths.tick() + TICKS_AFTER_LONG_LIST;
        }
    }

    /** Whether this rider leaps from any point to the next. */
    public boolean leaps(Rider rider) {
        return stays.leaps(rider);
    }
}
