package io.tailwatch.tools.archive;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Measure;
import io.tailwatch.model.Names;
import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.tools.archive.Lineage.History;
import io.tailwatch.tools.archive.Phrase.Moment;
import io.tailwatch.tools.archive.Phrase.Option;
import io.tailwatch.tools.archive.TickRanges.Run;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * A query over some ticks, and the clusters that served those. Finding it refuses rather than guess.
 *
 * @param legs in order, with no tick between them
 * @param isCutShort whether the archive's record ends before the ticks that were wanted
 */
record ArchivedRide(Query query, List<Leg> legs, boolean isCutShort) {
    /** As a user knows it. */
    private record Id(long number, @Nullable String name) {
        @Override
        public String toString() {
            return name == null ? Long.toString(number) : BadInputException.quote(name);
        }
    }

    /** No query has this id. */
    private static final Id NO_ID = new Id(-1, null);

    record Leg(ArchiveFolder folder, Run ticks, Evidence evidence) {}

    /** A history, and those of the asked ticks that it is known to have served. */
    private record Served(History history, QueryRecord queries, long from, TickRanges ticks) {
        static Served read(History history, Id id, Run asked, long from) throws IOException {
            QueryRecord queries =
                    QueryRecord.read(history.folder(), id.number(), id.name(), asked.first(), asked.last());
            return new Served(history, queries, from, queries.covered().within(from, asked.last()));
        }

        int number() {
            return history.number();
        }

        ArchiveOrigin origin() {
            return history.origin();
        }

        long firstTick() {
            return Math.min(from, origin().firstTick());
        }

        /** Format 4 did not note how far a cluster served beyond a forced switch, but its files show it. */
        long lastTick() {
            return ticks.isEmpty()
                    ? origin().lastTick()
                    : Math.max(origin().lastTick(), ticks.span().last());
        }
    }

    /** For a query that never stood, and so has every tick. */
    static ArchivedRide supposing(Archive archive, OptionalInt history, Query query, Run asked, boolean allowsGaps)
            throws IOException {
        List<Served> serving = serving(archive, history, NO_ID, asked);
        Run ticks = Extent.around(archive, history, asked).limit(asked, allowsGaps);
        if (serving.isEmpty()) {
            throw new CaseRefusal("%s is missing %s. Ask for a time before or after that", archive.path(), asked);
        }
        return new ArchivedRide(
                query, legs(archive, history, serving, ticks, query.measure(), allowsGaps), !ticks.equals(asked));
    }

    /** The one query that had the id. It keeps to the ticks in which that stood. */
    static ArchivedRide find(Archive archive, OptionalInt history, String nameOrNumber, Run asked, boolean allowsGaps)
            throws IOException {
        Id id = new Id(Names.number(nameOrNumber), Names.nameOf(nameOrNumber));
        List<Served> serving = serving(archive, history, id, asked);
        Extent extent = Extent.around(archive, history, asked);
        Map<Key, StandingQuery> lives = new HashMap<>();
        Map<Key, TickRanges> seenStanding = new HashMap<>();
        for (Served served : serving) {
            for (QueryRecord.Listing listing : served.queries().listings()) {
                StandingQuery life = listing.standing();
                Key key = Key.of(life);
                if (life.firstTick() <= served.lastTick()) {
                    lives.put(key, life);
                    seenStanding
                            .computeIfAbsent(key, _ -> new TickRanges())
                            .addAll(served.ticks()
                                    .within(
                                            listing.ticks().first(),
                                            listing.ticks().last())
                                    .within(life.firstTick(), Math.min(life.lastTick(), asked.last())));
                }
            }
        }
        List<StandingQuery> found = lives.entrySet().stream()
                .filter(life -> !seenStanding
                        .getOrDefault(life.getKey(), new TickRanges())
                        .isEmpty())
                .map(Map.Entry::getValue)
                .sorted(Comparator.comparingLong(StandingQuery::firstTick))
                .toList();
        if (found.size() != 1) {
            throw found.isEmpty() ? noQuery(archive, serving, id, asked) : several(found, id);
        }
        StandingQuery life = found.getFirst();
        TickRanges seen = seenStanding.getOrDefault(Key.of(life), new TickRanges());
        List<QueryRecord.Listing> everywhere = allowsGaps ? listingsOf(archive, history, life, asked) : List.of();
        long earliestEnd = everywhere.stream()
                .mapToLong(listing -> listing.standing().lastTick())
                .reduce(life.lastTick(), Math::min);
        long listedThrough =
                everywhere.stream().mapToLong(listing -> listing.ticks().last()).reduce(-1, Math::max);
        // After a restore from an older backup, a word may be that it ended before ticks in which it was seen.
        long end = earliestEnd >= seen.span().last()
                ? earliestEnd
                : Math.max(life.lastTick(), seen.span().last());
        Run wanted = new Run(Math.max(asked.first(), life.firstTick()), Math.min(asked.last(), end));
        Run ticks = extent.limit(wanted, allowsGaps);
        List<Leg> legs = legs(archive, history, serving, ticks, life.query().measure(), allowsGaps);
        TickRanges bridged = unknown(serving, legs).within(ticks.first(), Math.min(listedThrough, earliestEnd));
        TickRanges unseen =
                TickRanges.of(ticks.first(), ticks.last()).without(seen).without(bridged);
        if (!unseen.isEmpty()) {
            throw new CaseRefusal(
                    "the archive does not show that query %s stood in %s. It may have ended, and the archive missed when."
                            + " Ask for the time before, or for its rider, %s",
                    id, unseen.runs().getFirst(), riderOf(life));
        }
        return new ArchivedRide(life.query(), legs, !ticks.equals(wanted));
    }

