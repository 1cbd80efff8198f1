package io.tailwatch.region.tick;

import io.tailwatch.control.steering.Searched;
import io.tailwatch.log.lease.TickClock;
import io.tailwatch.region.OwnShare;
import io.tailwatch.transport.Drain;
import io.tailwatch.transport.Liveness;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Says how long a region searches for other teams' riders. While those teams lack their results, it does for as long as any search may last. Otherwise
 * that work only keeps queries warm, and must not take the pause from a region that is short of time. See journal/covered-teams.md. For the loop.
 */
final class SpareWork {
    /** Queries that have not been searched for longer are cold, and too dear to stand in for a team within a tick. */
    private static final int WARM_TICKS = 4;

    /** The rest of a team that has lost a server may take so long to load its paths and warm its queries. */
    private static final int RECOVERY_TICKS = 4;

    private final int self;
    private final Liveness liveness;
    private final TickClock clock;
    private final TickTiming timing;
    /** By server, the last tick at which its team lacked one. */
    private final Map<Integer, Long> brokenTicks = new HashMap<>();

    private List<List<Integer>> lastTeams = List.of();
    private Searched searched = Searched.NOTHING;
    private long tick;
    private boolean hasCompany;
    private List<Integer> sharers = List.of();
    private boolean needsAPause;
    private boolean tight;

    SpareWork(int self, Liveness liveness, TickClock clock) {
        this.self = self;
        this.liveness = liveness;
        this.clock = clock;
        timing = new TickTiming(clock.schedule().tickMillis(), clock.schedule().searchSlackMillis());
    }

    /**
     * Gives this team's share of the tick. It leaves none to a team that lacks a server or is about to, since few of its results may come.
     *
     * @param planned whether the last pause was long enough for this team's share
     */
    OwnShare begin(long newTick, List<List<Integer>> teams, boolean planned) {
        List<List<Integer>> whole = teams.stream().filter(this::isWhole).toList();
        brokenTicks.values().removeIf(broken -> broken < newTick - RECOVERY_TICKS);
        // The new teams may lack the lost server already.
        Stream.concat(lastTeams.stream(), teams.stream())
                .filter(team -> !isWhole(team))
                .flatMap(List::stream)
                .forEach(server -> brokenTicks.put(server, newTick));
        lastTeams = teams;
        needsAPause = !planned;
        tick = newTick;
        tight = false;
        hasCompany = teams.size() > 1;
        sharers = whole.stream()
                .filter(team -> !team.contains(self))
                .flatMap(List::stream)
                .toList();
        return OwnShare.of(self, whole);
    }

    private boolean isWhole(List<Integer> team) {
        return team.contains(self)
                || team.stream().allMatch(server -> Drain.accepts(liveness, server, Drain.Work.REGION));
    }

    /** To be called whenever the search has got further, with what it has found exactly. */
    void follow(boolean hasShare, BooleanSupplier hasAll) {
        if (searched.shareTick() < tick) {
            tight = needsAPause && hasPassed(timing.tightMillis());
            if (hasShare) {
                tell(searched.withShareOf(tick));
            }
        }
        if (hasShare && searched.allTick() < tick && hasAll.getAsBoolean()) {
            tell(searched.withAllOf(tick));
        }
    }

    private boolean hasPassed(long millisOfTheClose) {
        return hasCompany && clock.millisSinceClose(tick) >= millisOfTheClose;
    }

    private void tell(Searched news) {
        searched = news;
        if (hasPassed(timing.tightMillis())) {
            liveness.announce(Searched.SUBJECT, news.encode());
        } else if (hasCompany) {
            liveness.gossip(Searched.SUBJECT, news.encode());
        }
    }

    boolean isOver() {
        return (tight || hasPassed(timing.higherTiersMillis())) && !isNeeded();
    }

    /** Cold queries are searched for a team that has stalled or is recovering, but not for one that is as short of time as this one. */
    private boolean isNeeded() {
        boolean warm = searched.allTick() >= tick - WARM_TICKS;
        return sharers.stream()
                .anyMatch(server -> Searched.of(liveness, server).shareTick() < tick
                        && (warm || liveness.isQuiet(server) || brokenTicks.containsKey(server)));
    }
}
