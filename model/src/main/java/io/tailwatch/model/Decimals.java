package io.tailwatch.model;

import com.fasterxml.jackson.core.io.NumberInput;

/** Decimal numbers as programs write them, in files and over HTTP alike. */
public final class Decimals {
    private Decimals() {}

    /** The number, or NaN if the text is none. */
    public static double parse(String text) {
        try {
            double value = NumberInput.parseDouble(text, true);
            // Java also parses 12d, Infinity and 0x1p3, which no writer means as numbers.
            boolean plain = text.charAt(text.length() - 1) <= '9' && text.indexOf('x') < 0 && text.indexOf('X') < 0;
            return plain ? value : Double.NaN;
        } catch (NumberFormatException ignored) {
            return Double.NaN;
        }
    }
}
