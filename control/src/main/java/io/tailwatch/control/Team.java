package io.tailwatch.control;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Servers that hold every path between them, under maps of their own, and probe only each other. Each team computes every result.
 *
 * @param plans oldest first, and never empty
 */
public record Team(int id, List<MapPlan> plans) {
    /** On servers of one core a new team keeps up after seven. */
    private static final int FOUNDING_TICKS = 10;

    /** The plan in force at a tick. The oldest one kept also stands for all ticks before it. */
    public MapPlan planFor(long tick) {
        int index = plans.size() - 1;
        while (index > 0 && plans.get(index).fromTick() > tick) {
            index--;
        }
        return plans.get(index);
    }

    public MapPlan latest() {
        return planFor(MapPlan.NEVER - 1);
    }

    /** Those of its latest map. */
    public List<Integer> servers() {
        return Arrays.stream(latest().map().servers()).boxed().toList();
    }

    /** Whether no end has been decided for it. */
    public boolean stays() {
        return plans.getLast().endTick() == null;
    }

    public boolean hasBegunBy(long tick) {
        return !plans.getFirst().founds() || plans.getFirst().fromTick() <= tick;
    }

    /** Whether it has been planned, and is still loading its paths or searching its queries for the first time. */
    public boolean isBeingFoundedAt(long tick) {
        return !hasBegunBy(tick - FOUNDING_TICKS);
    }

    boolean hasEndedBy(long tick) {
        Long end = plans.getLast().endTick();
        return end != null && end <= tick;
    }

    /** The plans that are in force at this tick or a later one. */
    public Stream<MapPlan> plansFrom(long tick) {
        long oldest = planFor(tick).map().number();
        return hasEndedBy(tick)
                ? Stream.empty()
                : plans.stream().filter(plan -> plan.map().number() >= oldest);
    }

    /** Whether the server has a region in it at this tick or a later one. */
    public boolean uses(int server, long fromTick) {
        return plansFrom(fromTick).anyMatch(plan -> plan.includes(server));
    }

    public long plansAfter(long tick) {
        return plans.stream().filter(plan -> plan.fromTick() > tick).count();
    }
}
