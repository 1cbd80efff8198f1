package io.tailwatch.tools.move;

import io.tailwatch.model.PositionBatch;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Counts the ticks in a row in which the new cluster has saved what the old one has. */
final class WholeWindows {
    /**
     * A position that arrives at the close can be in time for one cluster only. A vehicle that has had this many
     * saved on the old cluster since its last on the new has a sender that writes to the old one alone.
     */
    private static final int UNSENT_AFTER = 3;

    private final int window;
    private final int ticksNeeded;
    private final double tolerance;
    private final @Nullable RoadGraph newMap;
    private final Long2LongOpenHashMap lastOnNew = new Long2LongOpenHashMap();
    private final Long2IntOpenHashMap missesInARow = new Long2IntOpenHashMap();

    /** For each tick of the last window, the vehicles that it missed while they were not live on the new cluster. */
    private final ArrayDeque<LongArrayList> absent = new ArrayDeque<>();

    private int wholeTicks;
    private long saved;
    private long lacking;
    private long offTheNewMap;
    private String lastShortfall = "";

    /**
     * @param window the new cluster's
     * @param tolerance the share of a tick's positions that the new cluster may lack
     * @param newMap if it is given, a vehicle on roads that it lacks is not taken for one that is not sent
     */
    WholeWindows(int window, double tolerance, @Nullable RoadGraph newMap) {
        // A slot of the path at tick t can need a position from t - 2W + 2.
        ticksNeeded = 2 * window - 1;
        this.window = window;
        this.tolerance = tolerance;
        this.newMap = newMap;
        lastOnNew.defaultReturnValue(Long.MIN_VALUE);
    }

    void add(PositionBatch onOld, PositionBatch onNew) {
        for (long vehicle : onNew.vehicles()) {
            lastOnNew.put(vehicle, onNew.tick());
            missesInARow.remove(vehicle);
        }
        int missed = 0;
        int offMap = 0;
        LongSortedSet unsent = new LongRBTreeSet();
        LongArrayList notLive = new LongArrayList();
        for (int i = 0; i < onOld.size(); i++) {
            long vehicle = onOld.vehicles()[i];
            long last = lastOnNew.get(vehicle);
            if (last == onOld.tick()) {
                continue;
            }
            if (newMap != null && newMap.point(onOld.edgeIds()[i], onOld.offsetsDm()[i]) == Point.NONE) {
                offMap++;
            } else {
                missed++;
                if (missesInARow.addTo(vehicle, 1) + 1 >= UNSENT_AFTER) {
                    unsent.add(vehicle);
                } else if (last <= onOld.tick() - window) {
                    notLive.add(vehicle);
                }
            }
        }
        absent.addLast(notLive);
        if (absent.size() == window) {
            // One that seldom reports has now been live for a whole window on the old cluster alone.
            absent.removeFirst()
                    .longStream()
                    .filter(vehicle -> lastOnNew.get(vehicle) <= onOld.tick() - window)
                    .forEach(unsent::add);
        }
        if (missed + offMap > tolerance * onOld.size() || !unsent.isEmpty()) {
            startAgain(onOld, missed, offMap, unsent);
        } else {
            wholeTicks++;
            saved += onOld.size();
            lacking += missed;
            offTheNewMap += offMap;
        }
    }

    private void startAgain(PositionBatch onOld, int missed, int offMap, LongSortedSet unsent) {
        wholeTicks = 0;
        saved = 0;
        lacking = 0;
        offTheNewMap = 0;
        lastShortfall = "; in tick %d the new cluster lacked %,d of %,d positions"
                .formatted(onOld.tick(), missed + offMap, onOld.size());
        if (offMap > 0) {
            lastShortfall += ", %,d of them on roads that its map lacks".formatted(offMap);
        }
        if (!unsent.isEmpty()) {
            lastShortfall += ", and lately has had none of %,d vehicles, such as %d"
                    .formatted(unsent.size(), unsent.firstLong());
        }
        if (newMap == null) {
            lastShortfall += " (if its map lacks some roads, give --graph)";
        }
    }

    boolean areWhole() {
        return wholeTicks >= ticksNeeded;
    }

    String describe() {
        return areWhole()
                ? "whole: of the %,d positions of the last %d ticks, the new cluster lacks %,d, and its map the roads of %,d"
                        .formatted(saved, wholeTicks, lacking, offTheNewMap)
                : "%d of %d ticks%s".formatted(wholeTicks, ticksNeeded, lastShortfall);
    }
}
