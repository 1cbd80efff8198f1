package io.tailwatch.roads.csv;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What one column's numbers have shown of their point or comma. {@code 1,250} alone may be a fraction, or 1250. */
final class Marks {
    private static final Pattern EITHER = Pattern.compile("[1-9]\\d{0,2}[.,]\\d{3}");
    private static final Pattern UNGROUPED = Pattern.compile("\\d{4,}|\\d*[.,]\\d+");

    /** A value that may be read both ways. */
    record Doubtful(long line, String text) {}

    /** The mark that it has used so far, or 0. */
    char used;

    /** Whether the column has been read as ticks, for which nothing else can settle a doubt. */
    boolean holdsTicks;

    private @Nullable Doubtful first;
    private boolean isDecimal;

    static boolean mayPartThousands(String text) {
        return EITHER.matcher(text).matches();
    }

    void note(String text, long line) {
        if (isDecimal) {
            return;
        }
        if (!mayPartThousands(text)) {
            isDecimal = UNGROUPED.matcher(text).matches();
        } else if (first == null) {
            first = new Doubtful(line, text);
        }
    }

    /** The first such value, unless another has shown the mark to be decimal. */
    @Nullable
    Doubtful doubtful() {
        return isDecimal ? null : first;
    }
}
