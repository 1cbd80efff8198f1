package io.tailwatch.benchmarks.meaning;

import io.tailwatch.client.TickChooser;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Schedule;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.Snapper;
import io.tailwatch.simulator.Phones;
import io.tailwatch.simulator.Receivers;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.LongFunction;

/** What a cluster with the default close delay saves of phones' uploads, by the way in which a backend sends them. */
final class PhoneTicks {
    enum Sending {
        /** Each fix for its own tick. */
        STRICT,
        /** With {@code max_age_ms} and no tick. */
        NO_TICK,
        /** Through the client's {@code LatestFixes}. */
        LATEST_FIXES,
        /** Each for the tick 4 s after its own, as the Kafka sink does with {@code tailwatch.hold.ms}. */
        HELD
    }

    private record UnderWay(Phones.Upload upload, PositionBatch snapped) {}

    private record Saved(Set<Long> vehicles, PositionBatch.Builder positions) {}

    private static final int HELD_TICKS = 4;
    private static final Schedule SCHEDULE = Schedule.WALL;

    private final LongFunction<PositionBatch> traffic;
    private final Sending sending;
    private final Phones phones;
    private final Receivers receivers;
    private final Snapper snapper;
    private final TickChooser chooser = new TickChooser(Duration.ofSeconds(Phones.MAX_AGE_TICKS));
    private final Queue<UnderWay> underWay =
            new PriorityQueue<>(Comparator.comparingLong(one -> one.upload.arrivalMillis()));
    private final Map<Long, Saved> open = new HashMap<>();
    private long generated;
    private long arrived;
    private long counted;

    PhoneTicks(RoadGraph graph, LongFunction<PositionBatch> traffic, Sending sending, boolean overlap, long seed) {
        this.traffic = traffic;
        this.sending = sending;
        phones = new Phones(SCHEDULE.tickMillis(), overlap, seed);
        receivers = new Receivers(graph);
        snapper = new Snapper(graph);
    }

    /** Ticks must be asked for in order, from 0. */
    PositionBatch close(long tick) {
        while (generated <= tick + 1) {
            PositionBatch made = traffic.apply(generated++);
            for (Phones.Upload upload : phones.uploads(made)) {
                underWay.add(new UnderWay(
                        upload, receivers.snapped(made.slice(upload.index(), upload.index() + 1), snapper)));
            }
        }
        while (!underWay.isEmpty() && underWay.element().upload.arrivalMillis() < SCHEDULE.closeMillis(tick)) {
            UnderWay next = underWay.remove();
            arrived++;
            if (next.snapped.size() > 0) {
                save(next.upload, next.snapped, tick);
            }
        }
        PositionBatch closed = savedIn(tick).positions.build();
        open.remove(tick);
        return closed;
    }

    private void save(Phones.Upload upload, PositionBatch fix, long oldestOpen) {
        long vehicle = fix.vehicles()[0];
        long tick = switch (sending) {
            case STRICT -> fix.tick();
            case NO_TICK -> SCHEDULE.tickAt(upload.arrivalMillis());
            case HELD -> fix.tick() + HELD_TICKS;
            case LATEST_FIXES -> chooser.choose(vehicle, upload.madeMillis(), SCHEDULE, upload.arrivalMillis());
        };
        if (tick >= oldestOpen && savedIn(tick).vehicles.add(vehicle)) {
            savedIn(tick).positions.add(vehicle, fix.edgeIds()[0], fix.offsetsDm()[0]);
            counted++;
        }
    }

    private Saved savedIn(long tick) {
        return open.computeIfAbsent(tick, _ -> new Saved(new HashSet<>(), new PositionBatch.Builder(tick)));
    }

    @Override
    public String toString() {
        return String.format(Locale.ROOT, "%.1f%% of %,d uploads counted", 100.0 * counted / arrived, arrived);
    }
}
