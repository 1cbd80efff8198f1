package io.tailwatch.client;

import io.tailwatch.model.Names;
import io.tailwatch.model.Schedule;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Positions for one tick by their coordinates. A server snaps each to a road.
 *
 * @param maxAge how long before the tick's start a fix may have been made, or null if its time must lie in the tick. An older
 *     one is {@code LATE}.
 */
public record CoordinateBatch(
        long tick, List<Fix> fixes, @Nullable Duration maxAge) {
    /**
     * One vehicle's place, in degrees.
     *
     * @param bearing clockwise from north, or NaN if it is unknown
     * @param speed in any unit, or NaN. Under 1, it marks a bearing of 0 as unknown.
     * @param onEdge the same place, if the sender knows it. That is then saved, unless it is over 50 m from the coordinates.
     * @param name the vehicle's, if it has {@link Names one}
     * @param timeMillis the Unix time at which it was made, or 0 if that is unknown
     */
    public record Fix(
            long vehicle,
            double lat,
            double lon,
            double bearing,
            double speed,
            @Nullable OnEdge onEdge,
            @Nullable String name,
            long timeMillis) {
        public Fix {
            if (name != null) {
                Names.check(name);
            }
        }

        public Fix(
                long vehicle,
                double lat,
                double lon,
                double bearing,
                double speed,
                @Nullable OnEdge onEdge,
                @Nullable String name) {
            this(vehicle, lat, lon, bearing, speed, onEdge, name, 0);
        }

        /** The vehicle is a name or a plain number. */
        public Fix(String vehicle, double lat, double lon, double bearing, double speed, @Nullable OnEdge onEdge) {
            this(Names.number(vehicle), lat, lon, bearing, speed, onEdge, Names.nameOf(vehicle));
        }

        public Fix(String vehicle, double lat, double lon, double bearing, double speed) {
            this(vehicle, lat, lon, bearing, speed, null);
        }

        public Fix(String vehicle, double lat, double lon) {
            this(vehicle, lat, lon, Double.NaN, Double.NaN);
        }

        public Fix(long vehicle, double lat, double lon, double bearing, double speed, @Nullable OnEdge onEdge) {
            this(vehicle, lat, lon, bearing, speed, onEdge, null);
        }

        public Fix(long vehicle, double lat, double lon, double bearing, double speed) {
            this(vehicle, lat, lon, bearing, speed, null);
        }

        public Fix(long vehicle, double lat, double lon) {
            this(vehicle, lat, lon, Double.NaN, Double.NaN);
        }

        public Fix madeAt(long unixMillis) {
            return new Fix(vehicle, lat, lon, bearing, speed, onEdge, name, unixMillis);
        }
    }

    public record OnEdge(int edge, int offsetDm) {}

    public CoordinateBatch {
        fixes = List.copyOf(fixes);
        if (maxAge != null) {
            checkMaxAge(maxAge);
        }
    }

    public CoordinateBatch(long tick, List<Fix> fixes) {
        this(tick, fixes, null);
    }

    static void checkMaxAge(Duration maxAge) {
        if (maxAge.isNegative() || maxAge.compareTo(Duration.ofMillis(Schedule.LONGEST_MAX_AGE_MILLIS)) > 0) {
            throw new IllegalArgumentException("maxAge must be from zero to an hour, not " + maxAge);
        }
    }
}
