package io.tailwatch.model.wire;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** JavaScript rounds numbers over 2^53, so JSON gives such an id as a string too, in a field that ends in {@code _text}. */
public final class LargeIds {
    private static final long MOST_EXACT = 1L << 53;
    private static final MathContext DIGITS_OF_A_DOUBLE = new MathContext(17);

    /** The time to read a decimal grows with the square of its length. */
    private static final int MAX_CHARS = 100;

    private LargeIds() {}

    public static boolean needsText(long id) {
        return id > MOST_EXACT;
    }

    /** Null if the number will do. */
    public static @Nullable String text(@Nullable Long id) {
        return id != null && needsText(id) ? id.toString() : null;
    }

    /** All of them, or null if every number will do. */
    public static @Nullable List<String> texts(List<Long> ids) {
        return ids.stream().anyMatch(LargeIds::needsText)
                ? ids.stream().map(String::valueOf).toList()
                : null;
    }

    /** Whether the number is this id, or what a program that holds numbers as doubles writes for it. */
    public static boolean standsFor(String number, long id) {
        if (number.length() > MAX_CHARS) {
            return false;
        }
        try {
            BigDecimal given = new BigDecimal(number);
            BigDecimal rounded = new BigDecimal((double) id);
            return Stream.of(
                            BigDecimal.valueOf(id),
                            rounded,
                            BigDecimal.valueOf((double) id),
                            rounded.round(DIGITS_OF_A_DOUBLE))
                    .anyMatch(form -> form.compareTo(given) == 0);
        } catch (NumberFormatException notANumber) {
            return false;
        }
    }
}
