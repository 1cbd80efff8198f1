package io.tailwatch.control.steering;

import io.tailwatch.control.ClusterState;
import io.tailwatch.control.Team;
import io.tailwatch.paths.Window;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.Zones;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.DoubleSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides how many teams there should be, once a tick. Every server runs it, so that each can say why, and a new leader goes on where the
 * last left off. journal/teams.md has the runs that set its figures.
 */
final class TeamRule {
    private static final Logger LOG = LoggerFactory.getLogger(TeamRule.class);

    /** What the smallest team may need, of a tick and of its regions' room. */
    private record Limits(double time, double memory) {}

    /** The time is reckoned from a larger team's, and proves about a third less. So the load can double. */
    private static final Limits TO_FORM = new Limits(0.55, 0.5);

    /** A third team adds little safety, and takes the slack that the larger of two has. */
    private static final Limits TO_FORM_A_THIRD = new Limits(0.35, 0.5);

    private static final Limits TO_STAY = new Limits(0.75, 0.8);

    /** Only tests and benchmarks lower it, so that a light load meets faults as a full cluster does. See journal/two-losses.md. */
    private static final int MOST_TEAMS = Math.clamp(Integer.getInteger("tailwatch.teams", 3), 1, 3);

    /** A team outlives one of its servers. So three servers are one team. */
    private static final int LEAST_SERVERS = 2;

    /** As the memory account allows for. */
    private static final double UNEVEN = 1.25;

    /** While paths fill their windows, matching may come to take this many times as long. A country by day did. */
    private static final double MOST_GROWTH = 2;

    /** Ticks that speak for a change count up, and the others down, since a move or the compiler makes some dear. */
    private static final int TICKS_TO_FORM = 10;

    /** While every share is found, teams cost no result, and most surges pass. Ticks in which a server is away do not count. */
    private static final int TICKS_TO_MERGE = 60;

    private static final int TICKS_TO_MERGE_IN_HASTE = 2;

    /** After a merge for want of time or memory. It doubles each time that teams do not last, up to about an hour. */
    private static final int LEAST_REST_TICKS = 60;

    private static final int MOST_REST_TICKS = 64 * LEAST_REST_TICKS;
    private static final int LASTING_TICKS = 600;

    /** From a tick's close until all have heard of its load. */
    private static final int NEWS_TICKS = 2;

    private final Liveness liveness;
    private final Fitness fitness;
    private final DoubleSupplier roomShare;
    private final Window window;

    private int present;
    private int wanted = 1;
    private volatile TeamLimit limit = TeamLimit.STARTING;
    private boolean hasTime;
    private boolean inHaste;

    private long reviewedTick = Long.MIN_VALUE;
    private int workedTicks;
    private int roomyTicks;
    private int tightTicks;
    private int hastyTicks;
    private long grownTick;
    private long restsUntilTick;
    private int restTicks = LEAST_REST_TICKS;

    /** @param roomShare the most of all paths and queries that a region has room for, which may be more than 1 */
    TeamRule(Liveness liveness, Fitness fitness, DoubleSupplier roomShare, Window window) {
        this.window = window;
        this.liveness = liveness;
        this.fitness = fitness;
        this.roomShare = roomShare;
    }

    /** One more than there are, as many, or one. */
    int wanted() {
        return wanted;
    }

    /** For any thread. */
    TeamLimit limit() {
        return limit;
    }

    /** Whether the wanted teams would all have time and room, once their servers have moved. */
    boolean allowsMoves() {
        return hasTime;
    }

    /** Whether the last merge that it wanted could not wait. */
    boolean isInHaste() {
        return inHaste;
    }

    /** Whether a team of so many could stay. */
    boolean hasTimeOn(ClusterState state, int servers) {
        return servers >= LEAST_SERVERS
                && leastTimeNeeded(state.teams().staying(), servers).orElse(1) <= TO_STAY.time;
    }

    /** Whether so many are enough for a team, but have no time for one's work. */
    boolean lacksOnlyTimeOn(ClusterState state, int servers) {
        return servers >= LEAST_SERVERS && !hasTimeOn(state, servers);
    }

