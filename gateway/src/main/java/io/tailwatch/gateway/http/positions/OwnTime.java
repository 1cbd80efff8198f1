package io.tailwatch.gateway.http.positions;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.tailwatch.model.Decimals;
import io.tailwatch.model.IsoTimes;
import io.tailwatch.model.Schedule;
import java.io.IOException;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The time that a position states under another name than {@code tick}. Some reading of it must lie in the batch's tick.
 * The readings of a number are years apart, so its unit need not be guessed.
 *
 * @param value Unix seconds, unless the form is a number
 */
record OwnTime(Form form, double value) {
    enum Form {
        NUMBER,
        DATE,
        /** Read as if it were in UTC. */
        DATE_WITHOUT_ZONE,
        UNREADABLE
    }

    /** Whether a field holds the time of the fix. */
    enum Naming {
        SURELY,
        /** Only if it holds a time at all. */
        PERHAPS,
        NO
    }

    private static final Pattern BETWEEN_WORDS = Pattern.compile("[^A-Za-z0-9]+|(?<=[a-z])(?=[A-Z])");
    private static final String WORD =
            "gps|gnss|fix|location|position|event|device|vehicle|recorded|measured|captured|observed|unix|epoch|utc|iso|(m|u|n|milli|micro|nano|_)(s|secs?|seconds)";
    private static final String BEFORE = "_?((" + WORD + ")_?)*";
    private static final String AFTER = "(_?(" + WORD + "))*";

    /** Any other word makes it the time of something else, such as a pickup or a report's arrival. */
    private static final Pattern SURE_NAMES =
            Pattern.compile(BEFORE + "((date_?)?time(_?stamp)?|ts|tst|(?<=ed_?)at(_?time)?)" + AFTER);

    private static final Pattern LIKELY_NAMES = Pattern.compile(BEFORE + "(tick|epoch)" + AFTER + "|t");
    private static final int LONGEST_TEXT = 80;

    private static final double[] UNITS_A_SECOND = {1, 1e3, 1e6, 1e9};

    /** The start of 6 January 1980, less the leap seconds since. */
    private static final double GPS_EPOCH_SECONDS = 315_964_800 - 18;

    // The years 2001 to 2096. No Unix time in one unit lies there in another.
    private static final double FIRST_DATE_SECONDS = 1e9;
    private static final double LAST_DATE_SECONDS = 4e9;

    private static final double FURTHEST_ZONE_SECONDS = 14 * 3600;

    /** The offsets that some place has had since 2001. */
    private static final double[] ZONE_HOURS = DoubleStream.concat(
                    IntStream.rangeClosed(-12, 14).asDoubleStream(),
                    DoubleStream.of(
                            -9.5, -4.5, -3.5, -2.5, 3.5, 4.5, 5.5, 5.75, 6.5, 8.5, 8.75, 9.5, 9.75, 10.5, 11.5, 12.75,
                            13.75))
            .toArray();

