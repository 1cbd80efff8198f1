package io.tailwatch.roads.osm;

import io.tailwatch.roads.OneWay;
import io.tailwatch.roads.RoadGraph;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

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

    /** These are closed unless a tag names motors or a kind of car. One for all vehicles may be meant for bicycles. */
    private static final Set<String> PATH_KINDS = Set.of("path", "footway", "cycleway", "bridleway");

    // Access keys, narrowest first.
    private static final List<String> CAR_KEYS = List.of("motorcar", "motor_vehicle", "vehicle", "access");
    private static final List<String> VEHICLE_KEYS = CAR_KEYS.subList(0, CAR_KEYS.indexOf("access"));
    private static final List<String> MOTOR_KEYS = CAR_KEYS.subList(0, CAR_KEYS.indexOf("vehicle"));

    /** The keys of each kind of car that may be let in where others are not. */
    private static final List<List<String>> SOME_CARS = List.of(
            List.of("taxi", "psv"),
            List.of("share_taxi"),
            List.of("rideshare"),
            List.of("hov"),
            List.of("carpool"),
            List.of("car_sharing"),
            List.of("electric_vehicle"));

    private static final List<String> DIRECTIONS = List.of(":forward", ":backward");

    /** What narrows an access key to some lanes, one direction or some hours. */
    private static final Pattern IN_PART = Pattern.compile("(:(lanes|forward|backward|both_ways|conditional))+");

    /** Private roads are among these: residents and taxis drive there, and their positions need a road. */
    private static final Set<String> OPEN = Set.of(
            "yes",
            "permissive",
            "designated",
            "official",
            "destination",
            "delivery",
            "customers",
            "residents",
            "private",
            "permit",
            "discouraged",
            "taxi",
            "psv",
            "hov");

    /** A word that is in neither set, such as "unknown", says nothing. */
    private static final Set<String> CLOSED = Set.of("no", "agricultural", "forestry", "emergency", "bus");

    /** No permission gets a car past these. Others, such as gates and toll booths, are made to open. */
    private static final Set<String> OBSTACLES = Set.of(
            "block",
            "bus_trap",
            "cable_barrier",
            "city_wall",
            "cycle_barrier",
            "debris",
            "ditch",
            "fence",
            "full-height_turnstile",
            "guard_rail",
            "handrail",
            "hedge",
            "horse_stile",
            "jersey_barrier",
            "kissing_gate",
            "log",
            "motorcycle_barrier",
            "planter",
            "retaining_wall",
            "stile",
            "sump_buster",
            "tank_trap",
            "turnstile",
            "tyres",
            "wall",
            "wicket_gate");

    private CarRoads() {}

    /** Several barriers on one node may stand side by side, as a stile does beside a gate. */
    static boolean stopsCars(Map<String, String> nodeTags) {
        String listed = nodeTags.get("barrier");
        List<String> barriers = listed == null
                ? List.of()
                : words(listed, false).filter(word -> !word.isEmpty()).toList();
        return !barriers.isEmpty() && barriers.stream().allMatch(barrier -> stopsCars(barrier, nodeTags));
    }

    private static boolean stopsCars(String barrier, Map<String, String> nodeTags) {
        if (OBSTACLES.contains(barrier) || "fixed".equals(nodeTags.get("bollard"))) {
            // A tag for all public service vehicles is meant for buses, which pass a trap that no taxi does.
            Map<String, String> forCars = new HashMap<>(nodeTags);
            forCars.replaceAll((_, value) -> value.replace("psv", "bus"));
            return !isOpen(forCars, MOTOR_KEYS, false) && !isOpen(forCars, List.of("taxi"), false);
        }
        if (isOpenToSomeCars(nodeTags)) {
            return false;
        }
        boolean fixed = barrier.equals("bollard") && !"rising".equals(nodeTags.get("bollard"));
        boolean locked = "yes".equals(nodeTags.get("locked"));
        return (locked && CAR_KEYS.stream().anyMatch(key -> "private".equals(nodeTags.get(key))))
                || !isOpen(nodeTags, CAR_KEYS, !fixed && !locked);
    }

    static boolean includes(Map<String, String> tags) {
        String kind = tags.getOrDefault("highway", "");
        if (KINDS.contains(kind)) {
            return isLineFor(tags, isOpen(tags, CAR_KEYS, true));
        }
        if (CLOSED_KINDS.contains(kind)) {
            return isLineFor(tags, isOpen(tags, VEHICLE_KEYS, false));
        }
        return PATH_KINDS.contains(kind) && isLineFor(tags, isOpen(tags, MOTOR_KEYS, false));
    }

    private static boolean isLineFor(Map<String, String> tags, boolean allCars) {
        return (allCars || isOpenToSomeCars(tags))
                && !"yes".equals(tags.get("area"))
                && !"ferry".equals(tags.get("route"));
    }

    private static boolean isOpenToSomeCars(Map<String, String> tags) {
        return SOME_CARS.stream().anyMatch(keys -> isOpen(tags, keys, false));
    }

    /** A number that is lower for greater roads. */
    static int rank(Map<String, String> tags) {
        int rank = KINDS.indexOf(tags.getOrDefault("highway", ""));
        return rank < 0 ? KINDS.size() : rank;
    }

    /** As {@link RoadGraph#oneWay}, in the order of the way's nodes. A lane for some cars against the flow makes it two-way. */
    static int oneWay(Map<String, String> tags) {
        if (SOME_CARS.stream().flatMap(List::stream).anyMatch(key -> "no".equals(tags.get("oneway:" + key)))) {
            return RoadGraph.TWO_WAY;
        }
        boolean implied = "motorway".equals(tags.get("highway"))
                || Set.of("roundabout", "circular").contains(tags.getOrDefault("junction", ""));
        return OneWay.parse(tags.getOrDefault("oneway", implied ? "yes" : "no"));
    }

    /** What the narrowest key that says anything says. Open at some hours, in one direction or in one lane is open. */
    private static boolean isOpen(Map<String, String> tags, List<String> keys, boolean otherwise) {
        return DIRECTIONS.stream().anyMatch(direction -> isOpen(tags, keys, direction, otherwise));
    }

    private static boolean isOpen(Map<String, String> tags, List<String> keys, String direction, boolean otherwise) {
        for (String key : keys) {
            for (Map.Entry<String, String> tag : tags.entrySet()) {
                String name = tag.getKey();
                if (name.startsWith(key)
                        && (name.equals(key)
                                || IN_PART.matcher(name.substring(key.length())).matches())
                        && words(tag.getValue(), name.endsWith(":conditional")).anyMatch(OPEN::contains)) {
                    return true;
                }
            }
            String value = tags.getOrDefault(key + direction, tags.get(key));
            if (value != null && words(value, false).anyMatch(CLOSED::contains)) {
                return false;
            }
        }
        return otherwise;
    }

    /** A value may list several, each with a condition after "@", and each by lane. */
    private static Stream<String> words(String value, boolean conditional) {
        return Stream.of(value.replaceAll("\\([^)]*\\)", "").split(";", -1))
                .filter(part -> !conditional || part.contains("@"))
                .flatMap(part -> Stream.of(part.split("@", 2)[0].split("[|,]", -1)))
                .map(String::strip);
    }
}