    boolean hasRoomOn(long servers) {
        return servers > 0 && memoryNeeded(servers) <= TO_STAY.memory;
    }

    /** The wanted teams' servers. The present teams come first, in their order. */
    List<List<Integer>> lineup(ClusterState state) {
        return lineup(state, wanted);
    }

    private List<List<Integer>> lineup(ClusterState state, int count) {
        List<Member> members = state.membership().members();
        List<List<Integer>> teams =
                state.teams().staying().stream().map(Team::servers).toList();
        List<Integer> usable = members.stream()
                .map(Member::id)
                .filter(server -> fitness.isWilling(state, server))
                // One that has only stalled keeps its place.
                .filter(server -> liveness.isUp(server) || teams.stream().anyMatch(team -> team.contains(server)))
                .toList();
        return Lineup.of(count, teams, usable, Zones.of(members));
    }

    void review(ClusterState state, long tick) {
        int count = state.teams().staying().size();
        if (count != present) {
            // The leader was a tick sooner to want this merge, and this server may be its successor.
            if (count == 1 && wanted > 1 && !hasTime) {
                restAfter(limit, tick);
            }
            grownTick = count > present ? tick : grownTick;
            present = count;
            want(Math.max(1, count));
        }
        if (tick == reviewedTick || count == 0) {
            return;
        }
        reviewedTick = tick;
        workedTicks = Math.clamp(workedTicks + (hasWork(state.teams().staying()) ? 1 : -1), 0, window.size());
        Optional<TeamLimit> againstWanted = wanted == 1 ? Optional.empty() : objection(state, wanted, TO_STAY);
        hasTime = againstWanted.isEmpty();
        if (LOG.isDebugEnabled()) {
            List<Team> teams = state.teams().staying();
            LOG.debug(
                    "At tick {} a team of two would need {}; limit: {}",
                    tick,
                    leastTimeNeeded(teams, LEAST_SERVERS),
                    limit);
        }
        if (againstWanted.isPresent()) {
            doubt(state, againstWanted.get(), tick);
            return;
        }
        tightTicks = Math.max(0, tightTicks - 1);
        hastyTicks = 0;
        if (wanted == present) {
            Optional<TeamLimit> againstMore = objection(state, wanted + 1, toForm());
            roomyTicks = Math.clamp(roomyTicks + (againstMore.isPresent() ? -1 : 1), 0, TICKS_TO_FORM);
            limit = againstMore.orElse(tick < restsUntilTick ? TeamLimit.RESTING : TeamLimit.FORMING);
            if (roomyTicks >= TICKS_TO_FORM && tick >= restsUntilTick) {
                want(present + 1);
            }
        }
    }

    private Limits toForm() {
        Limits steady = wanted == 1 ? TO_FORM : TO_FORM_A_THIRD;
        return new Limits(steady.time * Math.max(1 / MOST_GROWTH, (double) workedTicks / window.size()), steady.memory);
    }

    private void doubt(ClusterState state, TeamLimit objection, long tick) {
        if (objection == TeamLimit.STARTING && wanted == present) {
            return;
        }
        limit = wanted > present ? limit : objection;
        List<Team> teams = state.teams().staying();
        TeamCover cover = new TeamCover(state, liveness, tick);
        List<Integer> servers =
                teams.stream().flatMap(team -> team.servers().stream()).toList();
        // Teams that are short of time drop their duplicates, and they divide a hot spot's riders. So haste pays only
        // if the typical region has no time for its share.
        boolean isUrgent = teams.stream().anyMatch(this::isShort)
                || (2 * servers.stream().filter(this::isOverloaded).count() >= servers.size()
                        && teams.stream().noneMatch(cover::keepsUp));
        hastyTicks = isUrgent ? hastyTicks + 1 : 0;
        boolean areWell = servers.stream().allMatch(server -> fitness.isWell(state, server));
        tightTicks += areWell || wanted > present ? 1 : 0;
        boolean mayPass = objection == TeamLimit.TIME || objection == TeamLimit.STARTING || objection == TeamLimit.IDLE;
        boolean givesUpForming = wanted > present && (!mayPass || tightTicks >= TICKS_TO_FORM);
        if (givesUpForming || hastyTicks >= TICKS_TO_MERGE_IN_HASTE || tightTicks >= TICKS_TO_MERGE) {
            restAfter(objection, tick);
            limit = objection;
            inHaste = isUrgent;
            want(givesUpForming ? present : 1);
        }
    }

