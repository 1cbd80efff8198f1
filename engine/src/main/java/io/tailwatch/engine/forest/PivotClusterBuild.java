package io.tailwatch.engine.forest;

import io.tailwatch.engine.store.PathStore;
import io.tailwatch.paths.Workers;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.function.BooleanSupplier;

/**
 * New {@link PivotClusters} in the making, while the old ones serve. A build costs as much as a whole usual tick, so it takes several
 * pauses: the first sorts the paths into pivot clusters, and each of the others measures a share of them.
 *
 * <p>New centres let other paths through, so a rider's first search of them is nearly a cold one. Both therefore serve for a few ticks, and in
 * each of those some riders go over.
 */
final class PivotClusterBuild {
    private static final int MOST_LATER_PAUSES = 6;
    private static final int MOST_SHARED_TICKS = 3;

    /** A pause's share has so many slices. A hurried pause does only the first, unless the build is overdue. */
    private static final int SLICES_PER_PAUSE = 3;

    /** Each tick of a build's life takes a byte a path. */
    private static final int LONGEST_LIFE = 40;

    final PivotClusters pivotClusters;

    /** The paths that it has taken, less those that have gone or strayed. */
    private final BitSet members;

    private final IntArrayList strays = new IntArrayList();
    private final int laterPauses;
    private final PathStore paths;
    private final int sharedTicks;
    private final long dueTick;
    private int slices;

    /** The tick after which all was measured. */
    private long readyTick = Long.MAX_VALUE;

    /** Takes every shown path that is not known to jump. */
    PivotClusterBuild(PathStore paths, PivotClusters pivotClusters, LoosePaths loose, Workers workers) {
        this.pivotClusters = pivotClusters;
        this.paths = paths;
        sharedTicks = sharedTicks(paths);
        laterPauses = laterPauses(paths);
        dueTick = paths.tick() + laterPauses;
        members = paths.shown();
        loose.clearJumping(members);
        pivotClusters.clear(lastTickOfNew(paths));
        pivotClusters.add(Forest.arrayOf(members), workers);
    }

    /** The last tick that pivot clusters which are begun now are meant to serve. */
    static long lastTickOfNew(PathStore paths) {
        return paths.tick() + laterPauses(paths) + life(paths) + sharedTicks(paths);
    }

    /** Over two thirds of a window, a vehicle at a steady speed has on average a seventh more slack than if its centre moved with it. */
    private static int life(PathStore paths) {
        return Math.clamp(paths.window() * 2 / 3, 2, LONGEST_LIFE);
    }

    private static int laterPauses(PathStore paths) {
        return Math.clamp(life(paths) / 4, 1, MOST_LATER_PAUSES);
    }

    private static int sharedTicks(PathStore paths) {
        return Math.min(life(paths) / 2, MOST_SHARED_TICKS);
    }

    /** Whether one that starts now would be over when these pivot clusters have served their time. */
    static boolean isDue(PivotClusters serving, PathStore paths) {
        return paths.tick() + laterPauses(paths) + sharedTicks(paths) >= serving.lastTick();
    }

    void removed(int slot) {
        members.clear(slot);
    }

    /** Takes paths that have come since it began. Then call {@link #measureAdded}. */
    void add(BitSet arrived, Workers workers) {
        members.or(arrived);
        pivotClusters.add(Forest.arrayOf(arrived), workers);
    }

    /** Says whether it is fit to be searched, or does not serve yet. It lists strays as {@link #advance} does. */
    boolean measureAdded(BooleanSupplier stop, IntArrayList loose, Workers workers) {
        int known = strays.size();
        boolean fit = !isMeasured() || pivotClusters.measureRest(stop, strays, workers);
        listStrays(known, loose);
        return fit;
    }

    /** Call it once for each later tick. Once the pivot clusters serve, it lists the paths that have strayed from them. */
    void advance(IntArrayList loose, Workers workers) {
        int known = strays.size();
        pivotClusters.advance(strays, workers);
        listStrays(known, loose);
    }

    private void listStrays(int from, IntArrayList loose) {
        if (isMeasured()) {
            loose.addAll(strays.subList(from, strays.size()));
        }
    }

    private boolean isMeasured() {
        return slices == SLICES_PER_PAUSE * laterPauses;
    }

    /** Does one pause's share, and says whether that was the last. Every path that it lacks must then be made loose. */
    boolean goOn(BooleanSupplier hurry, Workers workers) {
        boolean overdue = paths.tick() > dueTick;
        for (int done = 0; done < SLICES_PER_PAUSE && !isMeasured(); done++) {
            if (done > 0 && !overdue && hurry.getAsBoolean()) {
                break;
            }
            pivotClusters.measureUpTo((double) ++slices / (SLICES_PER_PAUSE * laterPauses), strays, workers);
            if (isMeasured()) {
                readyTick = paths.tick();
                return true;
            }
        }
        return false;
    }

    /** Whether riders with this lot have gone over. */
    boolean serves(int lot) {
        return paths.tick() - Math.floorMod(lot, sharedTicks + 1) > readyTick;
    }

    /** Whether all will have in the next tick. */
    boolean isOver() {
        return paths.tick() - sharedTicks >= readyTick;
    }

    /** Measures what is left, and returns the paths that are in a pivot cluster. */
    BitSet finish(Workers workers) {
        pivotClusters.measureUpTo(1, strays, workers);
        strays.forEach(members::clear);
        return members;
    }
}
