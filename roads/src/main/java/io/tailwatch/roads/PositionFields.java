package io.tailwatch.roads;

import com.fasterxml.jackson.core.io.NumberInput;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Decimals;
import io.tailwatch.model.Metres;
import io.tailwatch.model.Names;
import io.tailwatch.model.WholeNumbers;
import io.tailwatch.model.wire.LargeIds;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one position after another from the text of its fields, so that a row of a file and an object in a request mean
 * the same. Where one value comes in two forms, they must agree. A form that cannot be read does not count beside one
 * that can.
 */
public final class PositionFields {
    public enum Field {
        VEHICLE("a name, or a whole number from 0 to 2^63-1"),
        VEHICLE_TEXT("a whole number from 0 to 2^63-1"),
        VEHICLE_NAME("a name"),
        EDGE("a whole number from 0 to 2^31-1"),
        OFFSET_M("a number of metres"),
        LAT("a number from -90 to 90"),
        LON("a number from -180 to 180"),
        BEARING("degrees clockwise from north"),
        SPEED("a number");

        private final String expected;

        Field(String expected) {
            this.expected = expected;
        }

        public String word() {
            return name().toLowerCase(Locale.ROOT);
        }

        /** By its word, or by what phones and trackers call it. Null for any other name. */
        public static @Nullable Field named(String name) {
            Field field = BY_WORD.get(name);
            if (field != null) {
                return field;
            }
            return BEARING_NAMES.matcher(name).matches()
                    ? BEARING
                    : SPEED_NAMES.matcher(name).matches() ? SPEED : null;
        }
    }

    private static final int MAX_CHARS = 100;

    private static final Map<String, Field> BY_WORD =
            Stream.of(Field.values()).collect(Collectors.toMap(Field::word, field -> field));
    private static final Pattern BEARING_NAMES = Pattern.compile(
            "(?i)((gps|true)[_ ]?)?(bearing|heading|hdg|course|cog|course[_ ]?over[_ ]?ground|azimuth)([_ ]?deg(rees)?)?");
    private static final Pattern SPEED_NAMES = Pattern.compile("(?i)speed|velocity|vel|sog");

    /** A compass and a course over the ground differ by a little. */
    private static final double SAME_BEARING_DEGREES = 30;

    private static final int MOST_BEARINGS = 8;

    /** As far as coordinates may be from the road that they are snapped to. */
    private static final double SAME_PLACE_METRES = 50;

    /** Such as "west" or "N/A". Anything else that is no number, such as a decimal in base64, hides a bearing. */
    private static final Pattern WORDS = Pattern.compile("[\\p{L} /?-]+");

    private final RoadGraph graph;
    private final Names.Hasher hasher = new Names.Hasher();

    private final Set<Field> given = EnumSet.noneOf(Field.class);
    private final Map<Field, String> faults = new EnumMap<>(Field.class);
    private long vehicle;
    private long edgeId;
    private long offsetDm;
    private double lat;
    private double lon;
    private double speed = Double.NaN;
    private String vehicleAsGiven = "";
    private long vehicleOfText;
    private @Nullable String name;

    /** The text of {@code vehicle_name}, until it has been compared with the other forms. */
    private @Nullable String nameBeside;

    private final DoubleArrayList bearings = new DoubleArrayList();

    public PositionFields(RoadGraph graph) {
        this.graph = graph;
    }

    public void clear() {
        if (!faults.isEmpty()) {
            faults.clear();
        }
        given.clear();
        bearings.clear();
        vehicleAsGiven = "";
        name = null;
        nameBeside = null;
        speed = Double.NaN;
    }

    /** The vehicle as a {@link Names name} or a plain number, where {@link #set} takes any form of a number. */
    public void setVehicle(String id) {
        if (id.isBlank()) {
            return;
        }
        given.add(Field.VEHICLE);
        try {
            vehicle = hasher.number(id);
            name = Names.nameOf(id);
        } catch (BadInputException noName) {
            vehicleAsGiven = id;
            faults.put(Field.VEHICLE, "vehicle: " + noName.getMessage());
        }
    }

    /** An empty text is a field that is absent. */
    public void set(Field field, String text) {
        if (text.isBlank()) {
            return;
        }
        if (field == Field.VEHICLE_NAME) {
            nameBeside = text;
            return;
        }
        given.add(field);
        if (field == Field.VEHICLE) {
            vehicleAsGiven = text;
        }
        if (text.length() > MAX_CHARS || !read(field, text)) {
            faults.put(
                    field,
                    "%s must be %s, not %s%s"
                            .formatted(field.word(), field.expected, BadInputException.quote(text), hint(field, text)));
        }
    }