    /** A fix is made a moment before it is put into a batch, and by another clock. */
    private static final double SLACK_SECONDS = 1;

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
    static @Nullable OwnTime read(String name, JsonParser in) throws IOException {
        OwnTime time = switch (in.currentToken()) {
            case VALUE_NULL -> null;
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> new OwnTime(Form.NUMBER, in.getDoubleValue());
            case START_OBJECT -> in.nextToken() == JsonToken.END_OBJECT ? null : ofProtobuf(in);
            case START_ARRAY -> in.nextToken() == JsonToken.END_ARRAY ? null : ofList(in);
            default -> in.getText().isBlank() ? null : ofText(in.getText().strip());
        };
        if (time != null
                && time.form == Form.DATE_WITHOUT_ZONE
                && name.toLowerCase(Locale.ROOT).contains("utc")) {
            time = new OwnTime(Form.DATE, time.value);
        }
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

    private static OwnTime ofText(String text) {
        double number = text.indexOf(':') < 0 ? Decimals.parse(text) : Double.NaN;
        if (!Double.isNaN(number)) {
            return new OwnTime(Form.NUMBER, number);
        }
        return IsoTimes.parse(text)
                .map(time -> of(Form.DATE, time))
                .or(() -> IsoTimes.parse(text + "Z").map(time -> of(Form.DATE_WITHOUT_ZONE, time)))
                .or(() -> httpDate(text).map(time -> of(Form.DATE, time)))
                .orElse(new OwnTime(Form.UNREADABLE, Double.NaN));
    }

    private static Optional<Instant> httpDate(String text) {
        try {
            return Optional.of(DateTimeFormatter.RFC_1123_DATE_TIME.parse(text, Instant::from));
        } catch (DateTimeParseException _) {
            return Optional.empty();
        }
    }

    private static OwnTime of(Form form, Instant time) {
        return new OwnTime(form, (double) time.toEpochMilli() / 1000);
    }

    /** What is wrong with it, to follow the field's name. */
    @Nullable
    String fault(Naming naming, long tick, Schedule schedule) {
        double length = (double) schedule.tickMillis() / 1000;
        double start = (double) tick * length;
        if (liesIn(start - SLACK_SECONDS, start + length + SLACK_SECONDS)
                || (form == Form.NUMBER && Math.abs(Math.floor(value) - (double) tick) <= 1)) {
            return null;
        }
        boolean isDate = form == Form.NUMBER ? isUnixDate() : form != Form.UNREADABLE;
        boolean ticksAreDates = isDate(start);
        // A manual clock's ticks may count from anywhere, and no date can be compared with those.
        if (ticksAreDates ? isDate : form == Form.NUMBER && value < FIRST_DATE_SECONDS && start < FIRST_DATE_SECONDS) {
            return "is not in its batch's tick, " + tick + "; send it with its own tick";
        }
        return ticksAreDates && naming == Naming.SURELY
                ? "cannot be read as a time; give Unix time or ISO 8601, or rename the field if it is not the time of the fix"
                : null;
    }

    /** Whether the two lie too far apart to be in one tick, if one clock gave both. */
    boolean isOverATickFrom(OwnTime other, Schedule schedule) {
        return Math.abs(other.value - value) >= (double) schedule.tickMillis() / 1000 + 2 * SLACK_SECONDS;
    }

    /** For a whole batch's time, which may be when it was sent: it is wrong only if no batch of the tick is sent so early. */
    boolean isTooEarlyFor(long tick, Schedule schedule) {
        double earliest =
                (double) (tick - Schedule.MAX_TICKS_AHEAD) * (double) schedule.tickMillis() / 1000 - SLACK_SECONDS;
        boolean isEarlier = form == Form.NUMBER ? isInSomeUnit(FIRST_DATE_SECONDS, earliest) : value < earliest;
        return isDate(earliest) && isEarlier && !liesIn(earliest, earliest + FURTHEST_ZONE_SECONDS);
    }

    private boolean liesIn(double from, double until) {
        return switch (form) {
            case UNREADABLE -> false;
            case DATE -> value >= from && value < until;
            case DATE_WITHOUT_ZONE ->
                DoubleStream.of(ZONE_HOURS)
                        .map(hours -> value - hours * 3600)
                        .anyMatch(utc -> utc >= from && utc < until);
            case NUMBER ->
                isInSomeUnit(from, until) || isInSomeUnit(from - GPS_EPOCH_SECONDS, until - GPS_EPOCH_SECONDS);
        };
    }

    private boolean isUnixDate() {
        return isInSomeUnit(FIRST_DATE_SECONDS, LAST_DATE_SECONDS);
    }

    private boolean isInSomeUnit(double fromSeconds, double untilSeconds) {
        for (double unit : UNITS_A_SECOND) {
            if (value / unit >= fromSeconds && value / unit < untilSeconds) {
                return true;
            }
        }
        return false;
    }

    static boolean isDate(long tick, Schedule schedule) {
        return isDate((double) tick * (double) schedule.tickMillis() / 1000);
    }

    private static boolean isDate(double seconds) {
        return seconds >= FIRST_DATE_SECONDS && seconds < LAST_DATE_SECONDS;
    }
}
