package io.tailwatch.engine.store;

import io.tailwatch.model.Query;
import io.tailwatch.roads.Point;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Hides crowds of tied paths, such as vehicles parked on one point or phones that all copy one signal. Paths with the same window
 * score the same for any rider, and ties go to the lowest id. So while {@link #SHOWN} lower ids have its window, a path is in no result.
 */
public final class Crowds {
    /** The most that a result can hold and leave out. */
    public static final int SHOWN = Query.MAX_K + Query.MAX_EXCLUDED + 1;

    private final PathStore paths;
    private final BitSet hidden;

    /** Each is slots with the same window, in order of vehicle id. Those that arrived in different loads are apart. */
    private final List<IntArrayList> crowds = new ArrayList<>();

    public Crowds(PathStore paths) {
        this.paths = paths;
        hidden = paths.hidden();
    }

    /** Shows every path. */
    public void forget() {
        crowds.clear();
        hidden.clear();
    }

    /** Looks for crowds among paths that may well have the same window, and says whether it hid any. */
    public boolean hideAmong(int[] slots) {
        Map<LongArrayList, IntArrayList> byWindow = new HashMap<>();
        for (int slot : slots) {
            byWindow.computeIfAbsent(LongArrayList.wrap(paths.path(slot).points()), _ -> new IntArrayList())
                    .add(slot);
        }
        byWindow.values().removeIf(crowd -> crowd.size() <= SHOWN);
        for (IntArrayList crowd : byWindow.values()) {
            crowd.unstableSort((a, b) -> Long.compare(paths.vehicle(a), paths.vehicle(b)));
            crowd.subList(SHOWN, crowd.size()).forEach(hidden::set);
            crowds.add(crowd);
        }
        return !byWindow.isEmpty();
    }

    /** Call it after every load. It shows the paths that have parted from their crowd, or moved up in it. */
    public void reveal() {
        for (IntArrayList crowd : crowds) {
            long point = likeliestPoint(crowd);
            int together = 0;
            for (int i = 0; i < crowd.size(); i++) {
                int slot = crowd.getInt(i);
                boolean stays = paths.holds(slot) && paths.latest(slot) == point;
                if (!stays || together < SHOWN) {
                    hidden.clear(slot);
                }
                if (stays) {
                    crowd.set(together++, slot);
                }
            }
            crowd.size(together);
        }
    }

    /** Where most of the crowd is now, if most are at one point. This is Boyer and Moore's vote. */
    private long likeliestPoint(IntArrayList crowd) {
        long point = Point.NONE;
        for (int i = 0, lead = 0; i < crowd.size(); i++) {
            long own = paths.latest(crowd.getInt(i));
            if (own != Point.NONE) {
                point = lead == 0 ? own : point;
                lead += own == point ? 1 : -1;
            }
        }
        return point;
    }
}
