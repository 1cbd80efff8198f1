package io.tailwatch.tools.recording;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/** Looks for signs that a well-formed recording does not mean what it says. It reads a sound one for a few ticks only. */
public final class RecordingCheck {
    /** What a user may insist on. */
    public enum Doubt {
        TICKS,
        OFFSETS,
        PLACES,
        BEARINGS,
        GAPS,
        INVALID
    }

    /** As Unix seconds this is the year 5138, and as milliseconds 1973. */
    private static final long FIRST_MILLIS = 100_000_000_000L;

    /** From here on a 32-bit float skips whole numbers. Smaller ticks are counts, not times. */
    private static final long FIRST_ROUNDED = 1L << 24;

    private static final long DAY_SECONDS = 86_400;
    private static final int FEWEST_OFFSETS = 10;
    private static final int LONG_EDGE_DM = 100;

    private final Positions positions;
    private final List<Query> queries;
    private final RoadGraph graph;
    private final int window;
    private final long[] ticks;
    private final Long2ObjectMap<List<Query>> byRider = new Long2ObjectOpenHashMap<>();
    private final Pace pace;
    private final IntSummaryStatistics offsetsOnLongEdges = new IntSummaryStatistics();
    private boolean offsetsSpanEdges;
    private boolean riderSeen;
    private boolean riderOnRoad;
    private boolean riderLive;

    /** Leaves the positions at their start. */
    public RecordingCheck(Positions positions, List<Query> queries, RoadGraph graph, int window) throws IOException {
        this.positions = positions;
        this.queries = queries;
        this.graph = graph;
        this.window = window;
        NamesCheck.require(queries, positions);
        ticks = positions.ticks();
        pace = new Pace(graph);
        queries.forEach(query ->
                byRider.computeIfAbsent(query.rider(), _ -> new ArrayList<>()).add(query));
        for (int i = 0; i < ticks.length && (pace.wantsMore() || !(riderLive || queries.isEmpty())); i++) {
            PositionBatch batch = positions.read(ticks[i]);
            for (int row = 0; row < batch.size(); row++) {
                if (pace.wantsMore() && pace.samples(batch.vehicles()[row])) {
                    sample(batch, row);
                }
                if (!riderLive) {
                    noteRider(batch, row);
                }
            }
        }
        positions.rewind();
    }

    private void sample(PositionBatch batch, int row) {
        long point = graph.point(batch.edgeIds()[row], batch.offsetsDm()[row]);
        if (point == Point.NONE) {
            return;
        }
        pace.add(batch.vehicles()[row], batch.tick(), point);
        int lengthDm = graph.lengthDm(Point.edge(point));
        // A share of an edge is at most 1, and kilometres are at most a thousandth of its metres.
        offsetsSpanEdges |= Point.offset(point) > Math.max(10, Math.ceilDiv(lengthDm, 1000));
        if (lengthDm >= LONG_EDGE_DM) {
            offsetsOnLongEdges.accept(Point.offset(point));
        }
    }

    private void noteRider(PositionBatch batch, int row) {
        List<Query> asked = byRider.get(batch.vehicles()[row]);
        riderSeen |= asked != null;
        if (asked != null && graph.point(batch.edgeIds()[row], batch.offsetsDm()[row]) != Point.NONE) {
            riderOnRoad = true;
            riderLive = asked.stream()
                    .anyMatch(query -> batch.tick() > query.fromTick() - window && batch.tick() <= query.untilTick());
        }
    }

    /** Refuses times and offsets that cannot be ticks and metres, and an export that lacks ticks which a query needs. */
    public void requireCredible(Set<Doubt> accepted) {
        for (Doubt doubt : Doubt.values()) {
            refuse(doubt, positions.sign(doubt), accepted);
        }
        refuse(Doubt.OFFSETS, offsetsInAnotherUnit().or(pace::whyOffsetsAreMisread), accepted);
        refuse(
                Doubt.TICKS,
                ticksTooFine().or(this::ticksRounded).or(this::clockDigits).or(this::queryInMillis),
                accepted);
        refuse(Doubt.GAPS, gap(), accepted);
    }

    /** Refuses a recording of which the results would rest on the lesser part. */
    public void requireMostValid(long invalid, Set<Doubt> accepted) {
        if (2 * invalid > positions.count()) {
            String cause = String.format(
                    Locale.ROOT,
                    "%,d of the %,d positions are invalid. %s",
                    invalid,
                    positions.count(),
                    positions.whyInvalid().replaceFirst("\\.$", ""));
            refuse(Doubt.INVALID, Optional.of(cause), accepted);
        }
    }

    private static void refuse(Doubt doubt, Optional<String> cause, Set<Doubt> accepted) {
        if (cause.isPresent() && !accepted.contains(doubt)) {
            throw new BadInputException("%s. To replay the recording as it is, add --accept %s"
                    .formatted(cause.get(), doubt.name().toLowerCase(Locale.ROOT)));
        }
    }

    private Optional<String> offsetsInAnotherUnit() {
        return !offsetsSpanEdges
                        && offsetsOnLongEdges.getCount() >= FEWEST_OFFSETS
                        && (offsetsOnLongEdges.getMin() < offsetsOnLongEdges.getMax()
                                || positions.vanishingOffsets() >= FEWEST_OFFSETS)
                ? Optional.of(
                        "no offset is over 1 m, or a thousandth of a longer edge: they look like shares of an edge, "
                                + "kilometres or degrees, but must be metres")
                : Optional.empty();
    }

    private Optional<String> ticksTooFine() {
        return pace.isImpossible()
                ? Optional.of(
                        ("the ticks look like milliseconds or finer: the vehicles that travel make under %s m a tick. "
                                        + "Turn them into seconds in both files")
                                .formatted(Pace.LEAST_METRES_A_TICK))
                : Optional.empty();
    }

