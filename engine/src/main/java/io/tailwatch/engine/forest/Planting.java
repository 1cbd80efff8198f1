package io.tailwatch.engine.forest;

import io.tailwatch.engine.store.PathStore;
import io.tailwatch.paths.Workers;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;

/**
 * New {@link Bunches} in the making, while the old ones serve. A planting costs as much as a whole usual tick, so it takes three
 * pauses: the first sorts the paths into bunches, and each of the others measures half of them.
 */
final class Planting {
    static final int LATER_PAUSES = 2;

    final Bunches bunches;

    /** The paths that it has taken, less those that have gone or strayed. */
    private final BitSet members;

    private final IntArrayList strays = new IntArrayList();
    private int pauses;

    /** Takes every shown path that is not known to leap. The bunches are meant to serve for {@code life} ticks from now. */
    Planting(PathStore paths, Bunches bunches, LoosePaths loose, int life, Workers workers) {
        this.bunches = bunches;
        members = paths.shown();
        loose.clearLeaping(members);
        int[] slots = new int[members.cardinality()];
        for (int i = 0, slot = members.nextSetBit(0); slot >= 0; slot = members.nextSetBit(slot + 1)) {
            slots[i++] = slot;
        }
        bunches.plant(slots, paths.tick() + life, workers);
    }

    void removed(int slot) {
        members.clear(slot);
    }

    /** Call it once for each later tick. Says whether all is measured. */
    boolean goOn(Workers workers) {
        bunches.advance(strays, workers);
        bunches.measureUpTo((double) ++pauses / LATER_PAUSES, strays, workers);
        return pauses == LATER_PAUSES;
    }

    /** Measures what is left, and returns the paths that are in a bunch. */
    BitSet finish(Workers workers) {
        bunches.measureUpTo(1, strays, workers);
        strays.forEach(members::clear);
        return members;
    }
}
