package io.tailwatch.control.steering;

import io.tailwatch.control.ClusterState;
import io.tailwatch.control.Command;
import io.tailwatch.control.MapPlan;
import io.tailwatch.control.Team;
import io.tailwatch.control.steering.MapPlanner.Making;
import io.tailwatch.control.steering.MapPlanner.Turn;
import io.tailwatch.engine.partition.Cadence;
import io.tailwatch.engine.partition.CostProfile;
import io.tailwatch.log.lease.TickClock;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Brings about the teams that the {@link TeamRule} wants, and has each one's {@link MapPlanner} draw its maps. To form a team, the others give
 * up servers by planned moves, and those then load all paths while no result needs them. To merge, every server keeps a part of what it holds.
 */
final class TeamPlanner {
    /** A team that gives up servers gives up one in so many at a time, so that the rest can fetch their paths in the pauses. */
    private static final int GIVEN_UP_AT_ONCE = 5;

    /** After any team's servers have changed, before a team gives one up. So two teams are seldom loading at once. */
    private static final int TICKS_TO_SETTLE = 2;

    /** A merge loads nothing, so in haste it needs only the time to reach every server. Otherwise the pauses first warm its queries. */
    private static final int MERGE_LEAD_TICKS = 2;

    /** Beyond any map's lead. A new team fetches every path and warms every query, so it needs all the pauses that it may use. */
    private static final int FOUNDING_LEAD_TICKS = 2;

    private final Liveness liveness;
    private final TickClock clock;
    private final Fitness fitness;
    private final TeamRule rule;
    private final TeamWaits waits;
    private final Function<Fitness, MapPlanner> newPlanner;
    private final Map<Integer, MapPlanner> planners = new HashMap<>();

    private List<List<Integer>> lastServers = List.of();
    private long changedTick;

    TeamPlanner(
            Liveness liveness,
            TickClock clock,
            DoubleSupplier roomShare,
            Window window,
            Function<Fitness, MapPlanner> newPlanner) {
        this.liveness = liveness;
        this.clock = clock;
        this.newPlanner = newPlanner;
        fitness = new Fitness(liveness);
        rule = new TeamRule(liveness, fitness, roomShare, window);
        waits = new TeamWaits(fitness, rule);
        planners.put(0, newPlanner.apply(fitness));
    }

    private MapPlanner planner(int team) {
        return planners.computeIfAbsent(team, _ -> newPlanner.apply(fitness));
    }

    /** For any thread. */
    TeamLimit limit() {
        return clock.manual() ? TeamLimit.MANUAL_CLOCK : rule.limit();
    }

    /** To the other teams the server has no paths, like one that is about to join. */
    void report(ClusterState state, int server, CostProfile report) {
        int own = state.teams().planOf(server, report.tick()).map(MapPlan::team).orElse(0);
        planner(own).report(server, report);
        state.teams().staying().stream()
                .filter(team -> team.id() != own)
                .forEach(team -> planner(team.id()).report(server, new CostProfile(report.tick(), List.of(), 0)));
    }

    /** On every server, so that a new leader has seen what the last one has. */
    void watch(ClusterState state, long nowNanos) {
        fitness.noteLosses(nowNanos);
        if (!clock.manual() && liveness.hasMajority()) {
            rule.review(state, clock.closed());
        }
    }

    Optional<Consumer<MapMaker>> rehearsal(ClusterState state) {
        return state.teams().staying().stream()
                .findFirst()
                .flatMap(team -> planner(team.id()).rehearsal(team));
    }

