package io.tailwatch.model;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;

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

    private IsoTimes() {}

    /**
     * Takes the basic and the extended format and mixtures of them, a space for the {@code T}, a comma before the fraction,
     * and {@code UTC} for {@code Z}. Empty for anything else, such as a time without a zone.
     */
    public static Optional<Instant> parse(String text) {
        return parseWithOffset(text).map(OffsetDateTime::toInstant);
    }

    public static Optional<OffsetDateTime> parseWithOffset(String text) {
        if (text.length() > MAX_CHARS) {
            return Optional.empty();
        }
        String plain = text.strip().toUpperCase(Locale.ROOT).replace(',', '.').replace("UTC", "Z");
        try {
            return Optional.of(OffsetDateTime.parse(NEEDLESS.matcher(plain).replaceAll(""), FORMAT));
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
