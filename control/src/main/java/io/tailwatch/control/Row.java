package io.tailwatch.control;

import io.tailwatch.model.Names;
import io.tailwatch.model.StandingQuery;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster remembers of a query id, for longer than it keeps the id's queries. An id has at most one row of its
 * own. It also has an {@link Use#OTHER} row for each other feed or name whose changes must stay refused.
 *
 * @param firstForgotten the id's first query has left the table
 * @param fingerprint of the id's name, or {@link #NO_NAME}
 * @param feed the one whose floor rises to {@code asOf} when the row is forgotten
 * @param asOf of the newest ordered change, or {@link StandingQuery#NO_TIME}
 * @param lasts of that time
 * @param ended whether an end has come at or after that time
 * @param keptUntil in Unix seconds. An id's own row also stays while the table has a query of the id.
 */
public record Row(
        long id,
        Use use,
        boolean firstForgotten,
        long fingerprint,
        String feed,
        long asOf,
        LastChanges lasts,
        boolean ended,
        long keptUntil) {
    /** Which query the id is at. The order is part of the stored formats. */
    public enum Use {
        /** The id was ended before any query had it. */
        NONE,
        FIRST,
        /** Its first query, but an end that is on its way may have been sent before that. */
        FIRST_AFTER_AN_END,
        LATER,
        /** Not the id's own row. */
        OTHER
    }

    static final long NO_NAME = 0;

    /** As the feed of an {@link Use#OTHER} row: it has the time of {@link UntimedChanges}. No feed may have this name. */
    static final String UNTIMED = ".";

    /** No network or proxy holds a request for longer. Part of the log's format. */
    static final long KEPT_SECONDS = 3600;

    static Row blank(long id, Use use) {
        return new Row(id, use, false, NO_NAME, QueryBook.ANY_FEED, StandingQuery.NO_TIME, LastChanges.NONE, false, 0);
    }

    /** What an id's queries imply. Most ids have had one, which stands, and then no row is stored. */
    static Row of(StoredQuery newest, QueryTable table) {
        return blank(newest.id(), table.before(newest) == null ? Use.FIRST : Use.LATER)
                .named(fingerprintOf(newest.names().query()));
    }

    static long fingerprintOf(@Nullable String name) {
        return name == null ? NO_NAME : Names.hash(name).fingerprint();
    }

    boolean hasOtherName(long other) {
        return fingerprint != NO_NAME && other != NO_NAME && fingerprint != other;
    }

    boolean hasTime() {
        return asOf != StandingQuery.NO_TIME;
    }

    /** Whether forgetting it raises the floor of that feed. */
    boolean orders(String other) {
        return hasTime() && (feed.equals(other) || feed.equals(QueryBook.ANY_FEED));
    }

    /** After another query has begun. */
    Row starting() {
        return with(use == Use.NONE ? Use.FIRST_AFTER_AN_END : Use.LATER);
    }

    Row with(Use next) {
        return new Row(id, next, firstForgotten, fingerprint, feed, asOf, lasts, ended, keptUntil);
    }

    Row forgettingFirst() {
        return new Row(id, use, true, fingerprint, feed, asOf, lasts, ended, keptUntil);
    }

    /** A plain number leaves the name that the id has. */
    Row named(long other) {
        return other == NO_NAME ? this : new Row(id, use, firstForgotten, other, feed, asOf, lasts, ended, keptUntil);
    }

    Row at(String itsFeed, long time, LastChanges ofTheTime, boolean isEnd) {
        return new Row(id, use, firstForgotten, fingerprint, itsFeed, time, ofTheTime, isEnd, keptUntil);
    }

    /** An end with no time counts as one at the row's time. */
    Row ending() {
        return at(feed, asOf, lasts, true);
    }

    /** No start of the row's time can follow. */
    Row withoutLasts() {
        return at(feed, asOf, LastChanges.NONE, ended);
    }

    /** For an hour after both that second and its own time. */
    Row keptAfter(long second) {
        long until = Math.max(second, TimeUnit.NANOSECONDS.toSeconds(asOf)) + KEPT_SECONDS;
        return new Row(id, use, firstForgotten, fingerprint, feed, asOf, lasts, ended, Math.max(keptUntil, until));
    }
}