    private static String hint(Field field, String text) {
        return field == Field.LAT && Math.abs(Decimals.parse(text)) <= 180 ? "; lat and lon may be swapped" : "";
    }

    /** The same as by its text, for a whole number that has been parsed already. */
    public void set(Field field, long number) {
        if (field == Field.VEHICLE && number >= 0) {
            vehicle = number;
        } else if (field == Field.EDGE && number >= 0) {
            edgeId = number;
        } else if (!takes(field, (double) number)) {
            set(field, Long.toString(number));
        }
        given.add(field);
    }

    /** The same, for the characters of a JSON number. */
    public void set(Field field, char[] number, int from, int length) {
        boolean isMeasure = field.compareTo(Field.LAT) >= 0 && length <= MAX_CHARS;
        if (isMeasure && takes(field, NumberInput.parseDouble(number, from, length, true))) {
            given.add(field);
        } else {
            set(field, new String(number, from, length));
        }
    }

    /** False for a value out of range, and for a field that no double may round. */
    private boolean takes(Field field, double value) {
        switch (field) {
            case LAT -> lat = value;
            case LON -> lon = value;
            case BEARING -> addBearing(value);
            case SPEED -> speed = value;
            default -> {
                return false;
            }
        }
        return field == Field.LAT ? Math.abs(lat) <= 90 : field != Field.LON || Math.abs(lon) <= 180;
    }

    private boolean read(Field field, String text) {
        try {
            switch (field) {
                case VEHICLE -> vehicle = WholeNumbers.parse(text);
                case VEHICLE_TEXT -> vehicleOfText = WholeNumbers.parse(text);
                case EDGE -> edgeId = WholeNumbers.parse(text);
                case OFFSET_M -> offsetDm = Metres.toDecimetres(text);
                default -> {}
            }
        } catch (NumberFormatException _) {
            return false;
        }
        return switch (field) {
            case VEHICLE -> vehicle >= 0;
            case VEHICLE_TEXT -> vehicleOfText >= 0;
            case EDGE -> edgeId >= 0;
            case VEHICLE_NAME, OFFSET_M -> true;
            case LAT, LON, SPEED -> takes(field, Decimals.parse(text));
            case BEARING -> readBearing(text);
        };
    }

    private boolean readBearing(String text) {
        double degrees = Decimals.parse(text);
        addBearing(degrees);
        return !Double.isNaN(degrees) || WORDS.matcher(text).matches();
    }

    /** For a bearing that they do not know, some devices give -1. */
    private void addBearing(double degrees) {
        if (degrees >= -180
                && degrees <= 360
                && degrees != -1
                && !bearings.contains(degrees)
                && bearings.size() < MOST_BEARINGS) {
            bearings.add(degrees);
        }
    }

    /** Why the fields are no position, or null if they are one. */
    public @Nullable String fault() {
        if (!hasVehicle()) {
            return vehicleFault();
        }
        boolean byEdge = isOnEdge();
        if (!byEdge && !(has(Field.LAT) && has(Field.LON))) {
            return "a position needs edge and offset_m, or lat and lon";
        }
        String first = fault(byEdge ? Field.EDGE : Field.LAT);
        first = first != null ? first : fault(byEdge ? Field.OFFSET_M : Field.LON);
        return first != null ? first : byEdge ? placesApart() : bearingFault();
    }

    private @Nullable String vehicleFault() {
        if (nameBeside != null) {
            takeNameBeside(nameBeside);
            nameBeside = null;
        }
        if (faults.containsKey(Field.VEHICLE_NAME)) {
            return faults.get(Field.VEHICLE_NAME);
        }
        if (!isRead(Field.VEHICLE_TEXT)) {
            return fault(Field.VEHICLE);
        }
        return vehicleAgreesWith(vehicleOfText)
                ? null
                : "vehicle is %s, but vehicle_text is %d"
                        .formatted(BadInputException.quote(shownVehicle()), vehicleOfText);
    }