    private void restAfter(TeamLimit objection, long tick) {
        if (objection == TeamLimit.TIME || objection == TeamLimit.MEMORY) {
            restTicks = present > 1 && tick - grownTick > LASTING_TICKS ? LEAST_REST_TICKS : restTicks;
            restsUntilTick = tick + restTicks;
            restTicks = Math.min(MOST_REST_TICKS, 2 * restTicks);
        }
    }

    private void want(int count) {
        wanted = count;
        hasTime = true;
        roomyTicks = 0;
        tightTicks = 0;
        hastyTicks = 0;
    }

    private boolean isShort(Team team) {
        return !hasRoomOn(team.servers().size())
                || team.servers().stream()
                        .anyMatch(server -> RegionRoom.of(liveness, server)
                                .filter(RegionRoom::isFull)
                                .isPresent());
    }

    private Optional<TeamLimit> objection(ClusterState state, int count, Limits limits) {
        if (count > MOST_TEAMS) {
            return Optional.of(TeamLimit.MOST);
        }
        List<Team> teams = state.teams().staying();
        int least = lineup(state, count).stream().mapToInt(List::size).min().orElseThrow();
        int members = state.membership().members().size()
                - state.membership().retiring().size();
        if (members < LEAST_SERVERS * count || least < (count > present ? LEAST_SERVERS : 1)) {
            boolean byZones = members >= LEAST_SERVERS * count
                    && !Zones.of(state.membership().members()).names().isEmpty();
            return Optional.of(byZones ? TeamLimit.ZONES : TeamLimit.SERVERS);
        }
        if (memoryNeeded(least) > limits.memory || teams.stream().anyMatch(this::isShort)) {
            return Optional.of(TeamLimit.MEMORY);
        }
        OptionalDouble time = leastTimeNeeded(teams, least);
        if (time.isEmpty()) {
            return Optional.of(TeamLimit.STARTING);
        }
        if (!hasWork(teams)) {
            return Optional.of(TeamLimit.IDLE);
        }
        return time.getAsDouble() > limits.time ? Optional.of(TeamLimit.TIME) : Optional.empty();
    }

    private boolean hasWork(List<Team> teams) {
        return teams.stream()
                .flatMap(team -> team.servers().stream())
                .flatMap(server -> RegionLoad.of(liveness, server).stream())
                .anyMatch(RegionLoad::hasWork);
    }

    private double memoryNeeded(long servers) {
        return Math.min(1, UNEVEN / (double) servers) / roomShare.getAsDouble();
    }

    /** A team that is loading paths, or has a slow server, says too much. */
    private OptionalDouble leastTimeNeeded(List<Team> teams, int servers) {
        return teams.stream()
                .flatMapToDouble(team -> timeNeeded(team, servers).stream())
                .min();
    }

    private boolean isOverloaded(int server) {
        return liveness.isUp(server) && Progress.of(liveness, server).overloaded();
    }

    /** The part of a tick that so many servers would take, by what this team takes. An overloaded one drops work, so it says nothing of more than its own. */
    private OptionalDouble timeNeeded(Team team, int servers) {
        int[] measured = team.planFor(reviewedTick - NEWS_TICKS).map().servers();
        List<RegionLoad> loads = Arrays.stream(measured)
                .boxed()
                .filter(liveness::isUp)
                .flatMap(server -> RegionLoad.of(liveness, server).stream())
                .toList();
        if (loads.size() < measured.length || !team.hasBegunBy(reviewedTick - NEWS_TICKS)) {
            return OptionalDouble.empty();
        }
        // One hot spot may be too much for its region, however idle the others are.
        boolean overloaded = Arrays.stream(measured).anyMatch(this::isOverloaded);
        double sum = loads.stream().mapToInt(RegionLoad::percent).sum() / 100.0;
        return OptionalDouble.of(overloaded ? 1 : sum / Math.min(servers, loads.size()));
    }
}