    /** A vehicle that reports ten times a second has conflicts too, but its ticks are not all round numbers. */
    private Optional<String> ticksRounded() {
        long step = Arrays.stream(ticks)
                .mapToObj(BigInteger::valueOf)
                .reduce(BigInteger.ZERO, BigInteger::gcd)
                .longValue();
        return pace.isCrowdedIntoTicks() && ticks[0] >= FIRST_ROUNDED && (ticks.length > 1 ? step > 1 : isRound(step))
                ? Optional.of(
                        ("most rows are in conflict, and the ticks, such as %d, are all round numbers: the times look "
                                        + "rounded, as by a 32-bit float or to whole minutes. Write them with every second")
                                .formatted(ticks[0]))
                : Optional.empty();
    }

    private static boolean isRound(long tick) {
        return tick % 60 == 0 || tick % 100 == 0 || tick % 128 == 0;
    }

    /** A slot of a query's first tick can need a position from two windows before it, or three for a trail. */
    private Optional<String> gap() {
        return queries.stream()
                .flatMap(query -> positions.gapIn(oldestNeededBy(query), query.untilTick()).stream()
                        .map(gap ->
                                "%s, and query %s needs them. The file is an export, which ends every tick with an empty batch: export from=%d&until=%d"
                                        .formatted(
                                                gap,
                                                QueriesFile.shown(query),
                                                Math.max(0, oldestNeededBy(query)),
                                                query.untilTick())))
                .findFirst();
    }

    private long oldestNeededBy(Query query) {
        return query.measure().oldestNeededBy(query.fromTick(), window);
    }

    /** Speeds miss these, as only one step in sixty is wrong. Read as a clock, that step is like the others. */
    private Optional<String> clockDigits() {
        if (ticks.length == 0
                || ticks[0] < 10_000
                || Arrays.stream(ticks).anyMatch(t -> t % 100 > 59 || t / 100 % 100 > 59 || t / 10_000 % 100 > 23)) {
            return Optional.empty();
        }
        long longestWithinMinute = 0;
        long shortestAcrossMinutes = Long.MAX_VALUE;
        for (int i = 1; i < ticks.length; i++) {
            long seconds = Math.floorMod(secondOfDay(ticks[i]) - secondOfDay(ticks[i - 1]), DAY_SECONDS);
            if (ticks[i] / 100 == ticks[i - 1] / 100) {
                longestWithinMinute = Math.max(longestWithinMinute, seconds);
            } else if (seconds > 0) {
                shortestAcrossMinutes = Math.min(shortestAcrossMinutes, seconds);
            }
        }
        return shortestAcrossMinutes <= longestWithinMinute
                ? Optional.of(("the ticks, such as %d, look like the digits of a clock, as in yyyymmddhhmmss. "
                                + "Write them as Unix seconds or ISO 8601 times in both files")
                        .formatted(ticks[0]))
                : Optional.empty();
    }

    private static long secondOfDay(long digits) {
        return digits / 10_000 % 100 * 3600 + digits / 100 % 100 * 60 + digits % 100;
    }

    private Optional<String> queryInMillis() {
        return queries.stream()
                .filter(query -> ticks.length > 0
                        && query.untilTick() >= Math.max(FIRST_MILLIS, 100 * ticks[ticks.length - 1])
                        && query.untilTick() <= 10_000 * (double) ticks[ticks.length - 1])
                .findFirst()
                .map(query -> "query %s's ticks, %d to %d, look like milliseconds: %s"
                        .formatted(QueriesFile.shown(query), query.fromTick(), query.untilTick(), span()));
    }

    /** A warning if some positions lie over a year from every query, as those of a receiver with a wrong date do. */
    public Optional<String> strayTicks() {
        long from = queries.stream().mapToLong(Query::fromTick).min().orElse(0);
        long until = queries.stream().mapToLong(Query::untilTick).max().orElse(Positions.MAX_TICK);
        return Arrays.stream(ticks)
                .filter(tick -> Math.abs(tick - Math.clamp(tick, from, until)) > 365 * DAY_SECONDS)
                .mapToObj(tick ->
                        "the positions of tick %d lie %d days from every query, and so are in no result. A device's date may be wrong."
                                .formatted(tick, Math.abs(tick - Math.clamp(tick, from, until)) / DAY_SECONDS))
                .findFirst();
    }

    /** A warning for each rider and excluded vehicle that has no position, or may be another than was meant. */
    public List<String> doubtfulIds() throws IOException {
        return NamesCheck.warnings(queries, positions);
    }

    /** Refuses a recording whose every result is {@code no_path}, with the likely cause. */
    public void requireLiveRider() {
        if (!riderLive && !queries.isEmpty()) {
            throw new BadInputException("no query's rider is ever live: " + whyNoRiderIsLive());
        }
    }

    private String whyNoRiderIsLive() {
        if (ticks.length == 0) {
            return "there are no positions";
        }
        Query first = queries.getFirst();
        if (!riderSeen) {
            return "no rider, such as "
                    + QueriesFile.shown(first.rider(), first.names().rider()) + ", is a vehicle in the positions";
        }
        if (!riderOnRoad) {
            return "none of the riders' positions is on a road. " + positions.whyInvalid();
        }
        return "the riders have no positions in or just before their queries' ticks. Query %s asks for ticks %d to %d, and %s"
                .formatted(QueriesFile.shown(first), first.fromTick(), first.untilTick(), span());
    }

    private String span() {
        return "the positions run from tick %d to %d".formatted(ticks[0], ticks[ticks.length - 1]);
    }
}
