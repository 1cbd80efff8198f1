package io.tailwatch.model;

import java.math.BigDecimal;
import java.util.regex.Pattern;

/** Times as recordings state them. */
public final class Ticks {
    /** A number, unless it could be a whole one with a thousands separator. */
    private static final Pattern FRACTION =
            Pattern.compile("(?![1-9]\\d{0,2}\\.\\d{3}$)\\d+\\.\\d+([eE]\\+?\\d{1,2})?");

    private static final int MAX_TIME_CHARS = 80;

    private Ticks() {}

    /**
     * The tick that holds a time, which is a number of ticks or an ISO 8601 time with its zone. The latter gives its Unix
     * second.
     *
     * @throws NumberFormatException for anything else
     */
    public static long parse(String text) {
        if (isTime(text)) {
            return unixSecond(text);
        }
        if (text.indexOf('.') >= 0 && FRACTION.matcher(text).matches()) {
            BigDecimal time = new BigDecimal(text);
            if (time.scale() > 0) {
                return Long.parseLong(time.toBigInteger().toString());
            }
        }
        return WholeNumbers.parse(text);
    }

    /** The digits of an ISO 8601 time's Unix second. Any other text is returned as it is. */
    public static String timeToDigits(String text) {
        try {
            return isTime(text) ? Long.toString(unixSecond(text)) : text;
        } catch (NumberFormatException ignored) {
            return text;
        }
    }

    private static boolean isTime(String text) {
        return text.length() <= MAX_TIME_CHARS && (text.indexOf(':') >= 0 || text.indexOf('T') >= 0);
    }

    private static long unixSecond(String text) {
        return IsoTimes.parse(text)
                .orElseThrow(() -> new NumberFormatException(text + " is not an ISO 8601 time with a zone"))
                .getEpochSecond();
    }
}
