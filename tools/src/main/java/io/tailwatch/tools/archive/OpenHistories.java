package io.tailwatch.tools.archive;

import io.tailwatch.model.wire.LogDescription;
import io.tailwatch.model.wire.LogDescription.Limit;
import io.tailwatch.tools.archive.Lineage.History;
import io.tailwatch.tools.archive.TickRanges.Run;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The histories whose clusters are still looked for. One is closed only when each tick is written or reported as missed. */
final class OpenHistories {
    /** How far another cluster goes on before a silent one is given up. No log keeps a tick for so long by default. */
    private static final int PATIENCE_TICKS = 300;

    private record Silence(String owner, long sinceTick) {}

    private final Archive archive;
    private final Report report;
    private final Map<ArchiveFolder, Silence> silences = new HashMap<>();

    OpenHistories(Archive archive, Report report) {
        this.archive = archive;
        this.report = report;
    }

    /** Of each one's cluster, and of each successor that has none of its own yet. */
    List<List<URI>> addresses() throws IOException {
        Collection<ArchiveOrigin> all = origins().values();
        List<ArchiveOrigin> withAddresses =
                all.stream().filter(origin -> origin.addresses() != null).toList();
        List<List<URI>> addresses = new ArrayList<>();
        for (ArchiveOrigin origin : all) {
            if (origin.addresses() != null) {
                addresses.add(origin.addresses());
            }
            // A successor's folder of format 4 has no addresses.
            if (!origin.isClosed() || unfoundSuccessor(origin, all).isEmpty()) {
                unfoundSuccessor(origin, withAddresses).ifPresent(handover -> addresses.add(handover.urls()));
            }
        }
        return addresses;
    }

    /** @param heard the clusters that have just answered */
    void closeSettled(List<LogDescription> heard, List<Following> followed) throws IOException {
        Map<ArchiveFolder, ArchiveOrigin> all = origins();
        Optional<LogDescription> owner = heard.reversed().stream()
                .filter(log -> !log.tenure().hasHandedOver())
                .findFirst();
        for (Map.Entry<ArchiveFolder, ArchiveOrigin> history : all.entrySet()) {
            ArchiveFolder folder = history.getKey();
            ArchiveOrigin origin = history.getValue();
            boolean isDone = origin.handover() != null
                    && followed.stream().anyMatch(each -> each.folder.equals(folder) && each.isDone());
            Optional<Limit> unfound = unfoundSuccessor(origin, all.values());
            if (origin.isClosed() || (!isDone && heard.stream().anyMatch(origin::isOf))) {
                silences.remove(folder);
            } else if ((isDone && unfound.isEmpty()) || (owner.isPresent() && hasWaitedEnough(folder, owner.get()))) {
                reportMissed(
                        folder,
                        origin,
                        isDone ? origin.contested() : TickRanges.of(origin.firstTick(), origin.lastTick()));
                if (unfound.isPresent()) {
                    reportUnfound(unfound.get(), all.values());
                }
                folder.write(origin.at(List.of()));
            }
        }
    }

    private boolean hasWaitedEnough(ArchiveFolder folder, LogDescription owner) {
        Silence silence = silences.merge(
                folder,
                new Silence(owner.cluster(), owner.fixedThrough()),
                (earlier, now) -> earlier.owner().equals(now.owner()) ? earlier : now);
        return owner.fixedThrough() - silence.sinceTick() > PATIENCE_TICKS;
    }

    private void reportMissed(ArchiveFolder folder, ArchiveOrigin origin, TickRanges unreported) throws IOException {
        ArchiveFolder.Listing files = folder.list();
        long whole = folder.reached(files);
        TickRanges missed = new TickRanges();
        for (int shard = 0; shard < origin.shards(); shard++) {
            Series series = files.get(Series.ofShard(shard));
            new Awaited(folder, shard, series, whole - PATIENCE_TICKS)
                    .runs()
                    .forEach(run -> missed.add(run.first(), run.last()));
        }
        Stream<ArchiveOrigin> itsTenures =
                origins().values().stream().filter(other -> other.clusterId().equals(origin.clusterId()));
        missed.add(whole + 1, Math.min(origin.lastTick(), lastBeforeAnyOf(itsTenures, origin.firstTick())));
        for (Run run : uncopied(missed.within(unreported))) {
            boolean isEndless = origin.handover() == null && run.last() == origin.lastTick();
            report.missed("Missed %s of cluster %s, which gives no more"
                    .formatted(isEndless ? "any ticks from " + run.first() : run, origin.clusterId()));
        }
    }

    private void reportUnfound(Limit handover, Collection<ArchiveOrigin> all) throws IOException {
        long last = lastBeforeAnyOf(all.stream(), handover.tick());
        for (Run run : uncopied(TickRanges.of(handover.tick(), last))) {
            report.missed("Missed the ticks of cluster %s, from tick %d%s, since it was never found"
                    .formatted(
                            handover.successor(),
                            run.first(),
                            run.last() == Long.MAX_VALUE - 1 ? "" : " to " + run.last()));
        }
    }

    private static long lastBeforeAnyOf(Stream<ArchiveOrigin> tenures, long fromTick) {
        return tenures.mapToLong(ArchiveOrigin::firstTick)
                        .filter(first -> first > fromTick)
                        .reduce(Long.MAX_VALUE, Math::min)
                - 1;
    }

    private List<Run> uncopied(TickRanges ticks) throws IOException {
        Lineage lineage = Lineage.of(archive);
        TickRanges rest = ticks;
        for (History copier : lineage.histories()) {
            if (!rest.isEmpty()) {
                rest = rest.without(lineage.copiedBy(copier, rest.span()));
            }
        }
        return rest.runs();
    }

    private static Optional<Limit> unfoundSuccessor(ArchiveOrigin origin, Collection<ArchiveOrigin> all) {
        return Optional.ofNullable(origin.handover())
                .filter(handover -> all.stream()
                        .noneMatch(other -> other.clusterId().equals(handover.successor())
                                && other.firstTick() == handover.tick()));
    }

    private Map<ArchiveFolder, ArchiveOrigin> origins() throws IOException {
        Map<ArchiveFolder, ArchiveOrigin> origins = new LinkedHashMap<>();
        for (ArchiveFolder folder : archive.folders().values()) {
            if (folder.exists()) {
                origins.put(folder, folder.origin());
            }
        }
        return origins;
    }
}
