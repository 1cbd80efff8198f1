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
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;

/**
 * Stores devices' names before their positions are sent, so that no result has a vehicle whose name cannot be found. Only a new
 * device's positions wait for that. A device whose id is another's is refused. Not thread-safe.
 */
final class Naming {
    private static final Duration AGAIN_AFTER = Duration.ofDays(1);
    private static final Duration PAUSE_AFTER_REFUSAL = Duration.ofSeconds(10);
    private static final int MOST_HELD = 100_000;

    private record Held(Position position, Origin origin) {}

    private final State state;
    private final Consumer<Position> refuse;
    private final Holders holders = new Holders();
    private final Outage refusal =
            new Outage("the right to read other tasks' names, which tell two devices with one hash apart");
    private final List<Held> held = new ArrayList<>();
    private final Map<Long, String> unwritten = new HashMap<>();
    private final Set<Long> beingWritten = new HashSet<>();
    private Set<Long> named = new HashSet<>();

    /** Their names are written again when they next report. */
    private Set<Long> namedEarlier = new HashSet<>();

    private long namedSinceNanos = System.nanoTime();

    private boolean reads;
    private long nextReadNanos = System.nanoTime();

    Naming(State state, Consumer<Position> refuse) {
        this.state = state;
        this.refuse = refuse;
    }

    /** False if it may be sent at once. */
    boolean holds(Position position, Origin origin) {
        long vehicle = position.vehicle();
        if (refuses(position)) {
            return true;
        }
        if (!Ids.mayBeHashed(vehicle) || named.contains(vehicle)) {
            return false;
        }
        if (!beingWritten.contains(vehicle)) {
            unwritten.putIfAbsent(vehicle, position.device());
        }
        if (namedEarlier.remove(vehicle)) {
            named.add(vehicle);
            return false;
        }
        return held.add(new Held(position, origin));
    }

    private boolean refuses(Position position) {
        boolean excluded = holders.excludes(position.device(), position.vehicle());
        if (excluded) {
            refuse.accept(position);
        }
        return excluded;
    }

    /** Gives the positions whose names are now stored. */
    void release(BiConsumer<Position, Origin> send) throws InterruptedException {
        readNamesIfAllowed();
        while (!(beingWritten.isEmpty() && unwritten.isEmpty()) && state.write(State.A_MOMENT)) {
            named.addAll(beingWritten);
            held.removeIf(one -> refuses(one.position));
            held.stream()
                    .filter(one -> named.contains(one.position.vehicle()))
                    .forEach(one -> send.accept(one.position, one.origin));
            held.removeIf(one -> named.contains(one.position.vehicle()));
            beingWritten.clear();
            if (unwritten.entrySet().removeIf(name -> holders.excludes(name.getValue(), name.getKey()))) {
                // The id's holder may be waiting too.
                held.forEach(one -> unwritten.putIfAbsent(one.position.vehicle(), one.position.device()));
            }
            beingWritten.addAll(unwritten.keySet());
            unwritten.values().forEach(holders::note);
            unwritten.values().forEach(device -> state.add(Entry.ofDevice(device)));
            unwritten.clear();
        }
        if (state.hasLostEntries() || System.nanoTime() - namedSinceNanos > AGAIN_AFTER.toNanos()) {
            namedEarlier = named;
            named = new HashSet<>();
            namedSinceNanos = System.nanoTime();
        }
    }

    /** 0.5.0 only wrote here. A fleet's positions must not stop for want of a right that it never needed. */
    private void readNamesIfAllowed() throws InterruptedException {
        try {
            readNames();
        } catch (ConnectException e) {
            if (!(e.getCause() instanceof AuthorizationException)) {
                throw e;
            }
            refusal.note(String.valueOf(e.getMessage()));
            nextReadNanos = System.nanoTime() + PAUSE_AFTER_REFUSAL.toNanos();
        }
    }

    /** A week's entries may take minutes to read. Positions wait for one attempt, and the rest gets a quarter of the time. */
    private void readNames() throws InterruptedException {
        long start = System.nanoTime();
        if (!reads && !unwritten.isEmpty()) {
            reads = true;
            state.catchUp(this::learn);
        } else if (reads && start - nextReadNanos >= 0) {
            state.readOn(this::learn);
            nextReadNanos = start + 4 * (System.nanoTime() - start);
        }
    }

    private void learn(Entry entry) {
        if (entry.device() != null) {
            long vehicle = holders.note(entry.device());
            // A source shows the name that was stored last, so the holder's is written again.
            if (holders.excludes(entry.device(), vehicle) && named.remove(vehicle)) {
                namedEarlier.add(vehicle);
            }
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
