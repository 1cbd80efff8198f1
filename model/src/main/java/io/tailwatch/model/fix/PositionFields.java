package io.tailwatch.model.fix;

import com.fasterxml.jackson.core.io.NumberInput;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Decimals;
import io.tailwatch.model.Ids;
import io.tailwatch.model.Metres;
import io.tailwatch.model.Names;
import io.tailwatch.model.WholeNumbers;
import io.tailwatch.model.wire.LargeIds;
import java.math.BigDecimal;
import java.util.Arrays;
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
 * Reads one position after another from the text of its fields, so that a row of a file, an object in a request and a record
 * in Kafka mean the same. Where one value comes in two forms, they must agree. A form that cannot be read does not count beside one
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
            String words = name.length() > MAX_CHARS ? "" : Words.joined(name);
            return BEARING_NAMES.matcher(words).matches()
                    ? BEARING
                    : SPEED_NAMES.matcher(words).matches() ? SPEED : null;
        }
    }

    private static final int MAX_CHARS = 100;

    private static final Map<String, Field> BY_WORD =
            Stream.of(Field.values()).collect(Collectors.toMap(Field::word, field -> field));
    private static final Pattern BEARING_NAMES = Pattern.compile(
            "(gps|gnss|true)?(bearing|heading|hdg|course|cog|courseoverground|azimuth)((in)?deg(rees)?)?");
    private static final Pattern SPEED_NAMES = Pattern.compile("speed|velocity|vel|sog");

    /** A compass and a course over the ground differ by a little. */
    private static final double SAME_BEARING_DEGREES = 30;

    private static final int MOST_BEARINGS = 8;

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

    private final double[] bearings = new double[MOST_BEARINGS];
    private int bearingCount;

    public void clear() {
        if (!faults.isEmpty()) {
            faults.clear();
        }
        given.clear();
        bearingCount = 0;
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
        name = Names.nameOf(id);
        String fault = name == null ? null : Ids.fault(id);
        if (fault == null) {
            vehicle = hasher.number(id);
        } else {
            faults.put(Field.VEHICLE, "vehicle: " + fault);
        }
    }

    /**
     * An empty text is a field that is absent.
     *
     * @param label what the sender calls the field
     */
    public void set(Field field, String label, String text) {
        if (field == Field.VEHICLE_NAME && !text.isEmpty()) {
            nameBeside = text;
            return;
        }
        if (text.isBlank()) {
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
                            .formatted(label, field.expected, BadInputException.quote(text), hint(field, text)));
        }
    }

    private static String hint(Field field, String text) {
        return field == Field.LAT && Math.abs(Decimals.parse(text)) <= 180 ? "; lat and lon may be swapped" : "";
    }

    /** The same as by its text, for a whole number that has been parsed already. */
    public void set(Field field, String label, long number) {
        if (field == Field.VEHICLE && number >= 0) {
            vehicle = number;
        } else if (field == Field.EDGE && number >= 0) {
            edgeId = number;
        } else if (!takes(field, (double) number)) {
            set(field, label, Long.toString(number));
        }
        given.add(field);
    }

    /** The same, for the characters of a JSON number. */
    public void set(Field field, String label, char[] number, int from, int length) {
        boolean isMeasure = field.compareTo(Field.LAT) >= 0 && length <= MAX_CHARS;
        if (isMeasure && takes(field, NumberInput.parseDouble(number, from, length, true))) {
            given.add(field);
        } else {
            set(field, label, new String(number, from, length));
        }
    }

    /** The same, for a number that a converter has parsed. */
    public void set(Field field, String label, double number) {
        if (Double.isFinite(number) && takes(field, number)) {
            given.add(field);
        } else {
            set(
                    field,
                    label,
                    Double.isFinite(number) ? BigDecimal.valueOf(number).toPlainString() : Double.toString(number));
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
        } catch (NumberFormatException noNumber) {
            return false;
        }
        return switch (field) {
            case VEHICLE -> vehicle >= 0;
            case VEHICLE_TEXT -> vehicleOfText >= 0;
            case EDGE -> edgeId >= 0;
            case VEHICLE_NAME, OFFSET_M -> true;
            case LAT, LON -> takes(field, Decimals.parse(text));
            case BEARING, SPEED -> {
                double value = Decimals.parse(text);
                yield Double.isNaN(value) ? Words.hideNoNumber(text) : takes(field, value);
            }
        };
    }

    /** For a bearing that they do not know, some devices give -1. */
    private void addBearing(double degrees) {
        boolean isNew = degrees >= -180 && degrees <= 360 && degrees != -1 && bearingCount < MOST_BEARINGS;
        for (int i = 0; i < bearingCount; i++) {
            isNew &= bearings[i] != degrees;
        }
        if (isNew) {
            bearings[bearingCount++] = degrees;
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
        return first != null || byEdge ? first : bearingFault();
    }

    private @Nullable String vehicleFault() {
        if (nameBeside != null) {
            takeNameBeside(nameBeside);
            nameBeside = null;
        }
        if (faults.containsKey(Field.VEHICLE_NAME)) {
            return faults.get(Field.VEHICLE_NAME);
        }
        if (!isRead(Field.VEHICLE_TEXT) || (name != null && !isRead(Field.VEHICLE))) {
            return fault(Field.VEHICLE);
        }
        return vehicleAgreesWith(vehicleOfText)
                ? null
                : "vehicle is %s, but vehicle_text is %d"
                        .formatted(BadInputException.quote(shownVehicle()), vehicleOfText);
    }

    /** Beside a name, or a number that no name can have, it is the sender's own label, which is ignored like any unknown field. */
    private void takeNameBeside(String text) {
        boolean hasNumber = isRead(Field.VEHICLE) || isRead(Field.VEHICLE_TEXT);
        if (name != null || (hasNumber && !Names.mayHaveName(vehicle()))) {
            return;
        }
        String fault = Ids.fault(text);
        if (fault != null) {
            // Such a text is no name at all, unless the number is its own.
            boolean saysNothing = Ids.isPlaceholder(text) || (text.isBlank() && text.length() <= Names.MAX_CHARS);
            if (!(saysNothing && hasNumber && hasher.number(text) != vehicle())) {
                faults.put(Field.VEHICLE_NAME, "vehicle_name: " + fault);
            }
            return;
        }
        long number = hasher.number(text);
        if (vehicleAgreesWith(number) && (!isRead(Field.VEHICLE_TEXT) || vehicleOfText == number)) {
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

    /** At rest a compass and a course have nothing to do with each other. */
    private @Nullable String bearingFault() {
        if (bearingCount == 0) {
            return faults.get(Field.BEARING);
        }
        if (bearings[0] == 0 && Double.isNaN(speed) && faults.containsKey(Field.SPEED)) {
            return faults.get(Field.SPEED) + ", since it tells whether a bearing of 0 is known";
        }
        return isAtRest() || bearingsAgree()
                ? null
                : "its bearing, heading or course disagree: " + Arrays.toString(Arrays.copyOf(bearings, bearingCount))
                        + "; give only the direction of travel";
    }

    /** Phones give -1 for a speed that they do not know. */
    private boolean isAtRest() {
        return speed >= 0 && speed < 1;
    }

    private boolean bearingsAgree() {
        return bearingCount < 2
                || Arrays.stream(bearings, 1, bearingCount)
                        .allMatch(other ->
                                Math.abs(Math.IEEEremainder(other - bearings[0], 360)) <= SAME_BEARING_DEGREES);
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

    /** Beside an edge, coordinates of 0 and 0 are what a sender without any writes. */
    public boolean hasCoordinates() {
        return isRead(Field.LAT) && isRead(Field.LON) && !(isOnEdge() && lat == 0 && lon == 0);
    }

    public double lat() {
        return lat;
    }

    public double lon() {
        return lon;
    }

    /** The direction of travel from 0 to 360, or NaN. */
    public double bearing() {
        double bearing = bearingCount == 0 || !bearingsAgree() ? Double.NaN : bearings[0];
        // Devices that do not know it give 0, as they all must when at rest.
        boolean known = !(bearing == 0 && isAtRest());
        return known ? bearing + (bearing < 0 ? 360 : 0) : Double.NaN;
    }
}
