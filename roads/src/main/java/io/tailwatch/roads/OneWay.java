package io.tailwatch.roads;

import java.util.Locale;

/** The ways in which maps say that a road is one-way. */
public final class OneWay {
    private OneWay() {}

    /** As {@link RoadGraph#oneWay}. Any other word, such as {@code reversible}, leaves both directions open. */
    public static int parse(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "1", "1.0", "yes", "true", "t", "y", "ft" -> 1;
            case "-1", "-1.0", "reverse", "reversed", "tf" -> -1;
            default -> RoadGraph.TWO_WAY;
        };
    }
}
