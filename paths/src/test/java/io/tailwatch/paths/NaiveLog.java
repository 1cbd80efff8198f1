package io.tailwatch.paths;

import io.tailwatch.model.Outcome;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The contract's rules for storing positions and forming paths, written as plainly as possible. */
public final class NaiveLog {
    private final int size;
    private final Map<Long, TreeMap<Long, Long>> byVehicle = new TreeMap<>();
    public long sealed = -1;
    public long retainedFrom;

    public NaiveLog(Window window) {
        size = window.size();
    }

    public Outcome store(long tick, long vehicle, long point) {
        if (tick < retainedFrom) {
            return Outcome.EXPIRED;
        }
        Long stored = positions(vehicle).get(tick);
        if (stored != null) {
            return stored == point ? Outcome.ACCEPTED : Outcome.CONFLICT;
        }
        if (tick <= sealed) {
            return Outcome.LATE;
        }
        positions(vehicle).put(tick, point);
        return Outcome.ACCEPTED;
    }

    public NavigableMap<Long, Long> positions(long vehicle) {
        return byVehicle.computeIfAbsent(vehicle, _ -> new TreeMap<>());
    }

    /** Every live vehicle's path. */
    public Map<Long, VehiclePath> paths(long tick) {
        Map<Long, VehiclePath> paths = new TreeMap<>();
        byVehicle.forEach((vehicle, positions) -> {
            Long latest = positions.floorKey(tick);
            if (latest == null || latest <= tick - size) {
                return;
            }
            long tripStart = latest;
            for (long earlier : positions.headMap(latest, false).descendingKeySet()) {
                if (tripStart - earlier > size) {
                    break;
                }
                tripStart = earlier;
            }
            long[] points = new long[size];
            for (int i = 0; i < size; i++) {
                points[i] = positions
                        .floorEntry(Math.max(tripStart, tick - size + 1 + i))
                        .getValue();
            }
            paths.put(vehicle, new VehiclePath(vehicle, points, (int) (tick - latest)));
        });
        return paths;
    }
}