    /** The first of these that applies: the first map, the end of a team that cannot go on, a merge in place of a recovery, a recovery, a merge, a new team, and a move within one. */
    Optional<Making> next(ClusterState state, long nowNanos) {
        int[] up = fitness.noteUp(state);
        if (up.length == 0) {
            return Optional.empty();
        }
        if (state.plans().isEmpty()) {
            return planner(0).first(state, up);
        }
        long tick = loadedTick(state);
        List<Team> teams = state.teams().staying();
        noteChanges(teams, tick);
        List<List<Integer>> lineup = rule.wanted() == 1 ? List.of() : rule.lineup(state);
        boolean hasBegun = Arrays.stream(up)
                .anyMatch(server -> Progress.of(liveness, server).hasBegun());
        TeamCover cover = new TeamCover(state, liveness, tick);
        List<Team> waiting = waits.review(cover);
        List<Turn> turns = IntStream.range(0, teams.size())
                .filter(index -> !waiting.contains(teams.get(index)))
                .mapToObj(index -> new Turn(
                        state,
                        teams.get(index),
                        tick,
                        allotted(state, teams, index, lineup, tick),
                        waits.patience(cover, teams.get(index)),
                        hasBegun))
                .toList();
        return firstOf(turns, turn -> end(turns, turn))
                .or(() -> firstOf(turns, turn -> mergeRemnant(teams, turn)))
                .or(() -> firstOf(turns, turn -> planner(turn.team().id()).recovery(turn)))
                .or(() -> rule.wanted() < teams.size() ? merge(state, teams, tick) : Optional.empty())
                .or(() -> rule.wanted() > teams.size() ? found(state, lineup.getLast(), tick) : Optional.empty())
                .or(() -> firstOf(turns, turn -> planner(turn.team().id()).change(turn, nowNanos)));
    }

    private static Optional<Making> firstOf(List<Turn> turns, Function<Turn, Optional<Making>> decision) {
        return turns.stream().map(decision).flatMap(Optional::stream).findFirst();
    }

    /** The newest closed tick that a region may hold. */
    private long loadedTick(ClusterState state) {
        return clock.manual()
                ? Progress.finishedByRegion(liveness, state).reduce(state.firstUnfinished() - 1, Math::max)
                : clock.closed();
    }

    private void noteChanges(List<Team> teams, long tick) {
        List<List<Integer>> servers = teams.stream().map(Team::servers).toList();
        if (!servers.equals(lastServers)) {
            changedTick = teams.stream()
                    .filter(team -> !lastServers.contains(team.servers()))
                    .mapToLong(team -> team.latest().fromTick())
                    .reduce(Math.max(tick, changedTick), Math::max);
            lastServers = servers;
        }
    }

    /** The servers that a team's next map may have: its own but for any that it gives up now, and those for it that no other team uses. */
    private List<Integer> allotted(
            ClusterState state, List<Team> teams, int index, List<List<Integer>> lineup, long tick) {
        List<Integer> own = teams.get(index).servers();
        if (lineup.isEmpty()) {
            return state.membership().members().stream()
                    .map(Member::id)
                    .filter(server -> own.contains(server) || (index == 0 && isFree(teams, index, server, tick)))
                    .toList();
        }
        List<Integer> wanted = lineup.get(index);
        boolean givesUp = rule.allowsMoves()
                && tick >= changedTick + TICKS_TO_SETTLE
                && teams.stream()
                        .flatMap(team -> team.servers().stream())
                        .allMatch(server -> fitness.isWell(state, server))
                && own.stream().anyMatch(wanted::contains)
                && IntStream.range(0, index)
                        .allMatch(earlier -> lineup.get(earlier)
                                .containsAll(teams.get(earlier).servers()));
        List<Integer> givenUp = own.reversed().stream()
                .filter(server -> !wanted.contains(server))
                .limit(givesUp ? Math.max(1, own.size() / GIVEN_UP_AT_ONCE) : 0)
                .toList();
        return Stream.concat(
                        own.stream().filter(server -> !givenUp.contains(server)),
                        wanted.stream().filter(server -> !own.contains(server) && isFree(teams, index, server, tick)))
                .sorted()
                .toList();
    }

    private static boolean isFree(List<Team> teams, int forIndex, int server, long tick) {
        return IntStream.range(0, teams.size())
                .noneMatch(index -> index != forIndex && teams.get(index).uses(server, tick));
    }

