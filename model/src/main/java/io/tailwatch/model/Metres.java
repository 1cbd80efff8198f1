package io.tailwatch.model;

import java.math.BigDecimal;
import java.math.RoundingMode;

/** Decimal metres, as files and JSON state them, to and from whole decimetres. No step goes through a double. */
public final class Metres {
    /** Any number with this many whole digits fits in a long as decimetres. */
    private static final int MAX_WHOLE_DIGITS = 17;

    private Metres() {}

    /**
     * Rounds half up, which is away from zero.
     *
     * @throws NumberFormatException if the text is not a decimal number or has over 17 whole digits
     */
    public static long toDecimetres(String metres) {
        // Most values are digits with at most a point. Only the second decimal can round those.
        int length = metres.length();
        int point = metres.indexOf('.');
        int wholeDigits = point < 0 ? length : point;
        boolean plain = wholeDigits >= 1 && wholeDigits <= MAX_WHOLE_DIGITS;
        long whole = 0;
        for (int i = 0; i < length && plain; i++) {
            int digit = metres.charAt(i) - '0';
            plain = (digit >= 0 && digit <= 9) || i == point;
            whole = i < wholeDigits ? 10 * whole + digit : whole;
        }
        if (!plain) {
            return toDecimetres(new BigDecimal(metres));
        }
        int tenths = wholeDigits + 1 < length ? metres.charAt(wholeDigits + 1) - '0' : 0;
        boolean roundsUp = wholeDigits + 2 < length && metres.charAt(wholeDigits + 2) >= '5';
        return 10 * whole + tenths + (roundsUp ? 1 : 0);
    }

    /** As {@link #toDecimetres(String)}. */
    public static long toDecimetres(BigDecimal metres) {
        // Judged by the exponent first, since rounding 1e-999999999 would build a billion digits.
        long wholeDigits = (long) metres.precision() - metres.scale();
        if (metres.signum() == 0 || wholeDigits < -1) {
            return 0;
        }
        if (wholeDigits > MAX_WHOLE_DIGITS) {
            throw new NumberFormatException(metres + " m is too large");
        }
        return metres.setScale(1, RoundingMode.HALF_UP).unscaledValue().longValueExact();
    }

    /** Metres with one decimal, such as {@code 12.3}. */
    public static String format(long decimetres) {
        return (decimetres < 0 ? "-" : "") + Math.abs(decimetres / 10) + "." + Math.abs(decimetres % 10);
    }
}
