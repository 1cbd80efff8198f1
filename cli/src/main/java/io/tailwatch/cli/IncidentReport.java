package io.tailwatch.cli;

import io.tailwatch.client.Sighting;
import io.tailwatch.model.Names;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import io.tailwatch.tools.archive.Hole;
import io.tailwatch.tools.archive.Incident;
import io.tailwatch.tools.archive.Wording;
import io.tailwatch.tools.names.AbsentIds;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What an incident's results show, and why they might miss a follower, in words. */
final class IncidentReport {
    private static final int MOST_HOLES = 20;

    private IncidentReport() {}

    /** @param table sets out the vehicles that were listed */
    static String of(
            Incident incident,
            List<Result> results,
            Incident.Findings findings,
            Wording wording,
            Function<List<Sighting>, String> table) {
        List<String> gaps = incident.gaps(wording);
        // With no whole tick, nobody can be said to have no position.
        List<String> absences =
                findings.fewest().isPresent() ? findings.absent().warnings() : List.of();
        return exclusions(incident.query(), findings.absent())
                + lines("Warning: %s%n", absences.stream())
                + summary(results, findings.sightings(), table)
                + lines(
                        "The thinnest tick that these results depend on had %s positions.%n",
                        findings.fewest().stream().boxed())
                + warning(findings.holes(), wording)
                + lines(
                        "The archive lacks all or part of %s. Results that need them are incomplete, and may miss a follower.%n",
                        gaps.stream())
                + (incident.isCutShort()
                        ? "Warning: the archive's record so far ends at %s. Nothing is known of any later time.%n"
                                .formatted(wording.moment(incident.untilTick()))
                        : "");
    }

    private static String lines(String format, Stream<?> subjects) {
        return subjects.map(format::formatted).collect(Collectors.joining());
    }

    private static String exclusions(Query query, AbsentIds absent) {
        List<Long> leftOut =
                query.exclude().stream().filter(number -> !absent.has(number)).toList();
        return leftOut.isEmpty()
                ? ""
                : leftOut.stream()
                        .map(number -> EvidenceTable.shown(
                                number,
                                query.names().exclude().stream()
                                        .filter(name -> Names.number(name) == number)
                                        .findFirst()
                                        .orElse(null)))
                        .collect(Collectors.joining(", ", "Left out of the results: ", ".\n"));
    }

    private static String summary(
            List<Result> results, List<Sighting> sightings, Function<List<Sighting>, String> table) {
        long unseen = results.stream()
                .filter(result -> result.status() == Status.NO_PATH)
                .count();
        if (unseen == results.size()) {
            return "The rider has no position in these ticks. Check the id and the time: this is no all-clear.\n";
        }
        long incomplete = results.stream()
                .filter(result -> result.status() == Status.INCOMPLETE)
                .count();
        String leftOut = incomplete == 0
                ? ""
                : "%d of the %d results are incomplete. Their vehicles are in the files, and not counted here.%n"
                        .formatted(incomplete, results.size());
        String listed = sightings.isEmpty()
                ? "No vehicle was listed%s, which is no proof of safety.\n"
                        .formatted(incomplete == 0 ? "" : " in an exact result")
                : table.apply(sightings) + "Strangers who share the rider's route stay listed too.\n";
        return unseen == 0
                ? leftOut + listed
                : leftOut + listed + "The rider had no path in %d of the %d ticks.%n".formatted(unseen, results.size());
    }

    private static String warning(List<Hole> holes, Wording wording) {
        if (holes.isEmpty()) {
            return "";
        }
        String longest = holes.stream()
                .sorted(Comparator.comparingLong(hole -> hole.firstTick() - hole.lastTick()))
                .limit(MOST_HOLES)
                .sorted(Comparator.comparingLong(Hole::firstTick))
                .map(hole -> "  " + hole.in(wording) + "\n")
                .collect(Collectors.joining());
        return "These ticks had under half of the usual positions, so results of them and of the windows after may miss a follower:\n"
                + longest
                + (holes.size() > MOST_HOLES
                        ? "  and %d more stretches, none longer%n".formatted(holes.size() - MOST_HOLES)
                        : "");
    }
}
