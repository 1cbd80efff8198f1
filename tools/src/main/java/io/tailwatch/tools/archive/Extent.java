package io.tailwatch.tools.archive;

import io.tailwatch.tools.archive.Phrase.Moment;
import io.tailwatch.tools.archive.TickRanges.Run;
import java.io.IOException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;

/** Where an archive's record begins and ends. A tick beyond the end is no gap: it may not have happened yet. */
final class Extent {
    private record Held(ArchiveOrigin origin, ArchiveFolder.Listing files) {}

    private final Archive archive;
    private final long first;
    private final long last;

    /** The first tick that has not begun. */
    private final long toCome;

    private Extent(Archive archive, long first, long last, long toCome) {
        this.archive = archive;
        this.first = first;
        this.last = last;
        this.toCome = toCome;
    }

    /** Of the histories whose ticks are like the asked ones. It refuses if those lie wholly outside. */
    static Extent around(Archive archive, OptionalInt only, Run asked) throws IOException {
        List<Held> all = new ArrayList<>();
        for (Lineage.History history : Lineage.of(archive).histories()) {
            var held = new Held(history.origin(), history.folder().list());
            if (only.orElse(history.number()) == history.number()
                    && !held.files.byName().isEmpty()) {
                all.add(held);
            }
        }
        if (all.isEmpty()) {
            return new Extent(archive, 0, Long.MAX_VALUE, Long.MAX_VALUE);
        }
        ArchiveOrigin nearest = all.stream()
                .min(Comparator.comparingLong(held -> Math.abs(held.files.firstTick() - asked.first())))
                .orElseThrow()
                .origin;
        all.removeIf(held -> held.origin.tickMs() != nearest.tickMs() && held.origin.tickMs() * nearest.tickMs() > 0);
        long last = -1;
        for (Held held : all.reversed()) {
            last = last >= asked.last() ? last : Math.max(last, held.files.lastTickUpTo(asked.last()));
        }
        var extent = new Extent(
                archive,
                all.stream().mapToLong(held -> held.files.firstTick()).min().orElseThrow(),
                last,
                nearest.wallClock() ? InstantSource.system().millis() / nearest.tickMs() + 1 : Long.MAX_VALUE);
        extent.requireSomeOf(asked);
        return extent;
    }

    private void requireSomeOf(Run asked) {
        if (asked.last() < first) {
            throw new CaseRefusal(
                    "%s is missing %s. Its record begins at %s: anything older has expired, or was never archived. Ask for a later time",
                    archive.path(), asked, new Moment(first));
        }
        if (asked.first() > last) {
            throw beyond(asked, Phrase.of("Ask for an earlier time"));
        }
    }

    /** The ticks up to the end, if the rest may be left out. */
    Run limit(Run ticks, boolean allowsGaps) {
        // The earliest fault is the one to name, and the legs find that.
        if (ticks.first() < first && !allowsGaps) {
            return ticks;
        }
        if (ticks.last() > last && !allowsGaps) {
            throw beyond(
                    new Run(last + 1, ticks.last()), Phrase.of("Ask until then, or use %s", Phrase.Option.PARTIAL));
        }
        return new Run(ticks.first(), Math.min(ticks.last(), last));
    }

    private CaseRefusal beyond(Run ticks, Phrase advice) {
        String cause = ticks.first() >= toCome
                ? ", which has not happened yet"
                : ticks.last() >= toCome ? ", whose end has not happened yet" : "";
        return new CaseRefusal(
                "%s is missing %s%s, and its record so far ends at %s. %s",
                archive.path(), ticks, cause, new Moment(last), advice);
    }
}