    private record Key(long firstTick, long rider) {
        static Key of(StandingQuery life) {
            return new Key(life.firstTick(), life.query().rider());
        }
    }

    /** The ticks that have neither queries nor whole positions, as between two owners. None gets an exact result. */
    private static TickRanges unknown(List<Served> serving, List<Leg> legs) {
        TickRanges lacking = new TickRanges();
        legs.forEach(leg -> lacking.addAll(leg.evidence().gaps()));
        return lacking.without(listed(serving));
    }

    private static TickRanges listed(List<Served> serving) {
        TickRanges listed = new TickRanges();
        serving.forEach(served -> listed.addAll(served.ticks()));
        return listed;
    }

    /** Also in the histories that served none of these ticks: only a successor may know of an end. */
    private static List<QueryRecord.Listing> listingsOf(
            Archive archive, OptionalInt only, StandingQuery life, Run ticks) throws IOException {
        List<QueryRecord.Listing> listings = new ArrayList<>();
        for (History history : Lineage.of(archive).histories()) {
            if (only.orElse(history.number()) == history.number()) {
                listings.addAll(QueryRecord.read(
                                history.folder(),
                                life.query().id(),
                                life.query().names().query(),
                                ticks.first(),
                                ticks.last())
                        .listings());
            }
        }
        listings.removeIf(listing -> !Key.of(listing.standing()).equals(Key.of(life)));
        return listings;
    }

    private static List<Served> serving(Archive archive, OptionalInt number, Id id, Run asked) throws IOException {
        var _ = archive.first().origin();
        Lineage lineage = Lineage.of(archive);
        if (number.isEmpty()) {
            return serving(lineage, id, asked);
        }
        History named = lineage.histories().stream()
                .filter(history -> history.number() == number.getAsInt())
                .findFirst()
                .orElseThrow(() -> new CaseRefusal("%s has no history %s", archive.path(), number.getAsInt()));
        return List.of(Served.read(named, id, asked, named.origin().keptFrom()));
    }

    /** The histories from which subscribers had these ticks, in order, if each tick has only one. */
    private static List<Served> serving(Lineage lineage, Id id, Run asked) throws IOException {
        List<Served> serving = new ArrayList<>();
        List<Phrase> held = new ArrayList<>();
        TickRanges taken = new TickRanges();
        boolean isInDoubt = false;
        for (History history : lineage.histories()) {
            ArchiveOrigin origin = history.origin();
            Served served = Served.read(history, id, asked, servedFrom(origin));
            boolean leadsUp = asked.first() < origin.servedFrom() && origin.firstTick() < origin.servedFrom();
            for (Run both :
                    origin.contested().within(asked.first(), asked.last()).runs()) {
                isInDoubt = true;
                held.add(Phrase.of("history %s went on in %s after a forced switch", served.number(), both));
            }
            if (!served.ticks().isEmpty()) {
                Run span = served.ticks().span();
                isInDoubt |= leadsUp
                        || !taken.within(Math.max(span.first(), origin.firstTick()), span.last())
                                .isEmpty();
                taken.add(span.first(), span.last());
                serving.add(served);
                held.add(Phrase.of("history %s served %s", served.number(), span));
            } else if (leadsUp && origin.clockWentBack() && !serving.isEmpty()) {
                isInDoubt = true;
                held.add(Phrase.of("history %s may have served them again", served.number()));
            } else if (leadsUp && !served.queries().covered().isEmpty()) {
                held.add(Phrase.of(
                        "history %s is known to have served only from %s",
                        served.number(), new Moment(origin.servedFrom())));
            }
        }
        List<Phrase> disputes = addCopies(serving, lineage, id, asked);
        held.addAll(disputes);
        if (isInDoubt || !disputes.isEmpty() || (serving.isEmpty() && !held.isEmpty())) {
            throw new CaseRefusal(
                    "the cluster was restored or replaced, and it is not known which history served all of %s: %s."
                            + " Ask for the ticks of one, or name it with %s",
                    asked, held, Option.HISTORY);
        }
        serving.sort(Comparator.comparingLong(served -> served.ticks().span().first()));
        return serving;
    }

