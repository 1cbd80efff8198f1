package io.tailwatch.region.tick;

import java.util.function.BooleanSupplier;
import io.tailwatch.log.lease.TickClock;
import io.tailwatch.transport.Liveness;
import io.tailwatch.control.steering.Searched;
import io.tailwatch.region.OwnShare;
import java.util.List;

/**
 * Says how long a region searches for other teams' riders. While those teams lack their results, it does for as long as any search may last. Otherwise
 * that work only keeps queries warm, and must not take the pause from a region that is short of time. See journal/covered-teams.md. For the loop.
 */
final class SpareWork {
    /** Queries that have not been searched for longer are cold, and too dear to stand in for a team within a tick. */
    private static final int WARM_TICKS = 4;

    private final int self;
    private final Liveness liveness;
    private final TickClock clock;
    private final TickTiming timing;
    private Searched searched = Searched.NOTHING;
    private long tick;
    private boolean hasCompany;
    private List<Integer> sharers = List.of();
    private boolean tight;

    SpareWork(int self, Liveness liveness, TickClock clock) {
        this.self = self;
        this.liveness = liveness;
        this.clock = clock;
        timing = new TickTiming(clock.schedule().tickMillis());
    }

    /** Gives this team's share of the tick. A team that lacks a server has none, since few of its results may come. */
    OwnShare begin(long newTick, List<List<Integer>> teams) {
        List<List<Integer>> whole = teams.stream()
                .filter(team -> team.stream().allMatch(liveness::isUp))
                .toList();
        tick = newTick;
        tight = false;
        hasCompany = teams.size() > 1;
        sharers = whole.stream()
                .filter(team -> !team.contains(self))
                .flatMap(List::stream)
                .toList();
        return OwnShare.of(self, whole);
    }

    /** To be called whenever the search has got further, with what it has found exactly. */
    void follow(boolean hasShare, BooleanSupplier hasAll) {
        if (searched.shareTick() < tick) {
            tight = hasPassed(timing.tightMillis());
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
        if (tight) {
            liveness.announce(Searched.SUBJECT, news.encode());
        } else if (hasCompany) {
            liveness.gossip(Searched.SUBJECT, news.encode());
        }
    }

    boolean isOver() {
        return (tight || hasPassed(timing.higherTiersMillis())) && !isNeeded();
    }

    private boolean isNeeded() {
        return searched.allTick() >= tick - WARM_TICKS
                && sharers.stream()
                        .anyMatch(server -> Searched.of(liveness, server).shareTick() < tick);
    }
}
