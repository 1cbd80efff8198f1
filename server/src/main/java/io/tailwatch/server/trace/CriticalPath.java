package io.tailwatch.server.trace;

import io.tailwatch.model.Schedule;
import io.tailwatch.runtime.TickTrace.Step;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Where one tick's time went, from its scheduled close to its last event. A step is charged to the server that ended it last, from
 * when every server had ended the steps before it.
 *
 * @param late whether the tick ran into the limit of its searches or of its events
 */
public record CriticalPath(long tick, boolean late, List<Leg> steps) {
    public record Leg(String step, int server, long ms) {}

    private static final Set<Step> OF_TEAMS = EnumSet.complementOf(EnumSet.of(Step.SEAL, Step.SERVE, Step.WRITE));

    /** A region that lacks one of these was not done with it when the searches stopped. */
    private static final Set<Step> OF_EVERY_REGION = EnumSet.of(Step.START, Step.LOAD, Step.SEARCH, Step.MERGE);

    /** No result waits for a slower team's regions. */
    static CriticalPath ofQuickestTeam(
            long tick, Schedule schedule, Map<Integer, Map<Step, Long>> ends, List<Set<Integer>> teams) {
        return teams.stream()
                .map(team -> of(tick, schedule, withoutOthers(ends, teams, team), team))
                .min(Comparator.comparingLong(
                        path -> path.steps.stream().mapToLong(Leg::ms).sum()))
                .orElseGet(() -> of(tick, schedule, ends, Set.of()));
    }

    private static Map<Integer, Map<Step, Long>> withoutOthers(
            Map<Integer, Map<Step, Long>> ends, List<Set<Integer>> teams, Set<Integer> own) {
        Map<Integer, Map<Step, Long>> kept = new TreeMap<>(ends);
        teams.stream()
                .filter(team -> !team.equals(own))
                .flatMap(Set::stream)
                .forEach(server -> kept.computeIfPresent(server, (_, steps) -> {
                    Map<Step, Long> rest = new HashMap<>(steps);
                    rest.keySet().removeAll(OF_TEAMS);
                    return rest;
                }));
        return kept;
    }

    /** @param ends by server, the milliseconds after the close at which it ended each step */
    static CriticalPath of(long tick, Schedule schedule, Map<Integer, Map<Step, Long>> ends, Set<Integer> regions) {
        Map<Integer, Map<Step, Long>> all = new TreeMap<>(ends);
        for (int region : regions) {
            Map<Step, Long> own = new EnumMap<>(Step.class);
            OF_EVERY_REGION.forEach(step -> own.put(step, schedule.searchMillis()));
            own.putAll(ends.getOrDefault(region, Map.of()));
            all.put(region, own);
        }
        // Once all regions have loaded, none waits for a replica that only then seals or serves.
        long loaded = ends.values().stream()
                .flatMap(own -> Stream.ofNullable(own.get(Step.LOAD)))
                .max(Comparator.naturalOrder())
                .orElse(Long.MAX_VALUE);
        List<Leg> legs = new ArrayList<>();
        boolean late = false;
        long reached = 0;
        for (Step step : Step.values()) {
            Leg last = null;
            long limit = step == Step.SEAL || step == Step.SERVE ? loaded : Long.MAX_VALUE;
            for (var server : all.entrySet()) {
                Long end = server.getValue().get(step);
                if (end != null && end <= limit && (last == null || end - reached > last.ms)) {
                    last = new Leg(step.label(), server.getKey(), end - reached);
                }
            }
            if (last != null) {
                legs.add(new Leg(last.step, last.server, Math.max(0, last.ms)));
                reached += legs.getLast().ms;
                late |= reached
                        >= (step.compareTo(Step.MERGE) <= 0
                                ? schedule.answerMillis()
                                : schedule.cutoffMillis(tick) - schedule.closeMillis(tick));
            }
        }
        return new CriticalPath(tick, late, List.copyOf(legs));
    }

    Leg longest() {
        return Collections.max(steps, Comparator.comparingLong(Leg::ms));
    }
}
