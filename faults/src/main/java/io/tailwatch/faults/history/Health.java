package io.tailwatch.faults.history;

import io.tailwatch.model.Outcome;
import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.PositionBatchCodec;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** At which ticks each server did its whole job: it saved a new position, and gave a feed with nothing stale. */
public final class Health implements Consumer<Event> {
    /** How long the cluster may take to be exact again, once a fault has ended. */
    public static final Duration RECOVERY_LIMIT = Duration.ofSeconds(60);

    public static final int TICKS_IN_A_ROW = 3;

    /** Once every window is whole. */
    private static final int TICKS_TO_BE_EXACT = 10;

    private record Turn(int server, long tick) {}

    private final Map<Long, Integer> serverOfFeedStream = new HashMap<>();
    private final Set<Turn> saved = new HashSet<>();
    private final Set<Turn> fresh = new HashSet<>();

    private final Set<Turn> freshButForTrails = new HashSet<>();
    private final TrailQueries trails = new TrailQueries();
    private volatile int setupWindow;
    private final List<Event.Renewed> renewals = new CopyOnWriteArrayList<>();

    @Override
    public void accept(Event event) {
        trails.accept(event);
        switch (event) {
            case Event.Setup setup -> setupWindow = setup.window();
            case Event.Opened opened
            when opened.topic().wholeFeed() && opened.exchange().isOk() -> note(opened);
            case Event.Received received -> note(received);
            case Event.Sent sent
            when sent.purpose() == Event.Purpose.PROBE
                    && RecordedReplies.outcomes(sent.exchange(), 1)[0] == Outcome.ACCEPTED -> note(sent);
            case Event.Renewed renewed -> renewals.add(renewed);
            default -> {}
        }
    }

    private synchronized void note(Event.Opened opened) {
        serverOfFeedStream.put(opened.stream(), opened.exchange().server());
    }

    private synchronized void note(Event.Received received) {
        Integer server = serverOfFeedStream.get(received.stream());
        if (server != null && !received.data().contains("\"stale\"")) {
            fresh.add(new Turn(server, received.id()));
        } else if (server != null && trails.areAllThatIsStaleIn(received)) {
            freshButForTrails.add(new Turn(server, received.id()));
        }
    }

    private synchronized void note(Event.Sent sent) {
        saved.add(new Turn(
                sent.exchange().server(),
                PositionBatchCodec.decode(sent.batch()).tick()));
    }

    /** The last tick at which servers may become well after a fault. A generation that began in it must first fill its window. */
    public long recoveryLimit(Event.Fault fault, Schedule schedule, int window) {
        long limit = schedule.tickAt(fault.toMs() + RECOVERY_LIMIT.toMillis());
        long from = schedule.tickAt(fault.fromMs());
        return renewals.stream()
                .filter(renewed -> renewed.firstTick() >= from && renewed.firstTick() <= limit)
                .mapToLong(renewed -> renewed.wholeFrom(window) + TICKS_TO_BE_EXACT)
                .reduce(limit, Math::max);
    }

    /** The first tick in this range that begins three in a row at which all these servers were well. */
    public synchronized OptionalLong firstWell(long fromTick, long toTick, List<Integer> servers) {
        return LongStream.rangeClosed(fromTick, toTick)
                .filter(first -> LongStream.range(first, first + TICKS_IN_A_ROW)
                        .allMatch(tick -> unwell(tick, servers).isEmpty()))
                .findFirst();
    }

    public synchronized List<Integer> unwell(long tick, List<Integer> servers) {
        return servers.stream()
                .filter(server -> !saved.contains(new Turn(server, tick)) || !wasFresh(new Turn(server, tick)))
                .toList();
    }

    private boolean wasFresh(Turn turn) {
        return fresh.contains(turn) || (freshButForTrails.contains(turn) && lacksTrails(turn.tick));
    }

    private boolean lacksTrails(long tick) {
        return renewals.stream().anyMatch(renewed -> renewed.cutsTrailsAt(tick, setupWindow));
    }

    /** Whether it is a trail query's, from the ticks in which a new generation has a window for the others but none for trails. */
    public boolean awaitsWholeTrail(Result result) {
        return trails.has(result.query())
                && renewals.stream()
                        .anyMatch(renewed -> result.tick() >= renewed.wholeFrom(setupWindow)
                                && renewed.cutsTrailsAt(result.tick(), setupWindow));
    }
}
