package io.tailwatch.tools.names;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Names;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The riders and excluded vehicles that have no position. One that is mistyped leaves nothing out, and the rider's own car leads the
 * list. Show it all positions with {@link #see}, and only then {@link #offer} the vehicles that may have been meant. Thread-safe.
 */
public final class AbsentIds {
    private static final int MOST_NAMED = 20;

    private record Wanted(
            boolean isRider, long number, @Nullable String name) {}

    private final Long2ObjectMap<Wanted> absent = new Long2ObjectLinkedOpenHashMap<>();
    private final LongSet offered = new LongOpenHashSet();
    private final List<NearestId> nearest = new ArrayList<>();

    public AbsentIds(List<Query> queries) {
        // Exclusions first, since no result shows that one has failed.
        for (Query query : queries) {
            query.names().exclude().forEach(name -> want(new Wanted(false, Names.number(name), name)));
            query.exclude().forEach(number -> want(new Wanted(false, number, null)));
        }
        queries.forEach(
                query -> want(new Wanted(true, query.rider(), query.names().rider())));
    }

    private void want(Wanted id) {
        absent.putIfAbsent(id.number(), id);
    }

    public synchronized void see(PositionBatch batch) {
        for (int i = 0; i < batch.size() && !absent.isEmpty(); i++) {
            absent.remove(batch.vehicles()[i]);
        }
    }

    public synchronized boolean isEmpty() {
        return absent.isEmpty();
    }

    public synchronized boolean has(long vehicle) {
        return absent.containsKey(vehicle);
    }

    public synchronized void offer(PositionBatch batch) {
        for (int i = 0; i < batch.size(); i++) {
            offer(batch.vehicles()[i], batch.name(i));
        }
    }

    public synchronized void offer(long vehicle, @Nullable String name) {
        if (offered.add(vehicle)) {
            NearestId.Candidate candidate = NearestId.Candidate.of(vehicle, name);
            nearest().forEach(one -> one.consider(candidate));
        }
    }

    private List<Wanted> named() {
        return absent.values().stream().limit(MOST_NAMED).toList();
    }

    private List<NearestId> nearest() {
        if (nearest.isEmpty()) {
            named().forEach(id -> nearest.add(new NearestId(Names.shown(id.number(), id.name()))));
        }
        return nearest;
    }

    /** A sentence for each. */
    public synchronized List<String> warnings() {
        List<String> lines = new ArrayList<>();
        for (Wanted id : named()) {
            String shown = id.name() == null
                    ? Long.toString(id.number())
                    : BadInputException.quote(Objects.requireNonNull(id.name()));
            lines.add((id.isRider()
                            ? "the rider " + shown + " has no position."
                            : "the excluded vehicle " + shown + " has no position, so excluding it changes nothing.")
                    + nearest().get(lines.size()).suggestion());
        }
        if (absent.size() > lines.size()) {
            lines.add((absent.size() - lines.size()) + " more riders and excluded vehicles have no position.");
        }
        return lines;
    }
}
