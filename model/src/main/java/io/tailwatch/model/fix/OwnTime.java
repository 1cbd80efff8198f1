package io.tailwatch.model.fix;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.tailwatch.model.Decimals;
import io.tailwatch.model.IsoTimes;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The time that a position states under another name than {@code tick}. Some reading of it must fit the batch's tick.
 * The readings of a number are years apart, so its unit need not be guessed.
 *
 * @param value Unix seconds, unless the form is a number
 */
public record OwnTime(Form form, double value) {
    public enum Form {
        NUMBER,
        DATE,
        /** An old fix in one zone is a current one in another, so it fits no tick. */
        DATE_WITHOUT_ZONE,
        UNREADABLE
    }

    /** Whether a field holds the time of the fix. */
    public enum Naming {
        SURELY,
        /** Only if it holds a time at all. */
        PERHAPS,
        NO
    }

    private static final Pattern BETWEEN_WORDS = Pattern.compile("[^A-Za-z0-9]+|(?<=[a-z])(?=[A-Z])");
    private static final String WORD =
            "gps|gnss|fix|location|position|event|device|vehicle|recorded|measured|captured|observed|unix|epoch|utc|iso"
                    + "|in(?=_?[muns])|(m|u|n|milli|micro|nano|_)(s|secs?|seconds)|(milli|micro|nano)(?=_s)";
    private static final String BEFORE = "_?((" + WORD + ")_?)*";
    private static final String AFTER = "(_?(" + WORD + "))*";

    /** Any other word makes it the time of something else, such as a pickup or a report's arrival. */
    private static final Pattern SURE_NAMES = Pattern.compile(BEFORE
            + "((date_?)?time(_?stamp)?|ts|tst|((?<=ed_?)|(fix|locat|calculat|sampl|acquir)ed_?)at(_?time)?)" + AFTER);

    private static final Pattern LIKELY_NAMES = Pattern.compile(BEFORE + "(tick|epoch)" + AFTER + "|t");
    private static final int LONGEST_TEXT = 80;

    private static final double[] UNITS_A_SECOND = {1, 1e3, 1e6, 1e9};

    /** The start of 6 January 1980, less the leap seconds since. */
    private static final double GPS_EPOCH_SECONDS = 315_964_800 - 18;

    // The years 2001 to 2096. No Unix time in one unit lies there in another.
    private static final double FIRST_DATE_SECONDS = 1e9;
    private static final double LAST_DATE_SECONDS = 4e9;

    private static final double SLACK_SECONDS = BatchTime.SLACK_MILLIS / 1e3;

    /** A number that is a GPS time within this of the tick is not taken for a Unix time of ten years before. */
    private static final double LATEST_SENDING_SECONDS = 14 * 3600;

    private static final String NO_ZONE =
            "has no zone; add Z or an offset, or put utc in the field's name if it is in UTC";

    static Naming naming(String name) {
        String words = name.length() > LONGEST_TEXT
                ? ""
                : BETWEEN_WORDS.matcher(name).replaceAll("_").toLowerCase(Locale.ROOT);
        if (SURE_NAMES.matcher(words).matches()) {
            return Naming.SURELY;
        }
        return LIKELY_NAMES.matcher(words).matches() ? Naming.PERHAPS : Naming.NO;
    }

    /** Reads the parser's value. Null if it is one that senders give for "none". */
    public static @Nullable OwnTime read(String name, JsonParser in) throws IOException {
        OwnTime time = switch (in.currentToken()) {
            case VALUE_NULL -> null;
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> new OwnTime(Form.NUMBER, in.getDoubleValue());
            case START_OBJECT -> in.nextToken() == JsonToken.END_OBJECT ? null : ofProtobuf(in);
            case START_ARRAY -> in.nextToken() == JsonToken.END_ARRAY ? null : ofList(in);
            default -> in.getText().isBlank() ? null : ofText(name, in.getText().strip());
        };
        return unlessNone(time);
    }

