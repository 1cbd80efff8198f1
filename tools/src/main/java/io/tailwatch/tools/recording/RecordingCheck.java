package io.tailwatch.tools.recording;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Looks for signs that a well-formed recording does not mean what it says. It reads a sound one for a few ticks only. */
public final class RecordingCheck {
    /** As Unix seconds this is the year 5138, and as milliseconds 1973. */
    private static final long FIRST_MILLIS = 100_000_000_000L;

    private static final long DAY_SECONDS = 86_400;
    private static final int SAMPLE_VEHICLES = 1000;
    private static final int ENOUGH_GAPS = 10 * SAMPLE_VEHICLES;

    private final Positions positions;
    private final List<Query> queries;
    private final RoadGraph graph;
    private final int window;
    private final long[] ticks;
    private final Long2ObjectMap<List<Query>> byRider = new Long2ObjectOpenHashMap<>();
    private final Long2LongOpenHashMap lastTicks = new Long2LongOpenHashMap();
    /** Ticks from one report of a sampled vehicle to its next. */
    private final LongArrayList gaps = new LongArrayList();

    private int shortGaps;
    private boolean riderSeen;
    private boolean riderOnRoad;
    private boolean riderLive;

    /** Leaves the positions at their start. */
    public RecordingCheck(Positions positions, List<Query> queries, RoadGraph graph, int window) throws IOException {
        this.positions = positions;
        this.queries = queries;
        this.graph = graph;
        this.window = window;
        ticks = positions.ticks();
        queries.forEach(query ->
                byRider.computeIfAbsent(query.rider(), _ -> new ArrayList<>()).add(query));
        for (int i = 0; i < ticks.length && (wantsGaps() || !(riderLive || queries.isEmpty())); i++) {
            PositionBatch batch = positions.read(ticks[i]);
            for (int row = 0; row < batch.size(); row++) {
                noteGap(batch.vehicles()[row], batch.tick());
                if (!riderLive) {
                    noteRider(batch, row);
                }
            }
        }
        positions.rewind();
    }

    private boolean wantsGaps() {
        return gaps.size() < ENOUGH_GAPS && shortGaps < SAMPLE_VEHICLES;
    }

    private void noteGap(long vehicle, long tick) {
        if (wantsGaps() && (lastTicks.size() < SAMPLE_VEHICLES || lastTicks.containsKey(vehicle))) {
            long gap = tick - lastTicks.getOrDefault(vehicle, tick);
            lastTicks.put(vehicle, tick);
            if (gap > 0) {
                gaps.add(gap);
                shortGaps += gap <= window ? 1 : 0;
            }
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

    /** Refuses ticks that look like a finer unit than the recording's, in either file. */
    public void requireWholeTicks() {
        positionsInMillis().or(this::queryInMillis).ifPresent(cause -> {
            throw new BadInputException(cause + ". To replay the ticks as they are, add --accept ticks");
        });
    }

    /** Any tick is valid, and so is any one gap. It is the usual gap that tells. */
    private Optional<String> positionsInMillis() {
        if (gaps.isEmpty()) {
            return Optional.empty();
        }
        long usual = gaps.longStream().sorted().toArray()[(gaps.size() - 1) / 2];
        boolean unixMillis = ticks[0] >= FIRST_MILLIS && usual >= 90;
        boolean countedMillis = usual >= 450 && usual <= 120_000 && gaps.size() >= 4L * lastTicks.size();
        return usual > window && (unixMillis || countedMillis)
                ? Optional.of(
                        ("the positions' ticks look like milliseconds or finer: a vehicle usually reports every %d ticks, so no "
                                        + "path of %d ticks would hold two positions. Turn them into seconds in both files")
                                .formatted(usual, window))
                : Optional.empty();
    }

    private Optional<String> queryInMillis() {
        return queries.stream()
                .filter(query -> isMillisOfRecording(query.fromTick()) || isMillisOfRecording(query.untilTick()))
                .findFirst()
                .map(query -> "query %d's ticks, %d to %d, look like milliseconds: %s"
                        .formatted(query.id(), query.fromTick(), query.untilTick(), span()));
    }

    private boolean isMillisOfRecording(long tick) {
        return tick >= FIRST_MILLIS
                && ticks.length > 0
                && tick > 100 * ticks[ticks.length - 1]
                && Math.abs(tick / 1000 - Math.clamp(tick / 1000, ticks[0], ticks[ticks.length - 1]))
                        <= 365 * DAY_SECONDS;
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
        if (!riderSeen) {
            return "no rider, such as " + queries.getFirst().rider() + ", is a vehicle in the positions";
        }
        if (!riderOnRoad) {
            return "none of the riders' positions is on a road. " + positions.whyInvalid();
        }
        Query first = queries.getFirst();
        return "the riders have no positions in or just before their queries' ticks. Query %d asks for ticks %d to %d, and %s"
                .formatted(first.id(), first.fromTick(), first.untilTick(), span());
    }

    private String span() {
        return "the positions run from tick %d to %d".formatted(ticks[0], ticks[ticks.length - 1]);
    }
}
