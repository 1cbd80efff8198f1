package io.tailwatch.engine.forest;

import io.tailwatch.engine.store.PathStore;
import io.tailwatch.paths.Workers;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;

/**
 * New {@link Bunches} in the making, while the old ones serve. A planting costs as much as a whole usual tick, so it takes several
 * pauses: the first sorts the paths into bunches, and each of the others measures a share of them.
 */
final class Planting {
    private static final int MOST_LATER_PAUSES = 4;

    /** Each tick of a planting's life takes a byte a path. */
    private static final int LONGEST_LIFE = Integer.getInteger("life", 30);

    final Bunches bunches;

    /** The paths that it has taken, less those that have gone or strayed. */
    private final BitSet members;

    private final IntArrayList strays = new IntArrayList();
    private final int laterPauses;
    private int pauses;

    /** Takes every shown path that is not known to leap. */
    Planting(PathStore paths, Bunches bunches, LoosePaths loose, Workers workers) {
        this.bunches = bunches;
        laterPauses = laterPauses(paths);
        members = paths.shown();
        loose.clearLeaping(members);
        int[] slots = new int[members.cardinality()];
        for (int i = 0, slot = members.nextSetBit(0); slot >= 0; slot = members.nextSetBit(slot + 1)) {
            slots[i++] = slot;
        }
        bunches.plant(slots, paths.tick() + laterPauses + life(paths), workers);
    }

    /** Over half a window, a vehicle at a steady speed has on average a twelfth more slack than if its centre moved with it. */
    private static int life(PathStore paths) {
        return Math.clamp(paths.window() / Integer.getInteger("div", 2), 2, LONGEST_LIFE);
    }

    private static int laterPauses(PathStore paths) {
        return Math.clamp(life(paths) / 4, 1, MOST_LATER_PAUSES);
    }

    /** Whether one that starts now would be ready when these bunches have served their time. */
    static boolean isDue(Bunches serving, PathStore paths) {
        return paths.tick() + laterPauses(paths) >= serving.lastTick();
    }

    void removed(int slot) {
        members.clear(slot);
    }

    /** Call it once for each later tick. */
    void advance(Workers workers) {
        bunches.advance(strays, workers);
    }

    /** Does one pause's share, and says whether all is measured. */
    boolean goOn(Workers workers) {
        bunches.measureUpTo((double) ++pauses / laterPauses, strays, workers);
        return pauses == laterPauses;
    }

    /** Measures what is left, and returns the paths that are in a bunch. */
    BitSet finish(Workers workers) {
        bunches.measureUpTo(1, strays, workers);
        strays.forEach(members::clear);
        return members;
    }
}
