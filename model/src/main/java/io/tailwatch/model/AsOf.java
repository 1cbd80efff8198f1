package io.tailwatch.model;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.regex.Pattern;

/** The time of a {@link Change}, which is Unix nanoseconds inside. Each method throws a {@link BadInputException}. */
public final class AsOf {
    private static final Pattern NUMBER = Pattern.compile("[0-9]{1,19}(\\.[0-9]{1,19})?([eE]\\+?[0-9]{1,2})?");

    /** As seconds this is in the year 5138, and as milliseconds in 1973. So a time's size tells its unit. */
    private static final BigDecimal LEAST_OF_A_FINER_UNIT = BigDecimal.TEN.pow(11);

    private AsOf() {}

    public static long of(Instant time) {
        if (time.isBefore(Instant.EPOCH) || time.isAfter(instant(Long.MAX_VALUE))) {
            throw outOfRange();
        }
        return Duration.between(Instant.EPOCH, time).toNanos();
    }

    public static Instant instant(long asOf) {
        return Instant.EPOCH.plusNanos(asOf);
    }

    /** In ISO 8601. */
    public static String format(long asOf) {
        return instant(asOf).toString();
    }

    /** Takes ISO 8601 with a zone, or Unix time in seconds, milliseconds, microseconds or nanoseconds. */
    public static long parse(String text) {
        if (!NUMBER.matcher(text).matches()) {
            return of(
                    IsoTimes.parse(text)
                            .orElseThrow(
                                    () -> new BadInputException(
                                            "as_of must be ISO 8601 with a zone, such as 2026-01-31T12:00:00Z, or Unix time in s, ms, µs or ns")));
        }
        BigDecimal given = new BigDecimal(text);
        int digitsToNanos = 9;
        while (digitsToNanos > 0 && given.movePointLeft(9 - digitsToNanos).compareTo(LEAST_OF_A_FINER_UNIT) >= 0) {
            digitsToNanos -= 3;
        }
        try {
            return given.movePointRight(digitsToNanos).toBigInteger().longValueExact();
        } catch (ArithmeticException tooLarge) {
            throw outOfRange();
        }
    }

    private static BadInputException outOfRange() {
        return new BadInputException("as_of must lie between 1970 and 2262");
    }
}
