package io.tailwatch.model;

import java.math.BigDecimal;

/** Whole numbers as programs write them, in files and over HTTP alike. */
public final class WholeNumbers {
    /** Above this a double has lost digits, and only doubles are written with an exponent. */
    private static final long EXACT_IN_A_DOUBLE = 1L << 53;

    private static final int MAX_CHARS = 64;

    private WholeNumbers() {}

    /**
     * Reads {@code 17}, {@code 17.00} and {@code 1.70e+01}.
     *
     * @throws NumberFormatException for anything else, and where digits may have been lost, as in {@code 1.23457E+11}
     */
    public static long parse(String text) {
        if (text.indexOf('.') < 0 || text.length() > MAX_CHARS) {
            return Long.parseLong(text);
        }
        BigDecimal number = new BigDecimal(text);
        boolean exponent = text.indexOf('e') >= 0 || text.indexOf('E') >= 0;
        try {
            long value = number.longValueExact();
            // Three zeros after a point may be a thousands separator.
            if (exponent
                    ? number.scale() >= 0 && value > -EXACT_IN_A_DOUBLE && value < EXACT_IN_A_DOUBLE
                    : number.scale() != 3) {
                return value;
            }
        } catch (ArithmeticException _) {
            // Reported below.
        }
        throw new NumberFormatException(text + " is not certainly a whole number");
    }
}
