package io.tailwatch.model;

import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Judges the ids of positions and of new queries, wherever they come in. It refuses {@link Names} that would merge devices or part one
 * in two. Stored data may have those, so what reads it, or looks an id up, must not ask here.
 */
public final class Ids {
    /** What R, pandas, databases and spreadsheets write for an empty field. */
    private static final Set<String> EMPTY =
            Set.of("", "NA", "N/A", "n/a", "#N/A", "<NA>", "NaN", "nan", "NULL", "null", "None", "\\N");

    /** With what programs, phones and spreadsheets' formulas give when they have no id. Nan and Nil are people's names. */
    private static final Set<String> PLACEHOLDERS = Stream.concat(
                    EMPTY.stream(),
                    Pattern.compile("\\|")
                            .splitAsStream(
                                    "Null|(null)|<null>|none|NONE|nil|NIL|<nil>|NAN|undefined|Undefined|UNDEFINED"
                                            + "|unknown|Unknown|UNKNOWN|[object Object]|Optional.empty"
                                            + "|00000000-0000-0000-0000-000000000000|02:00:00:00:00:00"
                                            + "|#NAME?|#VALUE!|#REF!|#DIV/0!|#NULL!|#NUM!|#ERROR!"))
            .collect(Collectors.toUnmodifiableSet());

    /** By length, a bit for each last character of a placeholder, modulo 64. Nearly every name is cleared without a string. */
    private static final long[] PLACEHOLDER_ENDS = new long[Names.MAX_CHARS + 1];

    private static final long[] PLACEHOLDER_STARTS = new long[Names.MAX_CHARS + 1];

    static {
        for (String text : PLACEHOLDERS) {
            if (!text.isEmpty()) {
                PLACEHOLDER_STARTS[text.length()] |= 1L << text.charAt(0);
                PLACEHOLDER_ENDS[text.length()] |= 1L << text.charAt(text.length() - 1);
            }
        }
    }

    /** Letters, marks and a symbol that are drawn as nothing. */
    private static final String FILLERS = "\u034F\u115F\u1160\u17B4\u17B5\u2800\u3164\uFFA0";

    private Ids() {}

    /** Whether the text stands for an empty field, in a format that has no null. */
    public static boolean isEmptyField(String text) {
        return EMPTY.contains(text);
    }

    public static boolean isPlaceholder(String text) {
        return PLACEHOLDERS.contains(text);
    }

    /** Why no position and no new query may have this id, or null if they may. */
    public static @Nullable String fault(String id) {
        try {
            Names.check(id);
        } catch (BadInputException noName) {
            return noName.getMessage();
        }
        if (isPlaceholder(id)) {
            return BadInputException.quote(id) + " is what programs write when they have no id";
        }
        if (isDamaged(id)) {
            return BadInputException.quote(id)
                    + " has U+FFFD in place of bytes that were not UTF-8, so different ids would become one";
        }
        int first = id.codePointAt(0);
        int last = id.codePointBefore(id.length());
        if (isUnseen(first)) {
            return unseen(id, "begins", first);
        }
        return isUnseen(last) && !endsAsOneSign(id) ? unseen(id, "ends", last) : null;
    }

    /** Whether {@link #fault} finds none in a name that {@link Names.Hasher#numberOfAscii} has taken. */
    public static boolean isSoundAscii(byte[] name, int from, int length) {
        byte first = name[from];
        byte last = name[from + length - 1];
        boolean mayBePlaceholder =
                ((PLACEHOLDER_STARTS[length] >>> first) & (PLACEHOLDER_ENDS[length] >>> last) & 1) != 0;
        return !isUnseen(first)
                && !isUnseen(last)
                && !(mayBePlaceholder && isPlaceholder(new String(name, from, length, StandardCharsets.US_ASCII)));
    }

    /** Whether it was decoded from bytes that are no UTF-8. */
    public static boolean isDamaged(String text) {
        return text.indexOf('\uFFFD') >= 0;
    }

    private static String unseen(String id, String where, int point) {
        return String.format(
                Locale.ROOT,
                "%s %s with U+%04X, a space or an invisible character",
                BadInputException.quote(id),
                where,
                point);
    }

    private static boolean isUnseen(int point) {
        if (point < 0x80) {
            return point <= ' ' || point == 0x7F;
        }
        int type = Character.getType(point);
        return type == Character.CONTROL
                || type == Character.FORMAT
                || Character.isSpaceChar(point)
                || choosesAGlyph(point)
                || FILLERS.indexOf(point) >= 0;
    }

    /** Variation selectors and tags. */
    private static boolean choosesAGlyph(int point) {
        return (point >= 0xFE00 && point <= 0xFE0F) || (point >= 0xE0020 && point <= 0xE01EF);
    }

    /** As many an emoji and some ideographs do. */
    private static boolean endsAsOneSign(String id) {
        int sign = id.codePoints().filter(point -> !choosesAGlyph(point)).reduce(0, (earlier, later) -> later);
        return sign >= 0x80 && !isUnseen(sign);
    }
}
