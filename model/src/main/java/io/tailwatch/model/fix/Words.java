package io.tailwatch.model.fix;

import io.tailwatch.model.Ids;
import java.util.Locale;
import java.util.regex.Pattern;

/** Words in a field's name, and in place of a number. */
final class Words {
    private static final Pattern BETWEEN = Pattern.compile("[^a-z0-9]+");
    private static final Pattern LETTERS = Pattern.compile("[\\p{L}\\p{M} _/?-]+");

    /** Connect writes a decimal so. It mixes its cases, comes in fours, and often has no digit. */
    private static final Pattern BASE64 =
            Pattern.compile("(?![A-Za-z][a-z]+([A-Z][a-z]+)*$)(?=.*[a-z])(?=.*[A-Z])([A-Za-z/]{4}){1,2}");

    private Words() {}

    /** A name in any style, as its letters and digits in lower case. */
    static String joined(String name) {
        return BETWEEN.matcher(name.toLowerCase(Locale.ROOT)).replaceAll("");
    }

    /** Such as "west", "HIGH" or "N/A". Any other text that is no number may be one in another form. */
    static boolean hideNoNumber(String value) {
        return Ids.isEmptyField(value)
                || (LETTERS.matcher(value).matches() && !BASE64.matcher(value).matches());
    }
}
