package io.tailwatch.tools.bench;

import io.tailwatch.model.BadInputException;
import io.tailwatch.simulator.Traffic;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One machine's share of a run. Parts never talk to each other: they agree through the seed and the start time.
 *
 * @param index from 0
 * @param startSeconds the Unix time at which the parts begin; a whole run begins as soon as it can
 */
public record BenchPart(int index, int count, long startSeconds) {
    public static final BenchPart WHOLE = new BenchPart(0, 1, 0);

    private static final int SHARED_RIDERS = 100;
    private static final Pattern FORM = Pattern.compile("([1-9][0-9]{0,2})/([1-9][0-9]{0,2})");

    /** From the values of {@code --part} and {@code --start}. */
    public static BenchPart parse(@Nullable String part, @Nullable Long startSeconds) {
        if (part == null && startSeconds == null) {
            return WHOLE;
        }
        if (part == null || startSeconds == null) {
            throw new BadInputException("--part and --start go together");
        }
        Matcher form = FORM.matcher(part);
        int number = form.matches() ? Integer.parseInt(form.group(1)) : 0;
        int count = form.matches() ? Integer.parseInt(form.group(2)) : 0;
        if (count < 2 || number > count) {
            throw new BadInputException("--part must be one of two or more parts, such as 1/4 to 4/4, not " + part);
        }
        return new BenchPart(number - 1, count, startSeconds);
    }

    public boolean isWhole() {
        return count == 1;
    }

    /** The riders that every part sends and follows, so that each can check their results among its own vehicles. */
    int sharedRiders() {
        return isWhole() ? 0 : SHARED_RIDERS;
    }

    int shareOf(int total) {
        return (total + count - 1 - index) / count;
    }

    long ownVehicle(long id) {
        return isWhole() ? Traffic.sparse(id) : withRemainder(id, index);
    }

    long sharedVehicle(long id) {
        return withRemainder(id, count);
    }

    /** Ids that differ only in the remainder become one. Among 20 million sparse ids the odds of that are 1 in 1,000. */
    private long withRemainder(long id, int remainder) {
        long sparse = Traffic.sparse(id);
        return sparse - sparse % (count + 1) + remainder;
    }

    /** Whether this part knows the vehicle's positions. Every id, sent or not, belongs to some part. */
    boolean sends(long vehicle) {
        return isWhole() || vehicle % (count + 1) == index || shares(vehicle);
    }

    /** Whether the other parts send this vehicle too. */
    boolean shares(long vehicle) {
        return !isWhole() && vehicle % (count + 1) == count;
    }

    long startMillis(long nowMillis, long setUpMillis) {
        long earliest = nowMillis + setUpMillis;
        if (!isWhole() && startSeconds * 1000 < earliest) {
            throw new BadInputException(
                    "--start is %d s too soon for this part".formatted(earliest / 1000 + 1 - startSeconds));
        }
        return Math.max(earliest, startSeconds * 1000);
    }
}
