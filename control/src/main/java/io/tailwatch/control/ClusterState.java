package io.tailwatch.control;

import io.tailwatch.log.lease.Generations;
import io.tailwatch.log.lease.Lease;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.Schedule;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.Origin;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * All of the control state but the queries. Immutable.
 *
 * @param fixedThrough the newest tick whose queries can no longer change, or -1
 * @param firstNamed manual clock: the first tick that was named or closed, or -1
 * @param votes manual clock: how much the positions weigh that agree with {@code firstNamed}
 * @param published manual clock: the newest tick that every region has finished, or -1
 * @param plans see {@link Teams}
 * @param rewoundTo manual clock: while published ticks are being done again, the first of them that is unfinished
 * @param rival manual clock: another date that positions have named before the first close
 */
public record ClusterState(
        long fixedThrough,
        long firstNamed,
        long votes,
        long published,
        List<MapPlan> plans,
        @Nullable Long rewoundTo,
        Membership membership,
        Generations generations,
        Tenure tenure,
        @Nullable Rival rival) {
    public record Rival(long tick, long votes) {}

    /** Regions may be this far behind, under the map of that time. */
    public static final int LAGGING_TICKS = 3;

    /** A month of seconds, which is more than anyone sends before closing a tick. */
    private static final long ANOTHER_DATE_TICKS = 30 * 86_400;

    /** Checkpoints before format 8 have no generations and no tenure. */
    public ClusterState {
        generations = Objects.requireNonNullElse(generations, Generations.FIRST);
        tenure = Objects.requireNonNullElse(tenure, Tenure.FOUNDER);
    }

    public ClusterState(
            long fixedThrough,
            long firstNamed,
            long votes,
            long published,
            List<MapPlan> plans,
            @Nullable Long rewoundTo,
            Membership membership,
            Generations generations,
            Tenure tenure) {
        this(fixedThrough, firstNamed, votes, published, plans, rewoundTo, membership, generations, tenure, null);
    }

    static ClusterState founding(ClusterConfig config) {
        var membership = new Membership(0, config.members(), Set.of(), Set.of(), config.replicas());
        Origin origin = config.origin();
        Tenure tenure = origin == null
                ? Tenure.FOUNDER
                : origin.urls().isEmpty() ? Tenure.SUCCESSOR : Tenure.standbyOf(origin.predecessor(), origin.urls());
        return new ClusterState(-1, -1, 0, -1, List.of(), null, membership, Generations.FIRST, tenure);
    }

    public Lease lease() {
        return new Lease(fixedThrough, generations, tenure);
    }

    public Teams teams() {
        return new Teams(plans);
    }

    /** The first team's plan at a tick. */
    public Optional<MapPlan> planFor(long tick) {
        return teams().at(tick).stream().findFirst().map(team -> team.planFor(tick));
    }

    /** The first team's. */
    public Optional<MapPlan> latestPlan() {
        return planFor(MapPlan.NEVER - 1);
    }

    /** Manual clock: the oldest tick that some region may have yet to do. */
    public long firstUnfinished() {
        return rewoundTo == null ? published + 1 : rewoundTo;
    }

    /** Whether the regions have passed the tick, and the log still has all that it needs. */
    public boolean canRewindTo(long tick) {
        return !plans.isEmpty()
                && tick < firstUnfinished()
                && tick >= Math.max(0, published - Schedule.RECOMPUTABLE_TICKS);
    }

    /** Whether no plan has that map any more, as after a recovery or a rewind. */
    public boolean isSuperseded(long map) {
        return teams().hasDropped(map);
    }

    /** Whether the server has a region that anyone may still probe, or is about to have one. */
    public boolean usesRegionOf(int server, long publishedTick) {
        return teams().all().stream().anyMatch(team -> team.uses(server, publishedTick - LAGGING_TICKS));
    }

    /** The members that have no region, and none that is about to start. */
    public Set<Integer> withoutRegion() {
        List<Team> teams = teams().staying();
        return membership.members().stream()
                .map(Member::id)
                .filter(server -> !teams.isEmpty()
                        && teams.stream().noneMatch(team -> team.latest().includes(server)))
                .collect(Collectors.toSet());
    }

    ClusterState fixing(long tick) {
        return new ClusterState(
                Math.max(fixedThrough, tick),
                firstNamed < 0 ? tick : firstNamed,
                votes,
                published,
                plans,
                rewoundTo,
                membership,
                generations,
                tenure,
                rival);
    }

    /**
     * Until a tick is closed, a vehicle with a wrong date may have named the first. So a tick far from it takes its place
     * if it has twice the votes. Since those double, it cannot move often.
     */
    ClusterState naming(Command.Name name) {
        if (firstNamed < 0) {
            return named(name.tick(), name.votes(), null);
        }
        if (fixedThrough >= 0) {
            return this;
        }
        if (areOfOneDate(name.tick(), firstNamed)) {
            return named(firstNamed, votes + name.votes(), rival);
        }
        Rival other = rival != null && areOfOneDate(name.tick(), rival.tick)
                ? new Rival(rival.tick, rival.votes + name.votes())
                : new Rival(name.tick(), name.votes());
        if (other.votes >= 2 * Math.max(1, votes)) {
            return named(other.tick, other.votes, name.addsUp() ? new Rival(firstNamed, votes) : null);
        }
        if (!name.addsUp()) {
            return this;
        }
        // A third date wears the rival down, so that the commonest of many stays.
        return named(
                firstNamed,
                votes,
                rival != null && rival.votes > other.votes ? new Rival(rival.tick, rival.votes - other.votes) : other);
    }

    static boolean areOfOneDate(long tick, long other) {
        return Math.abs(tick - other) < ANOTHER_DATE_TICKS;
    }

    /** Whether closing this tick first shows that the current date is the right one of several. */
    boolean settlesTheDate(long tick) {
        return fixedThrough < 0 && rival != null && tick >= 0 && areOfOneDate(tick, firstNamed);
    }

    /** Manual clock: whether what is to begin at this tick could yet be brought forward to an earlier date. */
    boolean mayBeAWrongDate(long tick) {
        return fixedThrough < 0 && firstNamed >= 0 && votes < Command.Name.FOR_GOOD && tick >= ANOTHER_DATE_TICKS;
    }

    /** The first tick that was named in this one's date, if that is known. */
    long firstOfDate(long tick) {
        if (areOfOneDate(tick, firstNamed)) {
            return firstNamed;
        }
        return rival != null && areOfOneDate(tick, rival.tick) ? rival.tick : tick;
    }

    ClusterState beginningBy(long tick) {
        return named(Math.min(firstNamed, tick), votes, rival);
    }

    /** A query's {@code from_tick} is meant, so no position outvotes it. */
    ClusterState namingForGood(long tick) {
        return firstNamed < 0 ? named(tick, Command.Name.FOR_GOOD, null) : this;
    }

    private ClusterState named(long tick, long itsVotes, @Nullable Rival itsRival) {
        return new ClusterState(
                fixedThrough, tick, itsVotes, published, plans, rewoundTo, membership, generations, tenure, itsRival);
    }

    /** What regions finished before the last rewind or recovery does not count. */
    ClusterState publishing(Command.Publish finished) {
        long tick = finished.tick();
        if (tick < firstUnfinished() || (finished.map() != null && isSuperseded(finished.map()))) {
            return this;
        }
        return new ClusterState(
                fixedThrough,
                firstNamed,
                votes,
                Math.max(published, tick),
                plans,
                tick < published ? Long.valueOf(tick + 1) : null,
                membership,
                generations,
                tenure,
                rival);
    }

    /** The map gets a new number, which tells the second time through a tick from the first. */
    ClusterState rewinding(long tick) {
        if (!canRewindTo(tick)) {
            return this;
        }
        RegionMap map = plans.getLast().map();
        List<MapPlan> again = List.of(new MapPlan(tick, map.renumbered(map.number() + 1)));
        return new ClusterState(
                fixedThrough, firstNamed, votes, published, again, tick, membership, generations, tenure, rival);
    }

    ClusterState with(Teams changed) {
        return new ClusterState(
                fixedThrough,
                firstNamed,
                votes,
                published,
                changed.plans(),
                rewoundTo,
                membership,
                generations,
                tenure,
                rival);
    }

    ClusterState with(Membership changed) {
        return new ClusterState(
                fixedThrough, firstNamed, votes, published, plans, rewoundTo, changed, generations, tenure, rival);
    }

    ClusterState with(Generations changed) {
        return new ClusterState(
                fixedThrough, firstNamed, votes, published, plans, rewoundTo, membership, changed, tenure, rival);
    }

    ClusterState with(Tenure changed) {
        return new ClusterState(
                fixedThrough, firstNamed, votes, published, plans, rewoundTo, membership, generations, changed, rival);
    }
}
