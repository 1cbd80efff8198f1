package io.tailwatch.control;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The plans of all teams. Every tick has a team, and no server is in two at one tick. Map numbers come from one rising counter, so a
 * number names one map of one team, and a server that changes its team sees only higher ones.
 *
 * @param plans in order of number; empty in a new cluster
 */
public record Teams(List<MapPlan> plans) {
    /** For each team. Regions only run the last few ticks, and a map lasts several. */
    private static final int KEPT_PLANS = 3;

    /** The newest fixed tick is two ahead of the regions. */
    private static final int ENDED_KEPT_TICKS = ClusterState.LAGGING_TICKS + 2;

    /** With those that have lately ended, in order of id. */
    public List<Team> all() {
        return plans.stream()
                .collect(Collectors.groupingBy(MapPlan::team, TreeMap::new, Collectors.toList()))
                .entrySet()
                .stream()
                .map(team -> new Team(team.getKey(), team.getValue()))
                .toList();
    }

    public List<Team> staying() {
        return all().stream().filter(Team::stays).toList();
    }

    /** Those that do this tick. There is one at least, once there is a plan. */
    public List<Team> at(long tick) {
        List<Team> working = all().stream()
                .filter(team -> team.hasBegunBy(tick) && !team.hasEndedBy(tick))
                .toList();
        return working.isEmpty() ? staying().stream().limit(1).toList() : working;
    }

    /** The servers of each team that does this tick. */
    public List<List<Integer>> serversAt(long tick) {
        return at(tick).stream()
                .map(team -> Arrays.stream(team.planFor(tick).map().servers())
                        .boxed()
                        .toList())
                .toList();
    }

    /** The plan that gives the server its region at that tick. One that has none follows the first team. */
    public Optional<MapPlan> planOf(int server, long tick) {
        List<MapPlan> inForce =
                at(tick).stream().map(team -> team.planFor(tick)).toList();
        return inForce.stream()
                .filter(plan -> plan.includes(server))
                .max(Comparator.comparing((MapPlan plan) -> plan.fromTick() <= tick)
                        .thenComparingLong(plan -> plan.map().number()))
                .or(() -> inForce.stream().findFirst());
    }

    public long nextNumber() {
        return plans.isEmpty() ? 1 : plans.getLast().map().number() + 1;
    }

    public int unusedId() {
        return IntStream.iterate(0, id -> id + 1)
                .filter(id -> plans.stream().noneMatch(plan -> plan.team() == id))
                .findFirst()
                .orElseThrow();
    }

    /** Whether no plan has that map any more, as after a recovery or a rewind. */
    boolean hasDropped(long map) {
        return !plans.isEmpty()
                && map < nextNumber()
                && plans.stream().noneMatch(plan -> plan.map().number() == map);
    }

    /** Numbers must follow on, so that one never stands for two maps. A team whose servers the plan takes ends as it starts. */
    Teams planning(MapPlan plan, boolean replacesItsTeams, long fixedThrough) {
        if (!plans.isEmpty() && plan.map().number() != nextNumber()) {
            return this;
        }
        Stream<MapPlan> kept = all().stream().flatMap(team -> {
            if (team.id() == plan.team()) {
                return team.plans().reversed().stream()
                        .filter(old -> old.fromTick() != MapPlan.NEVER && team.stays())
                        .limit(replacesItsTeams ? 0 : KEPT_PLANS - 1);
            }
            if (team.hasEndedBy(fixedThrough - ENDED_KEPT_TICKS)) {
                return Stream.empty();
            }
            boolean losesServers =
                    Arrays.stream(plan.map().servers()).anyMatch(server -> team.uses(server, plan.fromTick()));
            return team.plans().stream().map(old -> losesServers ? old.endingBy(plan.fromTick()) : old);
        });
        return new Teams(Stream.concat(kept, Stream.of(plan))
                .sorted(Comparator.comparingLong(each -> each.map().number()))
                .toList());
    }

    /** Only if another team goes on from that tick. Its plans stay until the next one, since they may have the highest number. */
    Teams ending(int id, long tick) {
        return staying().stream().noneMatch(team -> team.id() != id && team.hasBegunBy(tick))
                ? this
                : new Teams(plans.stream()
                        .map(plan -> plan.team() == id ? plan.endingBy(tick) : plan)
                        .toList());
    }
}
