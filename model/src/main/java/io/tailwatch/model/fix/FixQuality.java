package io.tailwatch.model.fix;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Decimals;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The fields in which a device says that its own fix cannot be trusted. A tracker that has lost the sky goes on reporting
 * its last place with the present time, and a phone falls back on a mast kilometres away.
 */
public enum FixQuality {
    /** A flag, or a type of fix. Both are 0 without one. */
    VALID("(is|has)?#*(valid|validity|validfix|fix|fixok|fixtype|fixquality)|(gps|gnss)quality"),
    INVALID("(is)?#*(invalid|nofix)"),
    /** Only its words count: as a code, 0 means success as often as failure. */
    STATUS("(gps|gnss|fix)+status"),
    ACCURACY("#*(horizontal|horiz|hor|h)?#*accuracy(horizontal)?(in)?(m|meters|metres)?"),
    /** OwnTracks' accuracy. Elsewhere it is an acceleration, which may be negative. */
    ACC("acc");

    public static final int WORST_ACCURACY_METRES = 500;

    private static final int MAX_CHARS = 100;

    /** A comma is a decimal one, unless it may part thousands. */
    private static final Pattern LENGTH =
            Pattern.compile("[±~]?\\h*(?![1-9]\\d{0,2},\\d{3}(?!\\d))(-?\\d+(?:[.,]\\d+)?)\\h*([a-z]*)");

    private static final Map<String, Double> METRES_A_UNIT =
            Map.of("", 1.0, "m", 1.0, "meters", 1.0, "metres", 1.0, "mm", 1e-3, "cm", 1e-2, "km", 1e3, "ft", 0.3048);

    /** Avro's JSON form puts a value that may be null under its type's name, and Protobuf's wrappers under "value". */
    private static final Set<String> WRAPPERS = Set.of("boolean", "int", "long", "float", "double", "string", "value");

    /** NMEA marks a void fix with V. */
    private static final Set<String> NO_FIX = Set.of(
            "false",
            "f",
            "no",
            "n",
            "v",
            "void",
            "invalid",
            "not valid",
            "none",
            "nofix",
            "no fix",
            "no_fix",
            "no-fix");

    private static final Set<String> YES = Set.of("true", "t", "yes", "y", "1", "1.0");

    @SuppressWarnings("ImmutableEnumChecker")
    private final Pattern names;

    FixQuality(String names) {
        this.names = Pattern.compile(names.replace("#", "(gps|gnss|fix|location|position)"));
    }

    /** By a field's name in any style. Null if the field says nothing of the fix, as {@code speed_accuracy} does not. */
    public static @Nullable FixQuality named(String name) {
        if (name.length() > MAX_CHARS) {
            return null;
        }
        String words = Words.joined(name);
        return Arrays.stream(values())
                .filter(kind -> kind.names.matcher(words).matches())
                .findFirst()
                .orElse(null);
    }

    /** Whether an object with only this field stands for that field's value. */
    public static boolean isWrapper(String name) {
        return WRAPPERS.contains(name);
    }

    /** Why a position is invalid if its field of this kind has this value, or null if it is not. */
    public @Nullable String fault(String name, String value) {
        String text = value.strip();
        if (text.isEmpty() || !(text.length() > MAX_CHARS ? this == ACCURACY : disowns(text))) {
            return null;
        }
        return "its own %s is %s, %s"
                .formatted(
                        name,
                        BadInputException.quote(value),
                        this == ACCURACY || this == ACC
                                ? "but must be a number from 0 to " + WORST_ACCURACY_METRES + " m"
                                : "which says that the fix is not valid");
    }

    private boolean disowns(String value) {
        String text = value.toLowerCase(Locale.ROOT);
        return switch (this) {
            case VALID -> NO_FIX.contains(text) || (text.charAt(0) == '0' && Decimals.parse(text) == 0);
            case INVALID -> YES.contains(text);
            case STATUS -> NO_FIX.contains(text);
            case ACC -> metres(text) > WORST_ACCURACY_METRES;
            case ACCURACY -> {
                double metres = metres(text);
                yield Double.isNaN(metres) ? !Words.hideNoNumber(value) : metres < 0 || metres > WORST_ACCURACY_METRES;
            }
        };
    }

    /** NaN if the text is no length. */
    private static double metres(String text) {
        if (text.startsWith("inf")) {
            return Double.POSITIVE_INFINITY;
        }
        double plain = text.charAt(0) <= '9' ? Decimals.parse(text) : Double.NaN;
        if (!Double.isNaN(plain)) {
            return plain;
        }
        Matcher length = LENGTH.matcher(text);
        return length.matches()
                ? Decimals.parse(length.group(1).replace(',', '.'))
                        * METRES_A_UNIT.getOrDefault(length.group(2), Double.NaN)
                : Double.NaN;
    }
}
