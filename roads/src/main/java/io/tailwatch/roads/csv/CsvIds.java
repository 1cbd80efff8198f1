package io.tailwatch.roads.csv;

import io.tailwatch.model.Ids;
import io.tailwatch.model.Names;
import java.util.regex.Pattern;

/** A cell has no type, so only its form tells a name from a number that a program has written in its own way. */
public final class CsvIds {
    /**
     * With a sign, a fraction, an exponent or thousands separators. No program writes a leading zero, a plus sign or a bare
     * exponent, so 007, a telephone number and 3E1234 are names, like the 20 digits of a SIM card.
     */
    private static final Pattern NUMBER = Pattern.compile(
            "-\\d+|-?(0|[1-9]\\d*)([.,]\\d+([eE][-+]?\\d+)?|[eE][-+]\\d+)|[1-9]\\d{0,2}([.,'\\u2019\\u00A0\\u202F]\\d{3}){1,6}");

    private CsvIds() {}

    public static boolean isAbsent(String cell) {
        return Ids.isEmptyField(cell);
    }

    /** Otherwise it is absent or a number, though perhaps none that an id can be. */
    public static boolean isName(String cell) {
        return Names.plainNumber(cell) < 0
                && !isAbsent(cell)
                && !NUMBER.matcher(cell).matches();
    }
}
