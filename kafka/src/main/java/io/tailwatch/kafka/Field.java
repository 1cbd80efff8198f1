package io.tailwatch.kafka;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Decimals;
import io.tailwatch.model.IsoTimes;
import io.tailwatch.model.Metres;
import io.tailwatch.model.wire.Json;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.temporal.ChronoField;
import java.util.Arrays;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** Where a record has one value, and that value in the forms that producers write. A bad one is a {@link BadInputException}. */
final class Field {
    private static final ObjectReader ONE_VALUE =
            Json.MAPPER.readerFor(Object.class).with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    /** A record, with its value as a map or a struct. */
    record Source(SinkRecord record, Object value) {
        static Source of(SinkRecord record) {
            Object value = record.value();
            try {
                if (value instanceof byte[] json) {
                    value = ONE_VALUE.readValue(json);
                } else if (value instanceof String json) {
                    value = ONE_VALUE.readValue(json);
                }
            } catch (IOException e) {
                throw new BadInputException("the value is not JSON", e);
            }
            if (value == null || !(value instanceof Map || value instanceof Struct)) {
                throw new BadInputException("the value has no fields");
            }
            return new Source(record, value);
        }
    }

    /** As seconds this is in the year 5138, and as milliseconds in 1973. */
    private static final double LEAST_MILLIS = 1e11;

    private static final Pattern DIGITS = Pattern.compile("\\d{1,20}");

    private final String name;
    private final String[] path;

    Field(String name) {
        this.name = name;
        path = name.split("\\.", -1);
    }

    /** An empty value counts as absent, and so does a null, whatever its schema's default. */
    private @Nullable Object in(Source source) {
        Object value = source.value;
        for (String step : path) {
            if (step.equals("$key")) {
                value = source.record.key();
            } else if (step.equals("$timestamp")) {
                value = source.record.timestamp();
            } else if (value instanceof Struct struct) {
                value = struct.schema().field(step) == null ? null : struct.getWithoutDefault(step);
            } else {
                value = value instanceof Map<?, ?> map ? map.get(step) : null;
            }
        }
        return "".equals(value) ? null : value;
    }

    boolean isIn(Source source) {
        return in(source) != null;
    }

    private Object required(Source source) {
        Object value = in(source);
        if (value == null) {
            throw new BadInputException("the record has no " + name);
        }
        return value;
    }

    BadInputException isNot(String wanted, Object value) {
        return new BadInputException(
                name + " is " + BadInputException.quote(value.toString()) + ", which is not " + wanted);
    }

    String text(Source source) {
        return asText(required(source));
    }

    List<String> texts(Source source) {
        Object value = in(source);
        if (value instanceof List<?> list) {
            return list.stream().filter(Objects::nonNull).map(this::asText).toList();
        }
        return value == null ? List.of() : List.of(asText(value));
    }

    /** Two ids must never become one, so a number with a point, which may have lost digits, is none. Nor is broken Unicode. */
    private String asText(Object value) {
        String text = "";
        if (value instanceof byte[] bytes) {
            String decoded = new String(bytes, StandardCharsets.UTF_8);
            text = Arrays.equals(bytes, decoded.getBytes(StandardCharsets.UTF_8)) ? decoded : "";
        } else if (value instanceof BigDecimal decimal) {
            // A column's scale is no part of the id.
            text = decimal.toString().replaceFirst("\\.0+$", "");
        } else if (value instanceof String
                || (value instanceof Number && !(value instanceof Double || value instanceof Float))) {
            text = value.toString();
        }
        if (text.isEmpty() || text.length() > Ids.MAX_CHARS || hasHalfACharacter(text)) {
            throw isNot("a whole number or a text of up to " + Ids.MAX_CHARS + " characters", value);
        }
        return text;
    }

    private static boolean hasHalfACharacter(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (Character.isSurrogate(text.charAt(i))) {
                return !StandardCharsets.UTF_8.newEncoder().canEncode(text);
            }
        }
        return false;
    }

    /** NaN if it is absent, or no number. */
    double numberIfAny(Source source) {
        Object value = in(source);
        if (value instanceof Number number) {
            return number.doubleValue();
        }
        return value instanceof String text ? Decimals.parse(text) : Double.NaN;
    }

    double number(Source source) {
        double number = numberIfAny(source);
        if (!Double.isFinite(number)) {
            throw isNot("a number", required(source));
        }
        return number;
    }

    int whole(Source source, int least, int most) {
        double number = number(source);
        if (number < least || number > most || number != Math.rint(number)) {
            throw isNot("a whole number from " + least + " to " + most, required(source));
        }
        return (int) number;
    }

    int decimetres(Source source) {
        double metres = number(source);
        if (metres < 0 || metres >= Integer.MAX_VALUE / 10.0) {
            throw isNot("an offset on an edge", required(source));
        }
        return (int) Metres.toDecimetres(Double.toString(metres));
    }

    /** From a timestamp of Connect's, ISO 8601 with a zone, or Unix time in s, ms, µs or ns, which their sizes tell apart. */
    long unixMillis(Source source) {
        Object value = required(source);
        if (value instanceof Date date) {
            return date.toInstant().toEpochMilli();
        }
        String wanted = "Unix time, or ISO 8601 with a zone";
        double time = numberIfAny(source);
        if (Double.isNaN(time) && value instanceof String text) {
            return IsoTimes.parse(text).orElseThrow(() -> isNot(wanted, value)).toEpochMilli();
        }
        if (!(time >= 0 && time < LEAST_MILLIS * 1e9)) {
            throw isNot(wanted, value);
        }
        if (time < LEAST_MILLIS) {
            return (long) (time * 1000);
        }
        if (time >= LEAST_MILLIS * 1e6) {
            return exactly(value, time).movePointLeft(6).longValue();
        }
        return (long) (time >= LEAST_MILLIS * 1000 ? time / 1000 : time);
    }

    /** A double holds Unix time only to 256 ns. */
    private static BigDecimal exactly(Object value, double time) {
        return DIGITS.matcher(value.toString()).matches() ? new BigDecimal(value.toString()) : BigDecimal.valueOf(time);
    }

    /** What {@link #unixMillis} cuts off. */
    long nanosPastMillis(Source source) {
        long millis = unixMillis(source);
        Object value = required(source);
        double time = numberIfAny(source);
        if (Double.isNaN(time)) {
            Instant instant = value instanceof Date date
                    ? date.toInstant()
                    : IsoTimes.parse(value.toString()).orElseThrow();
            return instant.get(ChronoField.NANO_OF_SECOND) % 1_000_000;
        }
        int digits = 9;
        for (double least = LEAST_MILLIS; time >= least; least *= 1000) {
            digits -= 3;
        }
        return exactly(value, time)
                .movePointRight(digits)
                .subtract(BigDecimal.valueOf(millis).movePointRight(6))
                .longValue();
    }
}
