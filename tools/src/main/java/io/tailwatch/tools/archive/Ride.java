package io.tailwatch.tools.archive;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Measure;
import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.tools.archive.TickRanges.Run;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.Collectors;

/**
 * A query over some ticks, and the clusters that served those. Finding it refuses rather than guess.
 *
 * @param legs in order, with no tick between them
 */
record Ride(Query query, List<Leg> legs) {
    /** No query has this id. */
    private static final long NO_ID = -1;

    record Leg(ArchiveFolder folder, Run ticks, Evidence evidence) {}

    /** A history, and those of the asked ticks that it is known to have served. */
    private record Served(
            int number, ArchiveFolder folder, Origin origin, QueryRecord queries, long from, TickRanges ticks) {
        static Served read(Archive archive, int number, ArchiveFolder folder, long id, Run asked, boolean isNamed)
                throws IOException {
            Origin origin = folder.origin();
            QueryRecord queries = QueryRecord.read(folder, id, asked.first(), asked.last());
            long from = isNamed ? origin.keptFrom() : archive.answersFrom(origin);
            return new Served(
                    number, folder, origin, queries, from, queries.covered().within(from, asked.last()));
        }

        /** Format 4 did not note how far a cluster served beyond a forced switch, but its files show it. */
        long lastTick() {
            return ticks.isEmpty()
                    ? origin.lastTick()
                    : Math.max(origin.lastTick(), ticks.span().last());
        }
    }

    /** For a query that never stood, and so has every tick. */
    static Ride supposing(Archive archive, OptionalInt history, Query query, Run asked) throws IOException {
        List<Served> serving = serving(archive, history, NO_ID, asked);
        if (serving.isEmpty()) {
            throw new BadInputException("%s is missing %s".formatted(archive.path(), asked));
        }
        return new Ride(query, legs(archive, serving, asked, query.measure()));
    }

    /** The one query that had the id. It keeps to the ticks in which that stood. */
    static Ride find(Archive archive, OptionalInt history, long id, Run asked) throws IOException {
        List<Served> serving = serving(archive, history, id, asked);
        Map<Key, StandingQuery> lives = new HashMap<>();
        Map<Key, TickRanges> seenStanding = new HashMap<>();
        for (Served served : serving) {
            for (QueryRecord.Listing listing : served.queries().listings()) {
                StandingQuery life = listing.standing();
                Key key = new Key(life.firstTick(), life.query().rider());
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
        TickRanges seen =
                seenStanding.getOrDefault(new Key(life.firstTick(), life.query().rider()), new TickRanges());
        // After a restore from an older backup, the last word may be that it ended before ticks in which it was seen.
        Run ticks = new Run(
                Math.max(asked.first(), life.firstTick()),
                Math.min(asked.last(), Math.max(life.lastTick(), seen.span().last())));
        List<Leg> legs = legs(archive, serving, ticks, life.query().measure());
        List<Run> unseen =
                TickRanges.of(ticks.first(), ticks.last()).without(seen).runs();
        if (!unseen.isEmpty()) {
            throw new BadInputException(
                    "the archive does not show that query %d stood in %s. It may have ended, and the archive missed when"
                            .formatted(id, unseen.getFirst()));
        }
        return new Ride(life.query(), legs);
    }

    private record Key(long firstTick, long rider) {}

    private static Served named(Archive archive, int number, long id, Run asked) throws IOException {
        ArchiveFolder folder = archive.folders().get(number);
        if (folder == null) {
            throw new BadInputException(archive.path() + " has no history " + number);
        }
        return Served.read(archive, number, folder, id, asked, true);
    }

    private static List<Served> serving(Archive archive, OptionalInt history, long id, Run asked) throws IOException {
        var _ = archive.first().origin();
        return history.isPresent()
                ? List.of(named(archive, history.getAsInt(), id, asked))
                : serving(archive, id, asked);
    }

    /** The histories from which subscribers had these ticks, in order, if each tick has only one. */
    private static List<Served> serving(Archive archive, long id, Run asked) throws IOException {
        List<Served> serving = new ArrayList<>();
        List<String> held = new ArrayList<>();
        TickRanges taken = new TickRanges();
        boolean isInDoubt = false;
        for (Map.Entry<Integer, ArchiveFolder> history : archive.folders().entrySet()) {
            Served served = Served.read(archive, history.getKey(), history.getValue(), id, asked, false);
            Origin origin = served.origin();
            boolean leadsUp = asked.first() < origin.servedFrom() && origin.firstTick() < origin.servedFrom();
            for (Run both :
                    origin.contested().within(asked.first(), asked.last()).runs()) {
                isInDoubt = true;
                held.add("history %d went on in %s after a forced switch".formatted(served.number(), both));
            }
            if (!served.ticks().isEmpty()) {
                Run span = served.ticks().span();
                isInDoubt |= leadsUp
                        || !taken.within(Math.max(span.first(), origin.firstTick()), span.last())
                                .isEmpty();
                taken.add(span.first(), span.last());
                serving.add(served);
                held.add("history %d served %s".formatted(served.number(), span));
            } else if (leadsUp && origin.clockWentBack() && !serving.isEmpty()) {
                isInDoubt = true;
                held.add("history %d may have served them again".formatted(served.number()));
            } else if (leadsUp && !served.queries().covered().isEmpty()) {
                held.add("history %d is known to have served only from tick %d"
                        .formatted(served.number(), origin.servedFrom()));
            }
        }
        if (isInDoubt || (serving.isEmpty() && !held.isEmpty())) {
            throw new BadInputException(
                    ("the cluster was restored or replaced, and it is not known which history served all of %s: %s."
                                    + " Ask for the ticks of one, or name it with --history")
                            .formatted(asked, String.join("; ", held)));
        }
        serving.sort(Comparator.comparingLong(served -> served.ticks().span().first()));
        return serving;
    }

    /** A tick that no history has is asked of the one before, which then says what it lacks. */
    private static List<Leg> legs(Archive archive, List<Served> serving, Run ticks, Measure measure)
            throws IOException {
        List<Leg> legs = new ArrayList<>();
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
                    .without(TickRanges.of(
                            Math.min(served.from(), served.origin().firstTick()), served.lastTick()))
                    .runs();
            if (!others.isEmpty()) {
                throw new BadInputException("%s is missing %s, which history %d did not serve"
                        .formatted(archive.path(), others.getFirst(), served.number()));
            }
            legs.add(new Leg(served.folder(), leg, Evidence.forResults(archive, served.folder(), leg, measure)));
            first = last + 1;
        }
        return legs;
    }

    private static BadInputException noQuery(Archive archive, List<Served> serving, long id, Run asked) {
        TickRanges unknown = TickRanges.of(asked.first(), asked.last());
        for (Served served : serving) {
            unknown = unknown.without(served.ticks());
        }
        return new BadInputException(
                unknown.isEmpty()
                        ? "the archive has no query %d in %s".formatted(id, asked)
                        : "%s is missing %s, and has no query %d in %s"
                                .formatted(archive.path(), unknown.runs().getFirst(), id, asked));
    }

    private static BadInputException several(List<StandingQuery> found, long id) {
        return new BadInputException("%d queries had the id %d in these ticks; ask for one at a time: %s"
                .formatted(found.size(), id, found.stream().map(Ride::describe).collect(Collectors.joining("; "))));
    }

    private static String describe(StandingQuery standing) {
        return "rider %d from tick %d".formatted(standing.query().rider(), standing.firstTick())
                + (standing.lastTick() == Query.FOREVER ? "" : " until " + standing.lastTick());
    }
}
