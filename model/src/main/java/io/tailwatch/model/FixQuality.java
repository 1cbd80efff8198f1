package io.tailwatch.model;

import java.util.Arrays;
import java.util.Locale;
import java.util.Set;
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
    private static final Pattern BETWEEN_WORDS = Pattern.compile("[^a-z0-9]+");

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
        String words = BETWEEN_WORDS.matcher(name.toLowerCase(Locale.ROOT)).replaceAll("");
        return Arrays.stream(values())
                .filter(kind -> kind.names.matcher(words).matches())
                .findFirst()
                .orElse(null);
    }

    /** Why a position is invalid if its field of this kind has this value, or null if it is not. */
    public @Nullable String fault(String name, String value) {
        String text = value.strip().toLowerCase(Locale.ROOT);
        if (text.isEmpty() || text.length() > MAX_CHARS || !disowns(text)) {
            return null;
        }
        return "its own %s is %s, %s"
                .formatted(
                        name,
                        BadInputException.quote(value),
                        this == ACCURACY || this == ACC
                                ? "but must be from 0 to " + WORST_ACCURACY_METRES + " m"
                                : "which says that the fix is not valid");
    }

    private boolean disowns(String text) {
        return switch (this) {
            case VALID -> NO_FIX.contains(text) || text.equals("0") || text.equals("0.0");
            case INVALID -> YES.contains(text);
            case STATUS -> NO_FIX.contains(text);
            case ACCURACY, ACC -> {
                double metres = metres(text);
                yield metres > WORST_ACCURACY_METRES || (this == ACCURACY && metres < 0);
            }
        };
    }

    private static double metres(String text) {
        if (text.startsWith("inf")) {
            return Double.POSITIVE_INFINITY;
        }
        return Decimals.parse(
                text.endsWith("m") ? text.substring(0, text.length() - 1).strip() : text);
    }
}
