package io.tailwatch.model;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** ISO 8601 times with a zone. */
public final class IsoTimes {
    private static final DateTimeFormatter FORMAT = new DateTimeFormatterBuilder()
            .appendValue(ChronoField.YEAR, 4)
            .appendPattern("[-]MM[-]dd['T'][ ]HH[:]mm")
            .optionalStart()
            .appendPattern("[:]ss")
            .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
            .optionalEnd()
            .appendPattern("[ ]")
            // Makes the offset's minutes, and the colon before them, optional.
            .parseLenient()
            .appendOffset("+HH", "Z")
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);

    /** Digits past the nanosecond, and a zone's name, which adds nothing to its offset. */
    private static final Pattern NEEDLESS = Pattern.compile("(?<=\\.\\d{9})\\d+|\\[.*\\]$|(?<= [-+]\\d{4}) [A-Z]+$");

    private static final int MAX_CHARS = 80;
    private static final String DATE_AND_TIME = "0000-00-00T00:00:00";
    private static final String FRACTION = ".000000000";
    private static final String OFFSET = "00:00";

    private IsoTimes() {}

    /**
     * Takes the basic and the extended format and mixtures of them, a space for the {@code T}, a comma before the fraction,
     * and {@code UTC} for {@code Z}. Empty for anything else, such as a time without a zone.
     */
    public static Optional<Instant> parse(String text) {
        if (text.length() > MAX_CHARS) {
            return Optional.empty();
        }
        Instant usual = inTheUsualForm(text);
        return usual == null ? inAnyForm(text) : Optional.of(usual);
    }

    /** Such as 2027-01-15T08:00:12.25+01:00, or with Z. The formatter would take more than all the rest of a position. */
    private static @Nullable Instant inTheUsualForm(String text) {
        if (!fits(text, 0, DATE_AND_TIME)) {
            return null;
        }
        int zone = text.length() - (text.endsWith("Z") ? 1 : OFFSET.length() + 1);
        int decimals = zone - DATE_AND_TIME.length() - 1;
        boolean hasFraction = decimals >= 1
                && decimals <= FRACTION.length() - 1
                && fits(text, DATE_AND_TIME.length(), FRACTION.substring(0, decimals + 1));
        char sign = text.charAt(zone);
        if ((decimals != -1 && !hasFraction)
                || !(text.endsWith("Z") || ((sign == '+' || sign == '-') && fits(text, zone + 1, OFFSET)))) {
            return null;
        }
        int nanos = 0;
        for (int i = 1; i < FRACTION.length(); i++) {
            nanos = 10 * nanos + (i <= decimals ? number(text, DATE_AND_TIME.length() + i, 1) : 0);
        }
        int way = sign == '-' ? -1 : 1;
        try {
            return LocalDateTime.of(
                            number(text, 0, 4),
                            number(text, 5, 2),
                            number(text, 8, 2),
                            number(text, 11, 2),
                            number(text, 14, 2),
                            number(text, 17, 2),
                            nanos)
                    .toInstant(
                            sign == 'Z'
                                    ? ZoneOffset.UTC
                                    : ZoneOffset.ofHoursMinutes(
                                            way * number(text, zone + 1, 2), way * number(text, zone + 4, 2)));
        } catch (DateTimeException noSuchTime) {
            return null;
        }
    }

    /** @param form has a 0 for any digit */
    private static boolean fits(String text, int from, String form) {
        boolean fits = from + form.length() <= text.length();
        for (int i = 0; fits && i < form.length(); i++) {
            char found = text.charAt(from + i);
            fits = form.charAt(i) == '0' ? (found >= '0' && found <= '9') : found == form.charAt(i);
        }
        return fits;
    }

    private static int number(String text, int from, int digits) {
        int number = 0;
        for (int i = from; i < from + digits; i++) {
            number = 10 * number + text.charAt(i) - '0';
        }
        return number;
    }

    static Optional<Instant> inAnyForm(String text) {
        String plain = text.strip().toUpperCase(Locale.ROOT).replace(',', '.').replace("UTC", "Z");
        try {
            return Optional.of(OffsetDateTime.parse(NEEDLESS.matcher(plain).replaceAll(""), FORMAT)
                    .toInstant());
        } catch (DateTimeParseException unreadable) {
            return Optional.empty();
        }
    }

    /** The same for a field's value, which needs no zone if the field's name says UTC. */
    public static Optional<Instant> parseField(String name, String text) {
        return parse(text)
                .or(() -> name.toLowerCase(Locale.ROOT).contains("utc") ? parseAsUtc(text) : Optional.empty());
    }

    /** Empty unless the text is a time without a zone. */
    public static Optional<Instant> parseAsUtc(String text) {
        return parse(text.strip() + "Z");
    }
}
