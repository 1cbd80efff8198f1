package io.tailwatch.tools.archive;

import io.tailwatch.model.Measure;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.tools.archive.Lineage.History;
import io.tailwatch.tools.archive.Phrase.Option;
import io.tailwatch.tools.archive.SeriesReader.Selected;
import io.tailwatch.tools.archive.TickRanges.Run;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ObjIntConsumer;

/** The positions that one cluster's results of some ticks are made from. Making it refuses unless the archive has them all, or gaps are allowed. */
final class Evidence {
    /** Some ticks, and the history in which they are read. */
    private record Source(History history, ArchiveFolder.Listing files, Holdings holdings, Run ticks) {}

    /** In the order of their ticks. */
    private final List<Source> sources = new ArrayList<>();

    private final TickRanges unseenStops = new TickRanges();
    private TickRanges lacking;

    /** A tick that the history lacks is read in an earlier one that owned it, or in a later one's copy. */
    Evidence(Lineage lineage, History history, Run ticks, Measure measure, boolean allowsGaps) throws IOException {
        ArchiveOrigin origin = history.origin();
        Run needed = new Run(origin.oldestNeededBy(ticks.first(), measure), ticks.last());
        lacking = TickRanges.of(needed.first(), needed.last());
        take(history, lacking);
        List<History> owners = new ArrayList<>(List.of(history));
        for (History earlier : lineage.before(history)) {
            if (!earlier.origin().graph().equals(origin.graph())) {
                break;
            }
            take(
                    earlier,
                    TickRanges.of(0, owners.getLast().origin().firstTick() - 1)
                            .without(earlier.origin().contested()));
            owners.add(earlier);
        }
        for (History later : lineage.histories()) {
            List<History> line = lineage.before(later);
            int steps = line.stream().map(History::number).toList().indexOf(history.number());
            if (steps >= 0 && later.origin().graph().equals(origin.graph())) {
                History successor = steps == 0 ? later : line.get(steps - 1);
                take(
                        later,
                        lineage.standsInFor(later)
                                .within(0, successor.origin().firstTick() - 1)
                                .without(origin.contested()));
            }
        }
        if (!lacking.isEmpty() && !allowsGaps) {
            throw missing(history, lacking.runs().getFirst(), needed);
        }
        for (Source source : sources) {
            unseenStops.addAll(source.holdings()
                    .unseenStops()
                    .within(source.ticks().first(), source.ticks().last())
                    .within(ticks.first(), ticks.last()));
        }
        if (!unseenStops.isEmpty() && !allowsGaps) {
            throw new CaseRefusal(
                    "no shard was running in %s, and the archive did not see them stop. If the servers' disks were rolled"
                            + " back, those ticks have lost their positions. Ask for the ticks before or after, or give %s",
                    unseenStops.runs().getFirst(), Option.PARTIAL);
        }
        TickRanges rest = lacking;
        for (History owner : owners) {
            TickRanges its =
                    rest.within(owner.origin().firstTick(), owner.origin().lastTick());
            for (Run gap : its.runs()) {
                sources.add(new Source(owner, owner.folder().list(), owner.holdings(gap), gap));
            }
            rest = rest.without(its);
        }
        for (Run gap : rest.runs()) {
            sources.add(new Source(history, history.folder().list(), history.holdings(gap), gap));
        }
        sources.sort(Comparator.comparingLong(source -> source.ticks().first()));
    }

    private static CaseRefusal missing(History history, Run gap, Run needed) throws IOException {
        return new CaseRefusal(
                Parts.areIn(history.folder().list(), gap)
                        ? "%s is missing %s, and these results need %s. It has what the surviving servers held of them, which %s reads"
                        : "%s is missing %s, and these results need %s. Ask for another time, or use %s",
                history.folder().path(),
                history.holdings(gap).firstGap(gap.first(), gap.last()).orElseGet(() -> Phrase.of("%s", gap)),
                needed,
                Option.PARTIAL);
    }

    /** The needed ticks that no history is known to have whole. */
    TickRanges gaps() {
        return new TickRanges().addAll(lacking).addAll(unseenStops);
    }

    private void take(History history, TickRanges allowed) throws IOException {
        TickRanges wanted = lacking.within(allowed);
        if (!wanted.isEmpty()) {
            Holdings holdings = history.holdings(wanted.span());
            ArchiveFolder.Listing files = history.folder().list();
            TickRanges taken = holdings.whole().within(wanted);
            taken.runs().forEach(run -> sources.add(new Source(history, files, holdings, run)));
            lacking = lacking.without(taken);
        }
    }

    /** The most that one thread reads before it starts afresh. */
    long bytesOfAFileEach(Run ticks) throws IOException {
        long most = 1;
        for (Source source : sources) {
            long bytes = 0;
            for (Series series : source.files().byName().values()) {
                long largest = 0;
                for (Path file : series.filesOf(ticks.first(), ticks.last()).values()) {
                    largest = Math.max(largest, Files.size(file));
                }
                bytes += largest;
            }
            most = Math.max(most, bytes);
        }
        return most;
    }

    /** Visits every one of these ticks in order, with how many positions it has in all. From any thread. */
    void read(Run ticks, Selection wanted, ObjIntConsumer<PositionBatch> visitor) throws IOException {
        for (Source source : sources) {
            long fromTick = Math.max(ticks.first(), source.ticks().first());
            read(source, fromTick, Math.min(ticks.last(), source.ticks().last()), wanted, visitor);
        }
    }

    private void read(
            Source source, long fromTick, long untilTick, Selection wanted, ObjIntConsumer<PositionBatch> visitor)
            throws IOException {
        List<SeriesReader> shards = new ArrayList<>();
        try (SeriesReader whole = new SeriesReader(source.files().get(Series.WHOLE_TICKS), wanted)) {
            for (int shard = 0; shard < Math.max(1, source.history().origin().shards()); shard++) {
                shards.add(new SeriesReader(source.files().get(Series.ofShard(shard)), wanted));
            }
            for (long tick = fromTick; tick <= untilTick; tick++) {
                Optional<Selected> ofEarlierFormat = whole.read(tick);
                List<Selected> parts = ofEarlierFormat.isPresent()
                        ? List.of(ofEarlierFormat.get())
                        : ofShards(source, shards, tick, wanted);
                visitor.accept(
                        PositionBatch.join(
                                tick, parts.stream().map(Selected::positions).toList()),
                        parts.stream().mapToInt(Selected::all).sum());
            }
        } finally {
            for (SeriesReader shard : shards) {
                shard.close();
            }
        }
    }

    private List<Selected> ofShards(Source source, List<SeriesReader> shards, long tick, Selection wanted) {
        return Parallel.map(shards.size(), shard -> {
            Optional<Selected> whole = shards.get(shard).read(tick);
            return whole.isPresent() ? whole.get() : part(source, shard, tick, wanted);
        });
    }

    private Selected part(Source source, int shard, long tick, Selection wanted) throws IOException {
        if (!lacking.contains(tick)) {
            throw new IOException("files of " + source.history().folder().path() + " changed while they were read");
        }
        try (SeriesReader parts = new SeriesReader(source.files().get(Series.ofParts(shard)), wanted)) {
            return parts.read(tick).orElseGet(() -> new Selected(new PositionBatch.Builder(tick).build(), 0));
        }
    }
}
