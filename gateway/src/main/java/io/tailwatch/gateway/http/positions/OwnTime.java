package io.tailwatch.gateway.http.positions;

import io.tailwatch.model.Decimals;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Ticks;
import java.util.regex.Pattern;

/**
 * The time that a position states under another name than {@code tick}. Senders choose its unit, so it counts only where
 * it can be compared with the batch's tick: both are dates, or on the manual clock neither is.
 */
final class OwnTime {
    /** Not those for when a report was sent or received. */
    private static final Pattern NAMES = Pattern.compile(
            "(?i)((gps|fix|location|position|event|unix|epoch|utc)_?)?(tick|time|time_?stamp|date_?time|ts|tst|epoch|(recorded|measured|captured|observed)_?at)(_?(s|sec|seconds|ms|millis|us|ns|utc))?|t");

    // The years 2001 to 2096. No Unix time in one unit lies there in another.
    private static final double FIRST_DATE_SECONDS = 1e9;
    private static final double LAST_DATE_SECONDS = 4e9;

    /** A fix is made a moment before it is put into a batch, and by another clock. */
    private static final double SLACK_SECONDS = 1;

    private OwnTime() {}

    static boolean isName(String name) {
        return NAMES.matcher(name).matches();
    }

    /** NaN if it is neither a number nor an ISO 8601 time with its zone. */
    static double parse(String text) {
        return Decimals.parse(Ticks.timeToDigits(text));
    }

    static boolean contradicts(double time, long tick, Schedule schedule) {
        if (Math.floor(time) == (double) tick) {
            return false;
        }
        double length = (double) schedule.tickMillis() / 1000;
        double start = (double) tick * length;
        if (start >= FIRST_DATE_SECONDS && start < LAST_DATE_SECONDS) {
            double seconds = unixSeconds(time);
            return seconds < start - SLACK_SECONDS || seconds >= start + length + SLACK_SECONDS;
        }
        return start < FIRST_DATE_SECONDS
                && time > 0
                && time < FIRST_DATE_SECONDS
                && Math.abs(Math.floor(time) - (double) tick) > 1;
    }

    /** From seconds, milliseconds, microseconds or nanoseconds. NaN if it is a date in none of them. */
    private static double unixSeconds(double time) {
        double seconds = time;
        for (int unit = 0; unit < 3 && seconds >= LAST_DATE_SECONDS; unit++) {
            seconds /= 1000;
        }
        return seconds >= FIRST_DATE_SECONDS && seconds < LAST_DATE_SECONDS ? seconds : Double.NaN;
    }
}
