package io.tailwatch.client;

import io.tailwatch.model.Names;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Positions for one tick by their coordinates. A server snaps each to a road. */
public record CoordinateBatch(long tick, List<Fix> fixes) {
    /**
     * One vehicle's place, in degrees.
     *
     * @param bearing clockwise from north, or NaN if it is unknown
     * @param speed in any unit, or NaN. Under 1, it marks a bearing of 0 as unknown.
     * @param onEdge the same place, if the sender knows it. That is then saved, unless it is over 50 m from the coordinates.
     * @param name the vehicle's, if it has {@link Names one}
     */
    public record Fix(
            long vehicle,
            double lat,
            double lon,
            double bearing,
            double speed,
            @Nullable OnEdge onEdge,
            @Nullable String name) {
        public Fix {
            if (name != null) {
                Names.check(name);
            }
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
    }

    public record OnEdge(int edge, int offsetDm) {}

    public CoordinateBatch {
        fixes = List.copyOf(fixes);
    }
}