    /**
     * Copies stand in for the ticks that no history has served. Gives each copy that differs from what another history has:
     * a second owner that the archive never met shows in no other way.
     */
    private static List<Phrase> addCopies(List<Served> serving, Lineage lineage, Id id, Run asked) throws IOException {
        List<Phrase> disputes = new ArrayList<>();
        for (History copier : lineage.histories()) {
            TickRanges copied = lineage.copiedBy(copier, asked);
            for (Served other : serving) {
                for (Run both : copied.within(other.ticks()).runs()) {
                    TickRanges differing = copier.holdings(both)
                            .differingFrom(other.history().holdings(both))
                            .within(both.first(), both.last());
                    if (!differing.isEmpty()) {
                        disputes.add(Phrase.of(
                                "history %s has other positions than history %s in %s",
                                copier.number(), other.number(), differing.span()));
                    }
                }
                copied = copied.without(other.ticks());
            }
            for (Run run : copied.runs()) {
                Served copy = Served.read(copier, id, run, run.first());
                if (!copy.ticks().isEmpty()) {
                    serving.add(copy);
                }
            }
        }
        return disputes;
    }

    /** A tick that no history has is asked of the one before, which then says what it lacks. */
    private static List<Leg> legs(
            Archive archive, OptionalInt only, List<Served> known, Run ticks, Measure measure, boolean allowsGaps)
            throws IOException {
        List<Leg> legs = new ArrayList<>();
        Lineage lineage = Lineage.of(archive);
        List<Served> serving = new ArrayList<>(known);
        if (allowsGaps && only.isEmpty()) {
            ownerBefore(lineage, known.getFirst(), ticks.first()).ifPresent(serving::addFirst);
        }
        long first = ticks.first();
        for (int i = 0; i < serving.size() && first <= ticks.last(); i++) {
            Served served = serving.get(i);
            long last = Math.min(
                    ticks.last(), i + 1 < serving.size() ? serving.get(i + 1).from() - 1 : Long.MAX_VALUE);
            if (first > last) {
                continue;
            }
            Run leg = new Run(first, last);
            List<Run> others = TickRanges.of(first, last)
                    .without(TickRanges.of(served.firstTick(), served.lastTick()))
                    .runs();
            if (!others.isEmpty()) {
                throw new CaseRefusal(
                        "%s is missing %s, which history %s did not serve. Ask for a time before or after that",
                        archive.path(), others.getFirst(), served.number());
            }
            legs.add(new Leg(
                    served.history().folder(), leg, new Evidence(lineage, served.history(), leg, measure, allowsGaps)));
            first = last + 1;
        }
        return legs;
    }

    /** Whose leg a tick between two owners would be in, had the asked ticks begun earlier. */
    private static Optional<Served> ownerBefore(Lineage lineage, Served next, long tick) throws IOException {
        if (tick < next.firstTick()) {
            for (History earlier : lineage.before(next.history())) {
                if (servedFrom(earlier.origin()) <= tick) {
                    return Optional.of(Served.read(earlier, NO_ID, new Run(tick, tick), tick));
                }
            }
        }
        return Optional.empty();
    }

    private static long servedFrom(ArchiveOrigin origin) {
        return Math.max(origin.servedFrom(), origin.firstTick());
    }

    private static CaseRefusal noQuery(Archive archive, List<Served> serving, Id id, Run asked) {
        TickRanges unknown = TickRanges.of(asked.first(), asked.last()).without(listed(serving));
        return unknown.isEmpty()
                ? new CaseRefusal(
                        "the archive has no query %s in %s. Check the id and the time, or ask for its rider", id, asked)
                : new CaseRefusal(
                        "%s is missing %s, and has no query %s in %s. Check the id, or ask for another time",
                        archive.path(), unknown.runs().getFirst(), id, asked);
    }

    private static CaseRefusal several(List<StandingQuery> found, Id id) {
        return new CaseRefusal(
                "%s queries had the id %s in these ticks; ask for one at a time: %s",
                found.size(), id, found.stream().map(ArchivedRide::describe).toList());
    }

    private static Phrase describe(StandingQuery standing) {
        Phrase start = Phrase.of("rider %s from %s", riderOf(standing), new Moment(standing.firstTick()));
        return standing.lastTick() == Query.FOREVER
                ? start
                : Phrase.of("%s until %s", start, new Phrase.End(standing.lastTick()));
    }

    private static Id riderOf(StandingQuery standing) {
        return new Id(standing.query().rider(), standing.query().names().rider());
    }
}
