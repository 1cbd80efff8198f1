package io.tailwatch.gateway.http.request;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.model.WholeNumbers;
import io.vertx.ext.web.RoutingContext;
import java.util.Locale;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Whole numbers in paths, parameters and JSON, where they may be numbers or strings. */
public final class Numbers {
    /** Leaves room for arithmetic on ticks. */
    public static final long MAX_TICK = 1L << 62;

    private static final int MAX_QUOTED_CHARS = 40;

    private Numbers() {}

    public static long id(String name, @Nullable String text) {
        return whole(name, text, 0, Long.MAX_VALUE);
    }

    public static OptionalLong optionalId(RoutingContext request, String parameter) {
        String text = request.request().getParam(parameter);
        return text == null ? OptionalLong.empty() : OptionalLong.of(id(parameter, text));
    }

    public static long tick(String name, @Nullable String text) {
        return whole(name, text, 0, MAX_TICK);
    }

    public static long whole(String name, @Nullable String text, long min, long max) {
        if (text == null) {
            throw new Refusal(400, name + " is missing");
        }
        long value;
        try {
            value = WholeNumbers.parse(text);
        } catch (NumberFormatException _) {
            throw outOfRange(name, text, min, max);
        }
        if (value < min || value > max) {
            throw outOfRange(name, text, min, max);
        }
        return value;
    }

    /** False if it is absent. */
    public static boolean flag(String name, @Nullable String text) {
        return switch (text == null ? "false" : text.toLowerCase(Locale.ROOT)) {
            case "true", "1" -> true;
            case "false", "0" -> false;
            default -> throw new Refusal(400, name + " must be true or false, not " + quote(String.valueOf(text)));
        };
    }

    /** A JSON value as text, or null if it is absent or null. */
    public static @Nullable String text(JsonNode value) {
        if (value.isMissingNode() || value.isNull()) {
            return null;
        }
        return value.isTextual() ? value.textValue() : value.toString();
    }

    /** A client's text, cut short for a message. */
    public static String quote(String text) {
        if (text.length() <= MAX_QUOTED_CHARS) {
            return "'" + text + "'";
        }
        boolean splitsPair = Character.isHighSurrogate(text.charAt(MAX_QUOTED_CHARS - 1));
        return "'" + text.substring(0, MAX_QUOTED_CHARS - (splitsPair ? 1 : 0)) + "...'";
    }

    static Refusal outOfRange(String name, String text, long min, long max) {
        return new Refusal(
                400, "%s must be a whole number from %d to %d, not %s".formatted(name, min, max, quote(text)));
    }
}
