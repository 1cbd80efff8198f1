package io.tailwatch.roads;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Decimals;
import io.tailwatch.model.Metres;
import io.tailwatch.model.WholeNumbers;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads one position after another from the text of its fields, so that a row of a file and an object in a request mean
 * the same. A position that has both forms is read by its edge, and the other form may then hold anything.
 */
public final class PositionFields {
    public enum Field {
        VEHICLE("a whole number from 0 to 2^63-1"),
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
    }

    private static final int MAX_CHARS = 100;

    private final Set<Field> given = EnumSet.noneOf(Field.class);
    private final Map<Field, String> faults = new EnumMap<>(Field.class);
    private long vehicle;
    private long edgeId;
    private long offsetDm;
    private double lat;
    private double lon;
    private double bearing = Double.NaN;
    private double speed = Double.NaN;

    public void clear() {
        faults.clear();
        given.clear();
        bearing = Double.NaN;
        speed = Double.NaN;
    }

    /** An empty text is a field that is absent. */
    public void set(Field field, String text) {
        if (text.isEmpty()) {
            return;
        }
        given.add(field);
        if (text.length() > MAX_CHARS || !read(field, text)) {
            faults.put(
                    field,
                    "%s must be %s, not %s%s"
                            .formatted(field.word(), field.expected, BadInputException.quote(text), hint(field, text)));
        }
    }

    private static String hint(Field field, String text) {
        if (field == Field.LAT && Math.abs(Decimals.parse(text)) <= 180) {
            return "; lat and lon may be swapped";
        }
        return field == Field.VEHICLE && Double.isNaN(Decimals.parse(text))
                ? "; docs/files.md says how to number text ids"
                : "";
    }

    /** The same as by its text, for a whole number that has been parsed already. */
    public void set(Field field, long number) {
        if (field == Field.VEHICLE && number >= 0) {
            vehicle = number;
        } else if (field == Field.EDGE && number >= 0) {
            edgeId = number;
        } else {
            set(field, Long.toString(number));
        }
        given.add(field);
    }

    private boolean read(Field field, String text) {
        try {
            switch (field) {
                case VEHICLE -> vehicle = WholeNumbers.parse(text);
                case EDGE -> edgeId = WholeNumbers.parse(text);
                case OFFSET_M -> offsetDm = Metres.toDecimetres(text);
                case LAT -> lat = Decimals.parse(text);
                case LON -> lon = Decimals.parse(text);
                case BEARING -> bearing = Decimals.parse(text);
                case SPEED -> speed = Decimals.parse(text);
            }
        } catch (NumberFormatException _) {
            return false;
        }
        return switch (field) {
            case VEHICLE -> vehicle >= 0;
            case EDGE -> edgeId >= 0;
            case LAT -> Math.abs(lat) <= 90;
            case LON -> Math.abs(lon) <= 180;
            case OFFSET_M, BEARING, SPEED -> true;
        };
    }

    /** Why the fields are no position, or null if they are one. */
    public @Nullable String fault() {
        if (!hasVehicle()) {
            return fault(Field.VEHICLE);
        }
        boolean byEdge = isOnEdge();
        if (!byEdge && !(has(Field.LAT) && has(Field.LON))) {
            return "a position needs edge and offset_m, or lat and lon";
        }
        String first = fault(byEdge ? Field.EDGE : Field.LAT);
        return first != null ? first : fault(byEdge ? Field.OFFSET_M : Field.LON);
    }

    private @Nullable String fault(Field field) {
        return has(field) ? faults.get(field) : field.word() + " is missing";
    }

    private boolean has(Field field) {
        return given.contains(field);
    }

    public boolean hasVehicle() {
        return fault(Field.VEHICLE) == null;
    }

    /** Otherwise it has coordinates. */
    public boolean isOnEdge() {
        return has(Field.EDGE) && has(Field.OFFSET_M);
    }

    public long vehicle() {
        return vehicle;
    }

    public long edgeId() {
        return edgeId;
    }

    public long offsetDm() {
        return offsetDm;
    }

    public Fix fix() {
        // For a bearing that they do not know, some devices give -1. Others give 0, as they all must when at rest.
        boolean known = bearing >= -180 && bearing <= 360 && bearing != -1 && !(bearing == 0 && speed < 1);
        return new Fix(lat, lon, known ? bearing + (bearing < 0 ? 360 : 0) : Double.NaN);
    }
}
