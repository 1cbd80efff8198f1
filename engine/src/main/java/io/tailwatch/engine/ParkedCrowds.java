package io.tailwatch.engine;

import io.tailwatch.model.Query;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Keeps crowds of tied paths out of sight. Paths that have stood on one point for the whole window score the same for
 * any rider, and ties go to the lowest id. So while {@link #SHOWN} lower ids stand there too, a path is in no result.
 */
final class ParkedCrowds {
    /** The most that a result can hold and leave out. */
    static final int SHOWN = Query.MAX_K + Query.MAX_EXCLUDED + 1;

    private final PathStore paths;
    private final int window;
    /** The slots still parked on a point, in order of vehicle id. Those that arrived in different loads are apart. */
    private record Crowd(long point, IntArrayList slots) {}

    private final List<Crowd> crowds = new ArrayList<>();
    private final BitSet hidden = new BitSet();

    ParkedCrowds(PathStore paths, int window) {
        this.paths = paths;
        this.window = window;
    }

    void forget() {
        crowds.clear();
        hidden.clear();
    }

    /** Takes the hidden paths out of a new grid. A crowd's paths have one centre, so they are neighbours in it. */
    Grid thin(Grid grid) {
        Long2ObjectOpenHashMap<IntArrayList> byPoint = new Long2ObjectOpenHashMap<>();
        int start = 0;
        for (int end = 1; end <= grid.size(); end++) {
            if (end == grid.size() || Grid.placeOf(grid.entry(end)) != Grid.placeOf(grid.entry(start))) {
                for (int i = start; end - start > SHOWN && i < end; i++) {
                    joinIfParked(Sleepers.slotOf(grid.entry(i)), byPoint);
                }
                start = end;
            }
        }
        byPoint.values().removeIf(slots -> slots.size() <= SHOWN);
        for (Long2ObjectMap.Entry<IntArrayList> entry : byPoint.long2ObjectEntrySet()) {
            IntArrayList slots = entry.getValue();
            slots.unstableSort((a, b) -> Long.compare(paths.vehicle(a), paths.vehicle(b)));
            slots.subList(SHOWN, slots.size()).forEach(hidden::set);
            crowds.add(new Crowd(entry.getLongKey(), slots));
        }
        return byPoint.isEmpty() ? grid : grid.without(hidden);
    }

    private void joinIfParked(int slot, Long2ObjectMap<IntArrayList> byPoint) {
        long point = paths.point(slot, 0);
        for (int i = 1; i < window; i++) {
            if (paths.point(slot, i) != point) {
                return;
            }
        }
        byPoint.computeIfAbsent(point, _ -> new IntArrayList()).add(slot);
    }

    /** Call after every load: adds to the list the hidden paths that have driven off, or moved up their crowd. */
    void reveal(IntArrayList newcomers) {
        for (Crowd each : crowds) {
            IntArrayList crowd = each.slots;
            int parked = 0;
            for (int i = 0; i < crowd.size(); i++) {
                int slot = crowd.getInt(i);
                boolean stays = paths.latest(slot) == each.point;
                if (hidden.get(slot) && (!stays || parked < SHOWN)) {
                    hidden.clear(slot);
                    newcomers.add(slot);
                }
                if (stays) {
                    crowd.set(parked++, slot);
                }
            }
            crowd.size(parked);
        }
    }
}
