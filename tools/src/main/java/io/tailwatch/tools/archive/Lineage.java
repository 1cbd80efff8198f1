package io.tailwatch.tools.archive;

import io.tailwatch.tools.archive.TickRanges.Run;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** How an archive's histories follow each other, as of one moment. It may never have met some clusters between them. */
record Lineage(List<History> histories) {
    record History(int number, ArchiveFolder folder, ArchiveOrigin origin) {
        Holdings holdings(Run ticks) throws IOException {
            return new Holdings(origin, folder.list(), ticks.first(), ticks.last());
        }
    }

    static Lineage of(Archive archive) throws IOException {
        List<History> histories = new ArrayList<>();
        for (Map.Entry<Integer, ArchiveFolder> each : archive.folders().entrySet()) {
            histories.add(
                    new History(each.getKey(), each.getValue(), each.getValue().origin()));
        }
        return new Lineage(histories);
    }

    /** Those that led to it, the latest first. */
    List<History> before(History history) {
        List<History> line = new ArrayList<>();
        for (var next = justBefore(history.origin());
                next.isPresent();
                next = justBefore(next.get().origin())) {
            line.add(next.get());
        }
        return line;
    }

    private Optional<History> justBefore(ArchiveOrigin origin) {
        List<History> earlier = histories.stream()
                .filter(other -> other.origin().servedFrom() < origin.firstTick()
                        && other.origin().firstTick() < origin.firstTick())
                .toList();
        boolean metPredecessor = earlier.stream().anyMatch(other -> origin.succeeds(other.origin()));
        return earlier.stream()
                .filter(other -> origin.succeeds(other.origin())
                        || (origin.copies() != null
                                && (!metPredecessor
                                        || other.origin().clusterId().equals(origin.clusterId()))))
                .max(Comparator.comparingLong((History other) -> other.origin().firstTick())
                        .thenComparingInt(History::number));
    }

    /** The ticks for which its copies give what subscribers had, since their owners had its roads and window. */
    TickRanges standsInFor(History copier) {
        ArchiveOrigin origin = copier.origin();
        boolean isAlike = origin.copies() != null && origin.copies().alike();
        long from = origin.firstTick();
        ArchiveOrigin later = origin;
        List<History> line = before(copier);
        for (History history : line) {
            ArchiveOrigin owner = history.origin();
            if (!isAlike && !later.succeeds(owner)) {
                break;
            } else if (!owner.graph().equals(origin.graph()) || owner.window() != origin.window()) {
                from = Math.min(from, owner.lastTick() + 1);
                break;
            }
            from = isAlike && history.equals(line.getLast()) ? 0 : owner.firstTick();
            later = owner;
        }
        return TickRanges.of(Math.max(origin.keptFrom(), isAlike && line.isEmpty() ? 0 : from), origin.firstTick() - 1);
    }

    /** Those of some ticks that it has whole, and stands in for. */
    TickRanges copiedBy(History copier, Run ticks) throws IOException {
        TickRanges wanted = standsInFor(copier).within(ticks.first(), ticks.last());
        return wanted.isEmpty()
                ? wanted
                : copier.holdings(wanted.span()).whole().within(wanted);
    }
}
