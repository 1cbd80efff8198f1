package io.tailwatch.tools.archive;

import io.tailwatch.tools.archive.TickRanges.Run;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Which of some ticks a folder has undamaged, by shard. */
final class Holdings {
    /** No cluster is stopped, rolled back and started in less than this. */
    static final Duration QUICKEST_ROLLBACK = Duration.ofSeconds(2);

    private record OfShard(TickRanges held, TickRanges leapt, Map<Long, Integer> positions) {
        /** A shard that took positions was running, even if it sealed them late. */
        TickRanges stopped() {
            TickRanges empty = new TickRanges();
            positions.forEach((tick, count) -> {
                if (count == 0) {
                    empty.add(tick, tick);
                }
            });
            return leapt.within(empty);
        }
    }

    private final ArchiveOrigin origin;
    private final List<OfShard> shards;
    private final Map<Long, Integer> positions = new HashMap<>();

    Holdings(ArchiveOrigin origin, ArchiveFolder.Listing files, long fromTick, long untilTick) throws IOException {
        this.origin = origin;
        long from = Math.max(fromTick, origin.wholeFrom());
        // The ticks that were open at a stop have positions, so it shows only after them.
        long until = untilTick + Series.TICKS_A_FILE + leastSuspectTicks();
        OfShard whole = scan(files.get(Series.WHOLE_TICKS), from, until);
        shards = new ArrayList<>(Parallel.map(
                Math.max(1, origin.shards()), shard -> scan(files.get(Series.ofShard(shard)), from, until)));
        shards.forEach(shard -> shard.held().addAll(whole.held()));
        shards.forEach(shard -> shard.positions().forEach((tick, count) -> positions.merge(tick, count, Integer::sum)));
        positions.putAll(whole.positions());
    }

    private static OfShard scan(Series series, long from, long until) throws IOException {
        OfShard found = new OfShard(new TickRanges(), new TickRanges(), new HashMap<>());
        series.readPositions(from, until, frame -> {
            found.held().add(frame.tick(), frame.tick());
            found.positions().put(frame.tick(), TickCodec.size(frame.contents()));
            if (frame.kind() == ArchiveFrame.LEAPT) {
                found.leapt().add(frame.tick(), frame.tick());
            }
        });
        return found;
    }

    private long leastSuspectTicks() {
        return origin.tickMs() == 0 ? 0 : Math.ceilDiv(QUICKEST_ROLLBACK.toMillis(), origin.tickMs()) + 1;
    }

    /** The ticks of which it has every shard. */
    TickRanges whole() {
        return shards.stream().map(OfShard::held).reduce(TickRanges::within).orElseThrow();
    }

    /** The ticks that both have whole, with different numbers of positions. */
    TickRanges differingFrom(Holdings other) {
        TickRanges differing = new TickRanges();
        positions.forEach((tick, count) -> {
            if (!count.equals(other.positions.get(tick))) {
                differing.add(tick, tick);
            }
        });
        return differing.within(whole()).within(other.whole());
    }

    /** The ticks of which any shard is missing. */
    TickRanges lacking(long fromTick, long untilTick) {
        TickRanges lacking = new TickRanges();
        shards.forEach(
                shard -> lacking.addAll(TickRanges.of(fromTick, untilTick).without(shard.held())));
        return lacking;
    }

    /** The first run of these ticks that it lacks, in words. */
    Optional<Phrase> firstGap(long fromTick, long untilTick) {
        return lacking(fromTick, untilTick).runs().stream().findFirst().map(gap -> {
            List<String> lacking = IntStream.range(0, shards.size())
                    .filter(shard -> !TickRanges.of(gap.first(), gap.last())
                            .without(shards.get(shard).held())
                            .isEmpty())
                    .mapToObj(Integer::toString)
                    .toList();
            return lacking.size() == shards.size()
                    ? Phrase.of("%s", gap)
                    : Phrase.of(
                            "%s of %s %s", gap, lacking.size() == 1 ? "shard" : "shards", String.join(", ", lacking));
        });
    }

    /**
     * The ticks in which all shards stood still, unseen by the archive. That was an outage, or else
     * the servers' disks were rolled back and those ticks had positions and results.
     */
    TickRanges unseenStops() {
        List<Run> stops = shards.stream().map(OfShard::stopped).reduce(TickRanges::within).orElseThrow().runs().stream()
                .filter(stop -> stop.last() - stop.first() + 1 >= leastSuspectTicks())
                .toList();
        TickRanges suspect = new TickRanges();
        // Snapshots of several disks are not of quite one moment.
        shards.stream()
                .flatMap(shard -> shard.leapt().runs().stream())
                .filter(leap ->
                        stops.stream().anyMatch(stop -> leap.first() <= stop.first() && stop.last() <= leap.last()))
                .forEach(leap -> suspect.add(leap.first(), leap.last()));
        return suspect;
    }
}
