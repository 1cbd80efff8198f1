package io.tailwatch.kafka;

import io.tailwatch.kafka.Shipments.Origin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.connect.sink.SinkRecord;

/**
 * Stores devices' names before their positions are sent, so that no result has a vehicle whose name cannot be found. Only a new
 * device's positions wait for that. Not thread-safe.
 */
final class Naming {
    private static final Duration AGAIN_AFTER = Duration.ofDays(1);
    private static final int MOST_HELD = 100_000;

    private record Held(Position position, Origin origin) {}

    private final State state;
    private final List<Held> held = new ArrayList<>();
    private final Map<Long, String> unwritten = new HashMap<>();
    private final Set<Long> beingWritten = new HashSet<>();
    private Set<Long> named = new HashSet<>();

    /** Their names are written again when they next report. */
    private Set<Long> namedEarlier = new HashSet<>();

    private long namedSinceNanos = System.nanoTime();

    Naming(State state) {
        this.state = state;
    }

    /** False if it may be sent at once. */
    boolean holds(Position position, Origin origin) {
        long vehicle = position.vehicle();
        if (!Ids.mayBeHashed(vehicle) || named.contains(vehicle)) {
            return false;
        }
        if (!beingWritten.contains(vehicle)) {
            unwritten.put(vehicle, position.device());
        }
        if (namedEarlier.remove(vehicle)) {
            named.add(vehicle);
            return false;
        }
        return held.add(new Held(position, origin));
    }

    /** Gives the positions whose names are now stored. */
    void release(BiConsumer<Position, Origin> send) throws InterruptedException {
        while (!(beingWritten.isEmpty() && unwritten.isEmpty()) && state.write(State.A_MOMENT)) {
            named.addAll(beingWritten);
            held.stream()
                    .filter(one -> named.contains(one.position.vehicle()))
                    .forEach(one -> send.accept(one.position, one.origin));
            held.removeIf(one -> named.contains(one.position.vehicle()));
            beingWritten.clear();
            beingWritten.addAll(unwritten.keySet());
            unwritten.values().forEach(device -> state.add(Entry.ofDevice(device)));
            unwritten.clear();
        }
        if (state.hasLostEntries() || System.nanoTime() - namedSinceNanos > AGAIN_AFTER.toNanos()) {
            namedEarlier = named;
            named = new HashSet<>();
            namedSinceNanos = System.nanoTime();
        }
    }

    /** While many are held, hands over those from before that time, which can no longer be saved. */
    void letGo(long beforeMillis, Consumer<SinkRecord> owe) {
        if (isFull()) {
            held().filter(position -> position.millis() < beforeMillis)
                    .forEach(position -> owe.accept(position.record()));
            held.removeIf(one -> one.position.millis() < beforeMillis);
        }
    }

    boolean isFull() {
        return held.size() >= MOST_HELD;
    }

    int heldCount() {
        return held.size();
    }

    Stream<Position> held() {
        return held.stream().map(Held::position);
    }

    void forget(Predicate<SinkRecord> isGone) {
        held.removeIf(one -> isGone.test(one.position.record()));
    }
}
