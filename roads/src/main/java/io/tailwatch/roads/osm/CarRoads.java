package io.tailwatch.roads.osm;

import io.tailwatch.roads.OneWay;
import io.tailwatch.roads.RoadGraph;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Decides from its tags whether a way is a road that cars or taxis may use, and whether a node stops them. */
final class CarRoads {
    /** The greatest first. */
    private static final List<String> KINDS = List.of(
            "motorway",
            "motorway_link",
            "trunk",
            "trunk_link",
            "primary",
            "primary_link",
            "secondary",
            "secondary_link",
            "tertiary",
            "tertiary_link",
            "unclassified",
            "residential",
            "living_street",
            "service",
            "road");
    /** These are closed unless a tag lets cars or taxis in. One for all traffic may be meant for walkers. */
    private static final Set<String> CLOSED_KINDS = Set.of("busway", "pedestrian", "track");

    // Access keys, narrowest first.
    private static final List<String> CAR_KEYS = List.of("motorcar", "motor_vehicle", "vehicle", "access");
    private static final List<String> VEHICLE_KEYS = CAR_KEYS.subList(0, CAR_KEYS.indexOf("access"));
    private static final List<String> TAXI_KEYS = List.of("taxi", "psv");

    /** Private roads are not among these: residents and taxis drive there, and their positions need a road. */
    private static final Set<String> CLOSED = Set.of("no", "agricultural", "forestry", "emergency");

    /** These stop cars unless a tag lets them by. Others, such as gates and toll booths, need a tag to stop them. */
    private static final Set<String> FIXED_BARRIERS = Set.of(
            "block",
            "bollard",
            "bus_trap",
            "cycle_barrier",
            "debris",
            "ditch",
            "fence",
            "full-height_turnstile",
            "guard_rail",
            "jersey_barrier",
            "kissing_gate",
            "log",
            "motorcycle_barrier",
            "planter",
            "stile",
            "sump_buster",
            "turnstile",
            "wall");

    private CarRoads() {}

    static boolean stopsCars(Map<String, String> nodeTags) {
        String barrier = nodeTags.get("barrier");
        if (barrier == null || isOpen(nodeTags, TAXI_KEYS).orElse(false)) {
            return false;
        }
        boolean fixed = FIXED_BARRIERS.contains(barrier) && !"rising".equals(nodeTags.get("bollard"));
        boolean locked = "yes".equals(nodeTags.get("locked"));
        return (locked && CAR_KEYS.stream().anyMatch(key -> "private".equals(nodeTags.get(key))))
                || !isOpen(nodeTags, CAR_KEYS).orElse(!fixed && !locked);
    }

    static boolean includes(Map<String, String> tags) {
        String kind = tags.getOrDefault("highway", "");
        boolean forTaxis = isOpen(tags, TAXI_KEYS).orElse(false);
        boolean open = KINDS.contains(kind)
                ? forTaxis || isOpen(tags, CAR_KEYS).orElse(true)
                : CLOSED_KINDS.contains(kind)
                        && (forTaxis || isOpen(tags, VEHICLE_KEYS).orElse(false));
        return open && !"yes".equals(tags.get("area"));
    }

    /** A number that is lower for greater roads. */
    static int rank(Map<String, String> tags) {
        int rank = KINDS.indexOf(tags.getOrDefault("highway", ""));
        return rank < 0 ? KINDS.size() : rank;
    }

    /** As {@link RoadGraph#oneWay}, in the order of the way's nodes. A lane for taxis against the flow makes it two-way. */
    static int oneWay(Map<String, String> tags) {
        if (TAXI_KEYS.stream().anyMatch(key -> "no".equals(tags.get("oneway:" + key)))) {
            return RoadGraph.TWO_WAY;
        }
        boolean implied = "motorway".equals(tags.get("highway"))
                || Set.of("roundabout", "circular").contains(tags.getOrDefault("junction", ""));
        return OneWay.parse(tags.getOrDefault("oneway", implied ? "yes" : "no"));
    }

    /** What the narrowest key that the way has says. Open at some hours, or in one direction, is open. */
    private static Optional<Boolean> isOpen(Map<String, String> tags, List<String> keys) {
        for (String key : keys) {
            for (String suffix : List.of(":conditional", ":forward", ":backward")) {
                if (!CLOSED.contains(
                        tags.getOrDefault(key + suffix, "no").split("@", 2)[0].strip())) {
                    return Optional.of(true);
                }
            }
            if (tags.containsKey(key)) {
                return Optional.of(!CLOSED.containsAll(List.of(tags.get(key).split(" *; *", -1))));
            }
        }
        return Optional.empty();
    }
}