    /** A team that is left with too few servers to hold the paths ends, if another has more. */
    private Optional<Making> end(List<Turn> turns, Turn turn) {
        long left = serversLeft(turn);
        Team team = turn.team();
        boolean goesOn = left == team.servers().size() || (rule.hasRoomOn(left) && team.hasBegunBy(turn.tick()));
        boolean hasSuccessor = turns.stream()
                .anyMatch(other -> other.team().id() != team.id()
                        && other.team().hasBegunBy(turn.tick())
                        && serversLeft(other) >= Math.max(1, left));
        return goesOn || !hasSuccessor || !turn.hasBegun()
                ? Optional.empty()
                : Optional.of(() -> Optional.of(new Command.EndTeam(team.id(), turn.tick() + 1)));
    }

    private long serversLeft(Turn turn) {
        return turn.team().servers().stream()
                .filter(server -> fitness.stays(turn.state(), server, turn.patience()))
                .count();
    }

    /** It waits for a server that is silent, which is soon back or lost. */
    private Optional<Making> merge(ClusterState state, List<Team> teams, long tick) {
        Team heir =
                teams.stream().filter(team -> team.hasBegunBy(tick)).findFirst().orElse(teams.getFirst());
        return teams.stream().flatMap(team -> team.servers().stream()).allMatch(liveness::isUp)
                ? mergeInto(heir, state, teams, _ -> true, tick, rule.isInHaste())
                : Optional.empty();
    }

    /** The rest of one of two teams would load its lost servers' paths only to have no time for them, while the other holds those already. */
    private Optional<Making> mergeRemnant(List<Team> teams, Turn turn) {
        Team broken = turn.team();
        IntPredicate isWell = server -> fitness.isWell(turn.state(), server);
        if (teams.size() != 2
                || !broken.hasBegunBy(turn.tick())
                || serversLeft(turn) == broken.servers().size()
                || !rule.lacksOnlyTimeOn(turn.state(), (int)
                        broken.servers().stream().filter(isWell::test).count())) {
            return Optional.empty();
        }
        return teams.stream()
                .filter(other -> other.hasBegunBy(turn.tick())
                        && other.servers().stream().allMatch(isWell::test))
                .findFirst()
                .flatMap(whole -> mergeInto(whole, turn.state(), teams, isWell, turn.tick(), true));
    }

    private Optional<Making> mergeInto(
            Team heir, ClusterState state, List<Team> teams, IntPredicate stays, long tick, boolean inHaste) {
        if (heir.plansAfter(tick) > 1) {
            return Optional.empty();
        }
        long fromTick = teams.stream()
                .mapToLong(team -> team.latest().fromTick())
                .reduce(inHaste ? tick + MERGE_LEAD_TICKS : Cadence.firstTick(tick), Math::max);
        List<Integer> away = teams.stream()
                .flatMap(team -> team.servers().stream())
                .filter(server -> !stays.test(server))
                .toList();
        List<RegionMap> maps = teams.stream().map(team -> team.latest().map()).toList();
        List<CostProfile> profiles = planner(heir.id()).profiles(heir);
        planner(heir.id()).awaitReportsFrom(fromTick);
        return planned(state, () -> new MapPlan(fromTick, TeamMaps.merged(maps, away, profiles), heir.id()));
    }

    private Optional<Making> found(ClusterState state, List<Integer> servers, long tick) {
        List<Team> teams = state.teams().staying();
        if (servers.isEmpty()
                || !rule.allowsMoves()
                || tick < changedTick
                || !servers.stream()
                        .allMatch(server -> isFree(teams, -1, server, tick)
                                && fitness.hasBeenUp(server)
                                && fitness.isWarm(server, tick))) {
            return Optional.empty();
        }
        int id = state.teams().unusedId();
        planners.remove(id);
        List<CostProfile> profiles = planner(teams.getFirst().id()).profiles(teams.getFirst());
        long fromTick = Cadence.firstTick(tick + FOUNDING_LEAD_TICKS);
        return planned(state, () -> new MapPlan(fromTick, TeamMaps.first(servers, profiles), id, true, null));
    }

    private static Optional<Making> planned(ClusterState state, Supplier<MapPlan> drawing) {
        return Optional.of(() -> MapPlanner.command(state, drawing.get(), false));
    }
}
