package io.tailwatch.kafka;

import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import io.tailwatch.model.AsOf;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Decimals;
import io.tailwatch.model.IsoTimes;
import io.tailwatch.model.Names;
import io.tailwatch.model.wire.Json;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** Where a record has one value, and that value in the forms that producers write. A bad one is a {@link BadInputException}. */
final class RecordField {
    private static final ObjectReader ONE_VALUE = Json.MAPPER
            .readerFor(Object.class)
            .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            // Python writes NaN for a missing number.
            .with(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS);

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

        /** Whether a converter has read this part without a schema, as {@code JsonConverter} does. */
        boolean isSchemaless(boolean key) {
            return key ? record.keySchema() == null : record.valueSchema() == null && record.value() instanceof Map;
        }
    }

    /** As seconds this is in the year 5138, and as milliseconds in 1973. */
    private static final long LEAST_MILLIS = 100_000_000_000L;

    private final String name;
    private final String[] path;

    RecordField(String name) {
        this.name = name;
        path = name.split("\\.", -1);
    }

    String name() {
        return name;
    }

    /** An empty value counts as absent, and so does a null, whatever its schema's default. */
    @Nullable
    Object in(Source source) {
        Object value = after(path.length, source);
        return "".equals(value) ? null : value;
    }

    private @Nullable Object after(int steps, Source source) {
        Object value = source.value;
        for (int i = 0; i < steps; i++) {
            String step = path[i];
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
        return value;
    }

    /** Adds the record's value, and each object on the way to this field, unless the list has it. */
    @SuppressWarnings("ReferenceEquality")
    void addParents(Source source, List<Object> parents) {
        for (int steps = 0; steps < path.length; steps++) {
            Object parent = after(steps, source);
            if (parent != null
                    && (parents.isEmpty() || (steps > 0 && parents.stream().noneMatch(one -> one == parent)))) {
                parents.add(parent);
            }
        }
    }

    /** Gives the fields of a struct or a map that are not null, and nothing of any other value. */
    static void forEachOf(Object parent, BiConsumer<String, Object> reader) {
        BiConsumer<Object, @Nullable Object> unlessNull = (name, value) -> {
            if (value != null) {
                reader.accept(String.valueOf(name), value);
            }
        };
        if (parent instanceof Struct struct) {
            struct.schema()
                    .fields()
                    .forEach(field -> unlessNull.accept(field.name(), struct.getWithoutDefault(field.name())));
        } else if (parent instanceof Map<?, ?> map) {
            map.forEach(unlessNull);
        }
    }

    /** Whether that field of one of its {@link #addParents parents} is this one. */
    @SuppressWarnings("ReferenceEquality")
    boolean is(Object parent, String field, Source source) {
        return field.equals(path[path.length - 1]) && after(path.length - 1, source) == parent;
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

    /** A name or a plain number. */
    String id(Source source) {
        return asId(required(source), source);
    }

    List<String> ids(Source source) {
        Object value = in(source);
        List<?> all = value instanceof List<?> list ? list : Collections.singletonList(value);
        return all.stream()
                .filter(Objects::nonNull)
                .map(one -> asId(one, source))
                .toList();
    }

    /** {@code JsonConverter} keeps only a number's last 64 bits, and nothing then tells 2^64+7 from 7. */
    private String asId(Object value, Source source) {
        if (value instanceof Long && source.isSchemaless(path[0].equals("$key"))) {
            throw new BadInputException(name + " is a number that the converter may have cut to 64 bits;"
                    + " use ByteArrayConverter or StringConverter, or write ids as strings");
        }
        return asText(value);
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
        try {
            Names.check(text);
        } catch (BadInputException e) {
            throw isNot("a whole number or a text of up to " + Names.MAX_CHARS + " characters", value);
        }
        return text;
    }

    /** NaN if it is absent, or no number. */
    private double numberIfAny(Source source) {
        Object value = in(source);
        if (value instanceof Number number) {
            return number.doubleValue();
        }
        return value instanceof String text ? Decimals.parse(text) : Double.NaN;
    }

    private double number(Source source) {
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

    /** From a timestamp of Connect's, ISO 8601 with a zone, or Unix time in s, ms, µs or ns, which their sizes tell apart. */
    long unixMillis(Source source) {
        Object value = required(source);
        // Nearly every position has one of these.
        if ((value instanceof Long || value instanceof Integer) && ((Number) value).longValue() >= 0) {
            long time = ((Number) value).longValue();
            if (time < 1000 * LEAST_MILLIS) {
                return time < LEAST_MILLIS ? 1000 * time : time;
            }
        }
        return instant(source).toEpochMilli();
    }

    /** The same to the nanosecond. */
    Instant instant(Source source) {
        Object value = required(source);
        if (value instanceof Date date) {
            return date.toInstant();
        }
        String wanted = "Unix time, or ISO 8601 with a zone";
        if (Double.isNaN(numberIfAny(source))) {
            return IsoTimes.parseField(name, value.toString()).orElseThrow(() -> isNot(wanted, value));
        }
        try {
            return AsOf.instant(AsOf.parse(value.toString().strip()));
        } catch (BadInputException e) {
            throw isNot(wanted, value);
        }
    }
}
