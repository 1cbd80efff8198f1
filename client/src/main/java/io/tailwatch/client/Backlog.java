package io.tailwatch.client;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * The old batches that wait for another attempt, and how many threads work on them. Ticks take turns, and a tick's batches
 * are grouped anew each time, so a round takes few requests however small the batches are.
 */
final class Backlog {
    private static final int MOST_WORKERS = 32;

    private final NavigableMap<Payload.Kind, Set<Delivery>> waiting =
            new TreeMap<>(Comparator.comparingLong(Payload.Kind::tick)
                    .thenComparing(Payload.Kind::isOnEdges)
                    .thenComparingLong(Payload.Kind::maxAgeMillis));
    private final Set<Payload.Kind> inTurn = new LinkedHashSet<>();
    private int workers;

    synchronized void add(Delivery batch) {
        if (!batch.hasEnded()) {
            waiting.computeIfAbsent(batch.kind, kind -> new LinkedHashSet<>()).add(batch);
            inTurn.add(batch.kind);
        }
    }

    synchronized void remove(Delivery batch) {
        Set<Delivery> alike = waiting.get(batch.kind);
        if (alike != null && alike.remove(batch) && alike.isEmpty()) {
            waiting.remove(batch.kind);
            inTurn.remove(batch.kind);
        }
    }

    synchronized Optional<Delivery> oldestBefore(long tick) {
        return Optional.ofNullable(waiting.firstEntry())
                .filter(oldest -> oldest.getKey().tick() < tick)
                .map(oldest -> oldest.getValue().iterator().next());
    }

    /** If true, the caller must {@link #take} until it gets nothing. */
    synchronized boolean hire() {
        boolean isNeeded = !waiting.isEmpty() && workers < MOST_WORKERS;
        workers += isNeeded ? 1 : 0;
        return isNeeded;
    }

    /** The batches for one request. */
    synchronized List<Delivery> take() {
        List<Delivery> taken = new ArrayList<>();
        if (waiting.isEmpty()) {
            workers--;
            return taken;
        }
        Payload.Kind kind = inTurn.iterator().next();
        inTurn.remove(kind);
        Set<Delivery> alike = Objects.requireNonNull(waiting.remove(kind));
        int size = 0;
        for (Iterator<Delivery> each = alike.iterator(); each.hasNext(); each.remove()) {
            Delivery next = each.next();
            size += next.unsettled();
            if (size > Bundle.MAX_POSITIONS && !taken.isEmpty()) {
                waiting.put(kind, alike);
                inTurn.add(kind);
                break;
            }
            taken.add(next);
        }
        return taken;
    }
}
