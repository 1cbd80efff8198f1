package io.tailwatch.control;

import io.tailwatch.transport.Member;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All of the control state but the queries. Immutable.
 *
 * @param fixedThrough the newest tick whose queries can no longer change, or -1
 * @param firstNamed manual clock: the first tick that was named or closed, or -1
 * @param published manual clock: the newest tick that every region has finished, or -1
 * @param plans region maps, oldest first; empty in a new cluster
 */
public record ClusterState(
        long fixedThrough,
        long firstNamed,
        long published,
        List<MapPlan> plans,
        @Nullable Backfill backfill,
        Membership membership) {
    /** Regions only run the last few ticks, and a map lasts several. */
    private static final int KEPT_PLANS = 3;

    static ClusterState founding(List<Member> members) {
        return new ClusterState(-1, -1, -1, List.of(), null, new Membership(0, members, Set.of(), Set.of()));
    }

    /** The plan in force at a tick. The oldest one kept also stands for all ticks before it. */
    public Optional<MapPlan> planFor(long tick) {
        for (int i = plans.size() - 1; i >= 0; i--) {
            if (i == 0 || plans.get(i).fromTick() <= tick) {
                return Optional.of(plans.get(i));
            }
        }
        return Optional.empty();
    }

    public Optional<MapPlan> latestPlan() {
        return planFor(Long.MAX_VALUE);
    }

    /** The members that have no region, and none that is about to start. */
    public Set<Integer> withoutRegion() {
        Optional<MapPlan> plan = planFor(MapPlan.REHEARSAL - 1);
        return membership.members().stream()
                .map(Member::id)
                .filter(server -> plan.isPresent() && !plan.get().includes(server))
                .collect(Collectors.toSet());
    }

    ClusterState fixing(long tick) {
        return new ClusterState(
                Math.max(fixedThrough, tick),
                firstNamed < 0 ? tick : firstNamed,
                published,
                plans,
                backfill,
                membership);
    }

    ClusterState naming(long tick) {
        return firstNamed >= 0 ? this : new ClusterState(fixedThrough, tick, published, plans, backfill, membership);
    }

    ClusterState publishing(long tick) {
        return new ClusterState(fixedThrough, firstNamed, Math.max(published, tick), plans, backfill, membership);
    }

    /** Numbers must follow on, so that one number never stands for two maps. */
    ClusterState planning(MapPlan plan, boolean replacesAll) {
        if (!plans.isEmpty() && plan.map().number() != plans.getLast().map().number() + 1) {
            return this;
        }
        List<MapPlan> kept = plans.reversed().stream()
                .filter(old -> !old.rehearsal())
                .limit(replacesAll ? 0 : KEPT_PLANS - 1)
                .toList()
                .reversed();
        return new ClusterState(
                fixedThrough,
                firstNamed,
                published,
                Stream.concat(kept.stream(), Stream.of(plan)).toList(),
                backfill,
                membership);
    }

    ClusterState backfilling(@Nullable Backfill order) {
        return new ClusterState(fixedThrough, firstNamed, published, plans, order, membership);
    }

    ClusterState with(Membership changed) {
        return new ClusterState(fixedThrough, firstNamed, published, plans, backfill, changed);
    }
}
