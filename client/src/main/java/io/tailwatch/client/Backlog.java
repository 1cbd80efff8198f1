package io.tailwatch.client;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The old batches that wait for another attempt, and how many threads work on them. Ticks take turns, and a tick's batches
 * are grouped anew each time, so a round takes few requests however small the batches are.
 */
final class Backlog {
    private static final int MOST_WORKERS = 32;

    private final Map<Cargo.Kind, Set<Delivery>> waiting = new LinkedHashMap<>();
    private int workers;

    synchronized void add(Delivery batch) {
        if (!batch.hasEnded()) {
            waiting.computeIfAbsent(batch.kind, kind -> new LinkedHashSet<>()).add(batch);
        }
    }

    synchronized void remove(Delivery batch) {
        Set<Delivery> alike = waiting.get(batch.kind);
        if (alike != null && alike.remove(batch) && alike.isEmpty()) {
            waiting.remove(batch.kind);
        }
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
        Map.Entry<Cargo.Kind, Set<Delivery>> first =
                waiting.entrySet().iterator().next();
        Cargo.Kind kind = first.getKey();
        Set<Delivery> alike = first.getValue();
        waiting.remove(kind);
        int size = 0;
        for (Iterator<Delivery> each = alike.iterator(); each.hasNext(); each.remove()) {
            Delivery next = each.next();
            size += next.unsettled();
            if (size > Bundle.MAX_POSITIONS && !taken.isEmpty()) {
                waiting.put(kind, alike);
                break;
            }
            taken.add(next);
        }
        return taken;
    }
}
