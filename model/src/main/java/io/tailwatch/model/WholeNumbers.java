package io.tailwatch.model;

import java.math.BigDecimal;
import java.util.regex.Pattern;

/** Whole numbers as programs write them, in files and over HTTP alike. */
public final class WholeNumbers {
    /** Above this a double has lost digits, and only doubles are written with an exponent. */
    private static final long EXACT_IN_A_DOUBLE = 1L << 53;

    private static final int MAX_CHARS = 64;

    /** R writes round numbers so. Spreadsheets do only from 10^11, where they cut digits off. */
    private static final Pattern ROUND = Pattern.compile("[1-9][eE]\\+?(0?\\d|10)");

    private static final Pattern THOUSANDS = Pattern.compile("-?[1-9]\\d{0,2}\\.000");

    private WholeNumbers() {}

    /**
     * Reads {@code 17}, {@code 17.00}, {@code 1e+05} and {@code 1.70e+01}.
     *
     * @throws NumberFormatException for anything else, and where digits may have been lost, as in {@code 1.23457E+11}
     */
    public static long parse(String text) {
        boolean exponent = text.indexOf('e') >= 0 || text.indexOf('E') >= 0;
        if ((!exponent && text.indexOf('.') < 0) || text.length() > MAX_CHARS) {
            return Long.parseLong(text);
        }
        BigDecimal number = new BigDecimal(text);
        try {
            long value = number.longValueExact();
            boolean allDigits = number.scale() >= 0 || ROUND.matcher(text).matches();
            if (exponent
                    ? allDigits && value > -EXACT_IN_A_DOUBLE && value < EXACT_IN_A_DOUBLE
                    : !THOUSANDS.matcher(text).matches()) {
                return value;
            }
        } catch (ArithmeticException ignored) {
            // Reported below.
        }
        throw new NumberFormatException(text + " is not certainly a whole number");
    }
}
