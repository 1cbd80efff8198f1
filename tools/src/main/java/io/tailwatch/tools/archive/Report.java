package io.tailwatch.tools.archive;

import io.tailwatch.model.Schedule;
import java.time.Duration;
import java.util.HashSet;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;

/** What a running archive tells its operator. Thread-safe. */
final class Report {
    private static final int TICKS_BETWEEN_REPORTS = 60;
    private static final int MOST_CAUSES = 10;
    private static final Duration REMIND_EVERY = Duration.ofSeconds(30);

    /** The log keeps over this many ticks beyond its two windows. */
    private static final int SPARE_TICKS = 80;

    private final Consumer<String> out;
    private boolean hasBegun;
    private final Set<String> causesOfWaiting = new HashSet<>();
    private long remindedNanos;
    private int unreportedTicks;
    private long newestTick = -1;
    private long positions;
    private long bytes;
    private long advancedNanos = System.nanoTime();
    private OptionalLong missedNanos = OptionalLong.empty();

    Report(Consumer<String> out) {
        this.out = out;
    }

    synchronized void say(String line) {
        out.accept(line);
    }

    /** For ticks that the archive will never have. */
    synchronized void missed(String line) {
        missedNanos = OptionalLong.of(System.nanoTime());
        say(line);
    }

    synchronized ArchiveProgress progress() {
        long now = System.nanoTime();
        return new ArchiveProgress(
                positions,
                bytes,
                (now - advancedNanos) / 1e9,
                missedNanos.isEmpty() ? Double.POSITIVE_INFINITY : (now - missedNanos.getAsLong()) / 1e9);
    }

    synchronized void waiting(String cause) {
        if (causesOfWaiting.size() < MOST_CAUSES && causesOfWaiting.add(cause)) {
            say("Waiting for %s: %s".formatted(hasBegun ? "tick " + (newestTick + 1) : "the cluster", cause));
            remindedNanos = System.nanoTime();
        } else if (System.nanoTime() - remindedNanos > REMIND_EVERY.toNanos()) {
            say("NOT ARCHIVING. If the cluster is running, its ticks are being lost: " + cause);
            remindedNanos = System.nanoTime();
        }
    }

    synchronized void wrote(int window, long tick, int morePositions, long moreBytes) {
        positions += morePositions;
        bytes += moreBytes;
        if (!hasBegun || !causesOfWaiting.isEmpty()) {
            say("Archiving from tick %d. If stopped, it loses nothing for %d ticks"
                    .formatted(tick, 2 * Math.max(window, Schedule.LEAST_WINDOW) + SPARE_TICKS));
            hasBegun = true;
            causesOfWaiting.clear();
            unreportedTicks = 0;
        }
    }

    /**
     * For the newest tick of its own history. Another's may be of another length, and so have any number.
     *
     * @param through the last tick of the shard that is furthest behind
     */
    synchronized void advancedTo(long tick, long through) {
        newestTick = tick;
        advancedNanos = System.nanoTime();
        if (unreportedTicks++ == TICKS_BETWEEN_REPORTS) {
            unreportedTicks = 1;
            String each = positions == 0 ? "" : String.format(Locale.ROOT, ", %.2f each", (double) bytes / positions);
            say(String.format(
                    Locale.ROOT,
                    "Archived through tick %d: %,d positions in %,d bytes%s",
                    through,
                    positions,
                    bytes,
                    each));
        }
    }
}