    /** The same for a value that a converter has read: a number, a text, an instant, a map or a list. */
    public static @Nullable OwnTime of(String name, Object value) {
        if (value instanceof Number number) {
            return unlessNone(new OwnTime(Form.NUMBER, number.doubleValue()));
        }
        if (value instanceof Instant instant) {
            return unlessNone(of(Form.DATE, instant));
        }
        try (JsonParser in = Json.MAPPER.valueToTree(value).traverse()) {
            in.nextToken();
            return read(name, in);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static @Nullable OwnTime unlessNone(@Nullable OwnTime time) {
        return time != null && (time.value > 0 || time.form == Form.UNREADABLE) ? time : null;
    }

    private static OwnTime ofList(JsonParser in) throws IOException {
        do {
            in.skipChildren();
        } while (in.nextToken() != JsonToken.END_ARRAY);
        return new OwnTime(Form.UNREADABLE, Double.NaN);
    }

    private static OwnTime ofProtobuf(JsonParser in) throws IOException {
        double seconds = Double.NaN;
        double nanos = 0;
        for (String name = in.currentName(); name != null; name = in.nextFieldName()) {
            JsonToken token = in.nextToken();
            seconds = name.equals("seconds") ? Decimals.parse(in.getText()) : seconds;
            nanos = name.equals("nanos") && token.isNumeric() ? in.getDoubleValue() : nanos;
            in.skipChildren();
        }
        return new OwnTime(Double.isNaN(seconds) ? Form.UNREADABLE : Form.DATE, seconds + nanos / 1e9);
    }

    private static OwnTime ofText(String name, String text) {
        double number = text.indexOf(':') < 0 ? Decimals.parse(text) : Double.NaN;
        if (!Double.isNaN(number)) {
            return new OwnTime(Form.NUMBER, number);
        }
        return IsoTimes.parseField(name, text)
                .map(time -> of(Form.DATE, time))
                .or(() -> IsoTimes.parseAsUtc(text).map(time -> of(Form.DATE_WITHOUT_ZONE, time)))
                .or(() -> httpDate(text).map(time -> of(Form.DATE, time)))
                .orElse(new OwnTime(Form.UNREADABLE, Double.NaN));
    }

    private static Optional<Instant> httpDate(String text) {
        try {
            return Optional.of(DateTimeFormatter.RFC_1123_DATE_TIME.parse(text, Instant::from));
        } catch (DateTimeParseException noDate) {
            return Optional.empty();
        }
    }

    private static OwnTime of(Form form, Instant time) {
        return new OwnTime(form, (double) time.toEpochMilli() / 1000);
    }

    /** What is wrong with it if it has no {@link #shareOfTick}. Null if the field is then ignored. */
    public @Nullable String fault(FieldMeaning field, BatchTime batch) {
        String cause = cause(field.asTime(), batch);
        return cause == null ? null : "its own " + field.name() + " " + cause;
    }

    private @Nullable String cause(Naming naming, BatchTime batch) {
        if (form == Form.DATE_WITHOUT_ZONE) {
            return NO_ZONE;
        }
        boolean isDate = form == Form.NUMBER ? isUnixDate() : form != Form.UNREADABLE;
        boolean ticksAreDates = isDate(batch.start());
        // A manual clock's ticks may count from anywhere, and no date can be compared with those.
        if (ticksAreDates
                ? isDate
                : form == Form.NUMBER && value < FIRST_DATE_SECONDS && batch.start() < FIRST_DATE_SECONDS) {
            return batch.isStrict()
                    ? "is not in its batch's tick, " + batch.tick() + "; send it with its own tick"
                    : "is after its batch's tick, " + batch.tick() + "; its device's clock may be ahead";
        }
        return ticksAreDates && naming == Naming.SURELY
                ? "cannot be read as a time; give Unix time or ISO 8601, or rename the field if it is not the time of the fix"
                : null;
    }

    /**
     * How far into the tick it is: from 0 to under 1, or beyond by what a clock may err. It may be any way before a batch that is not strict. NaN
     * if no reading of it fits.
     */
    public double shareOfTick(BatchTime batch) {
        double start = batch.start();
        // In a smaller unit it would pass for a time near the start of a clock that counts from 0.
        if (!batch.isStrict()
                && form == Form.NUMBER
                && isUnixDate()
                && start < FIRST_DATE_SECONDS
                && (double) batch.tick() < FIRST_DATE_SECONDS) {
            return Double.NaN;
        }
        double seconds = secondsIn(
                start - batch.maxAge() - SLACK_SECONDS,
                start + batch.length() + (double) batch.mostAheadMillis() / 1e3);
        if (Double.isNaN(seconds) && form == Form.NUMBER && Math.abs(Math.floor(value) - (double) batch.tick()) <= 1) {
            return value - (double) batch.tick();
        }
        if (Double.isNaN(seconds) && !batch.isStrict()) {
            seconds = isDate(start) ? dateBefore(start) : form == Form.NUMBER && value < start ? value : Double.NaN;
        }
        return (seconds - start) / batch.length();
    }

    /** The same for a whole batch's time, which may be when it was sent: it must only not be too early for that. */
    public @Nullable String faultOnBatch(BatchTime batch) {
        double earliest =
                batch.start() - Math.max(Schedule.MAX_TICKS_AHEAD * batch.length(), batch.maxAge()) - SLACK_SECONDS;
        if (!isDate(earliest)) {
            return null;
        }
        if (form == Form.DATE_WITHOUT_ZONE) {
            return NO_ZONE;
        }
        return !Double.isNaN(dateBefore(earliest))
                        && Double.isNaN(secondsIn(earliest, earliest + LATEST_SENDING_SECONDS))
                ? "is before its tick, " + batch.tick() + "; send it with its own tick"
                : null;
    }

    private double dateBefore(double seconds) {
        return form == Form.NUMBER ? inSomeUnit(FIRST_DATE_SECONDS, seconds) : secondsIn(0, seconds);
    }

    /** The reading of it that lies between these, or NaN. */
    private double secondsIn(double from, double until) {
        return switch (form) {
            case UNREADABLE, DATE_WITHOUT_ZONE -> Double.NaN;
            case DATE -> value >= from && value < until ? value : Double.NaN;
            case NUMBER -> {
                double unix = inSomeUnit(from, until);
                yield Double.isNaN(unix)
                        ? inSomeUnit(from - GPS_EPOCH_SECONDS, until - GPS_EPOCH_SECONDS) + GPS_EPOCH_SECONDS
                        : unix;
            }
        };
    }

    private boolean isUnixDate() {
        return !Double.isNaN(inSomeUnit(FIRST_DATE_SECONDS, LAST_DATE_SECONDS));
    }

    private double inSomeUnit(double fromSeconds, double untilSeconds) {
        for (double unit : UNITS_A_SECOND) {
            if (value / unit >= fromSeconds && value / unit < untilSeconds) {
                return value / unit;
            }
        }
        return Double.NaN;
    }

    private static boolean isDate(double seconds) {
        return seconds >= FIRST_DATE_SECONDS && seconds < LAST_DATE_SECONDS;
    }
}
