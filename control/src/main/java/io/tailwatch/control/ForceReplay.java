package io.tailwatch.control;

import io.tailwatch.log.lease.Enlistment;
import io.tailwatch.log.lease.Lease;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.log.lease.Tenure.Copy;
import io.tailwatch.log.lease.Tenure.Role;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the entries of a forced switch did to a tenure, in releases 0.5.0 and 0.6.0. Their
 * logs must add up to the same state, or a site that was replaced would become a second owner. Never change these rules.
 */
final class ForceReplay {
    static Tenure tenureAfter(Command.OfForce entry, Tenure was, long version, long fixedThrough) {
        return switch (entry) {
            case Command.Yield(long tick, String successor, var urls)
            when was.role() == Role.OWNING && was.firstTick() < tick ->
                new Tenure(
                        Role.HANDED_OVER,
                        was.firstTick(),
                        was.knownFrom(),
                        new Tenure.Limit(tick, successor, urls, false),
                        was.copy(),
                        was.enlistment());
            case Command.AllowForce(String standby)
            when was.role() == Role.FOLLOWING && was.copy() != null && was.enlistment() == null ->
                with(was, was.copy(), new Enlistment(standby, List.of(), version, -1, false, 0, false));
            case Command.Grant(Enlistment news, boolean enlists) ->
                with(
                        was,
                        was.copy(),
                        enlists && mayEnlist(was, news, fixedThrough) ? news : joined(was.enlistment(), news));
            case Command.Force order when allows(was, order.firstTick()) -> keepingCopies(was);
            default -> was;
        };
    }

    /** A standby could be forced past the ticks that it had granted, and a successor to do without its last ticks. */
    static boolean allows(Tenure was, long firstTick) {
        Enlistment own = was.enlistment();
        return was.role() == Role.FOLLOWING
                ? own != null && own.agreed() && firstTick > own.through()
                : was.copies() && firstTick == was.firstTick();
    }

    private static boolean mayEnlist(Tenure owner, Enlistment offered, long fixedThrough) {
        Enlistment held = owner.enlistment();
        return owner.role() == Role.OWNING
                && owner.limit() == null
                && (held == null || (held.standby().equals(offered.standby()) && held.number() < offered.number()))
                && offered.through() >= fixedThrough + Lease.TICKS;
    }

    private static @Nullable Enlistment joined(@Nullable Enlistment held, Enlistment news) {
        if (held == null || !held.standby().equals(news.standby()) || held.number() != news.number()) {
            return held;
        }
        return new Enlistment(
                held.standby(),
                news.through() >= held.through() ? news.urls() : held.urls(),
                held.number(),
                Math.max(held.through(), news.through()),
                held.agreed() || news.agreed(),
                Math.max(held.copied(), news.copied()),
                held.forced() || news.forced());
    }

    /** What it had whole stayed readable, and a successor awaited no more. */
    private static Tenure keepingCopies(Tenure was) {
        Copy copy = was.copy();
        if (copy == null) {
            return was;
        }
        var kept = new Copy(
                copy.source(),
                copy.urls(),
                copy.through(),
                copy.alike(),
                copy.feed(),
                copy.offMapTick(),
                copy.dropsOffMap(),
                new Tenure.Span(was.knownFrom(), copy.through()));
        Tenure next = with(was, kept, was.enlistment());
        return was.awaitsLastTicks()
                ? next.copying(copy.source(), was.firstTick() - 1, was.firstTick(), copy.alike(), null)
                : next;
    }

    private static Tenure with(Tenure was, @Nullable Copy copy, @Nullable Enlistment enlistment) {
        return new Tenure(was.role(), was.firstTick(), was.knownFrom(), was.limit(), copy, enlistment);
    }

    private ForceReplay() {}
}