    /** Beside a number that no name can have it is the sender's own label, which is ignored like any unknown field. */
    private void takeNameBeside(String text) {
        boolean hasNumber = isRead(Field.VEHICLE) || isRead(Field.VEHICLE_TEXT);
        if (text.equals(name) || (hasNumber && !Names.mayHaveName(vehicle()))) {
            return;
        }
        try {
            long number = hasher.number(text);
            if (name == null && vehicleAgreesWith(number) && (!isRead(Field.VEHICLE_TEXT) || vehicleOfText == number)) {
                vehicle = number;
                name = Names.nameOf(text);
                given.add(Field.VEHICLE);
                faults.remove(Field.VEHICLE);
                vehicleAsGiven = "";
            } else {
                faults.put(
                        Field.VEHICLE_NAME,
                        "vehicle_name " + BadInputException.quote(text)
                                + " is another id than its vehicle; give only one of them");
            }
        } catch (BadInputException noName) {
            faults.put(Field.VEHICLE_NAME, "vehicle_name: " + noName.getMessage());
        }
    }

    /** A number may have been rounded on its way. */
    private boolean vehicleAgreesWith(long exact) {
        return !has(Field.VEHICLE)
                || (vehicleAsGiven.isEmpty() && vehicle == exact)
                || (name == null && LargeIds.standsFor(shownVehicle(), exact));
    }

    private String shownVehicle() {
        return vehicleAsGiven.isEmpty() ? Names.shown(vehicle, name) : vehicleAsGiven;
    }

    /** Coordinates of 0 and 0 are what a sender without any writes. An edge that is unknown is refused later. */
    private @Nullable String placesApart() {
        if (!isRead(Field.LAT) || !isRead(Field.LON) || (lat == 0 && lon == 0)) {
            return null;
        }
        long point = edgeId == (int) edgeId && offsetDm == (int) offsetDm
                ? graph.point((int) edgeId, (int) offsetDm)
                : Point.NONE;
        if (point == Point.NONE) {
            return null;
        }
        double apart = Earth.metres(lat, lon, graph.pointLat(point), graph.pointLon(point));
        return apart <= SAME_PLACE_METRES + mostBend(Point.edge(point))
                ? null
                : "edge %d and offset_m %s are %d m from lat and lon; give one of the two forms"
                        .formatted(edgeId, Metres.format(offsetDm), Math.round(apart));
    }

    /** By Stewart's theorem, how far a curved road can be at this offset from the same share of the line between its ends. */
    private double mostBend(int edge) {
        double length = graph.lengthDm(edge) / 10.0;
        double straight = graph.straightMetres(edge);
        double share = offsetDm / 10.0 / length;
        return length <= straight ? 0 : Math.sqrt(share * (1 - share) * (length * length - straight * straight));
    }

    /** At rest a compass and a course have nothing to do with each other. */
    private @Nullable String bearingFault() {
        if (bearings.isEmpty()) {
            return faults.get(Field.BEARING);
        }
        return isAtRest() || bearingsAgree()
                ? null
                : "its bearing, heading or course disagree: " + bearings + "; give only the direction of travel";
    }

    /** Phones give -1 for a speed that they do not know. */
    private boolean isAtRest() {
        return speed >= 0 && speed < 1;
    }

    private boolean bearingsAgree() {
        return bearings.size() < 2
                || bearings.doubleStream()
                        .allMatch(other -> Math.abs(Math.IEEEremainder(other - bearings.getDouble(0), 360))
                                <= SAME_BEARING_DEGREES);
    }

    private boolean isRead(Field field) {
        return has(field) && !faults.containsKey(field);
    }

    private @Nullable String fault(Field field) {
        return has(field) ? faults.get(field) : field.word() + " is missing";
    }

    private boolean has(Field field) {
        return given.contains(field);
    }

    public boolean hasVehicle() {
        return vehicleFault() == null;
    }

    /** Otherwise it has coordinates. */
    public boolean isOnEdge() {
        return has(Field.EDGE) && has(Field.OFFSET_M);
    }

    public long vehicle() {
        return isRead(Field.VEHICLE_TEXT) ? vehicleOfText : vehicle;
    }

    /** The vehicle's, if it has one. Like {@link #vehicle}, it holds once {@link #hasVehicle} has said so. */
    public @Nullable String name() {
        return name;
    }

    public long edgeId() {
        return edgeId;
    }

    public long offsetDm() {
        return offsetDm;
    }

    public Fix fix() {
        double bearing = bearings.isEmpty() || !bearingsAgree() ? Double.NaN : bearings.getDouble(0);
        // Devices that do not know it give 0, as they all must when at rest.
        boolean known = !(bearing == 0 && isAtRest());
        return new Fix(lat, lon, known ? bearing + (bearing < 0 ? 360 : 0) : Double.NaN);
    }
}
