package io.tailwatch.transport.detector;

import java.time.Instant;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The majority's time, kept as an offset from this server's monotonic clock, so that a step of its own wall clock
 * counts as one vote and no more. One thread updates it and any may read it.
 */
final class MajorityClock {
    private static final Logger LOG = LoggerFactory.getLogger(MajorityClock.class);
    static final long TOLERANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Less than the tolerance, since a drift goes on while it is being found. */
    static final long DISPUTED_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** At each update, so about 1% of the time that passes. */
    private static final long SLEW_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final long READING_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
    private static final int READING_ATTEMPTS = 5;

    private final LongSupplier nanos;
    private final InstantSource wall;
    private volatile long offset;
    private volatile boolean known;
    private boolean shownByClocks;

    /** A time that followed its teacher further would bear out that one's drift. */
    private Span firstLearned = Span.ANY;

    private volatile boolean disputed;
    private boolean warned;

    MajorityClock(LongSupplier nanos, InstantSource wall) {
        this.nanos = nanos;
        this.wall = wall;
        offset = ownOffset();
    }

    long nowMillis() {
        return Math.floorDiv(nanos.getAsLong() + offset, 1_000_000);
    }

    OptionalLong agreedOffset() {
        return known ? OptionalLong.of(offset) : OptionalLong.empty();
    }

    /** Whether the clocks disagree, and so few servers bear this time out that all of them may be wrong. */
    boolean isDisputed() {
        return disputed;
    }

    /** This server's wall clock minus its monotonic clock. A reading split by a pause is taken again. */
    long ownOffset() {
        for (int attempt = 1; ; attempt++) {
            long before = nanos.getAsLong();
            Instant now = wall.instant();
            if (nanos.getAsLong() - before < READING_NANOS || attempt == READING_ATTEMPTS) {
                return Instant.EPOCH.until(now).toNanos() - before;
            }
        }
    }

    /**
     * The wrong clocks may be most of those that were heard. So enough others are added, which may be anywhere among them,
     * that the bounds on the median take in a right one.
     *
     * @param minority how many clocks may be wrong
     */
    static List<Span> withUnheard(List<Span> heard, int minority) {
        if (heard.size() > 2 * minority) {
            return heard;
        }
        Span anywhere = heard.stream().reduce(Span::hull).orElseThrow();
        int unheard = 2 * minority + 1 - heard.size();
        return Stream.concat(heard.stream(), Collections.nCopies(unheard, anywhere).stream())
                .toList();
    }

    private static Span medianOf(List<Span> clocks) {
        return new Span(
                sorted(clocks, Span::low)[(clocks.size() - 1) / 2], sorted(clocks, Span::high)[clocks.size() / 2]);
    }

    private static long[] sorted(List<Span> clocks, ToLongFunction<Span> bound) {
        long[] bounds = new long[clocks.size()];
        for (int i = 0; i < bounds.length; i++) {
            bounds[i] = bound.applyAsLong(clocks.get(i));
        }
        Arrays.sort(bounds);
        return bounds;
    }

    /**
     * Moves the time as little as possible to lie within the bounds on the median.
     *
     * <p>Among three or more clocks, one wrong one cannot put the median outside the range of the right ones. Among
     * two, the bounds span both, so a time that was right stays where it is. A wrong clock pulls a learned time to the
     * edge of its bounds, so only narrow ones count, and later round trips correct it within the first one's.
     *
     * @param clocks a majority's wall clocks, this server's among them
     * @param learned the majority's time according to the peer that agrees best, for when the clocks alone cannot tell
     */
    void update(long own, List<Span> clocks, Optional<Span> learned) {
        Span median = medianOf(clocks);
        long before = known ? offset : firstGuess(own, median, provenSpread(clocks), learned);
        shownByClocks |= median.isWithin(TOLERANCE_NANOS);
        if (shownByClocks) {
            offset = median.nearestTo(areTwoRightHalves(clocks) ? towardsMiddle(median, before) : before);
            known = true;
        } else if (learned.isPresent() && learned.get().isWithin(TOLERANCE_NANOS)) {
            firstLearned = known ? firstLearned : learned.get();
            offset = median.nearestTo(firstLearned.nearestTo(learned.get().nearestTo(before)));
            known = true;
        }
    }

    /** Times that stayed at both ends would dispute each other once a few clocks are lost. */
    private static long towardsMiddle(Span median, long time) {
        return median.isWithin(DISPUTED_NANOS / 2)
                ? time
                : time + Math.clamp(median.middle() - time, -SLEW_NANOS, SLEW_NANOS);
    }

    /** Whether the wall clocks alone show the time. */
    static boolean areDecisive(List<Span> clocks) {
        return medianOf(clocks).isWithin(DISPUTED_NANOS) || areTwoRightHalves(clocks);
    }

    /** Of four clocks, or any higher even number, both middle ones lie among the right ones, and a time may be at either. */
    private static boolean areTwoRightHalves(List<Span> clocks) {
        if (clocks.size() < 4 || clocks.size() % 2 == 1) {
            return false;
        }
        int upper = clocks.size() / 2;
        long provenGap = sorted(clocks, Span::low)[upper] - sorted(clocks, Span::high)[upper - 1];
        return provenGap <= TOLERANCE_NANOS && medianOf(clocks).isWithin(provenGap + DetectorTimes.CLOCK_SLIP);
    }

    /** After each {@link #update}, with the same clocks. */
    void judge(long own, List<Span> clocks, boolean borneOut) {
        disputed = known && !borneOut;
        warnOfDisagreement(own, provenSpread(clocks));
    }

    private static long provenSpread(List<Span> clocks) {
        Span common = clocks.stream().reduce(Span.ANY, Span::intersect);
        return common.low() - common.high();
    }

    /** Two servers that each began from its own clock would dispute a skew that is allowed. A slow round trip is no skew. */
    private static long firstGuess(long own, Span median, long provenSpread, Optional<Span> learned) {
        if (median.isWithin(DISPUTED_NANOS) || provenSpread < DISPUTED_NANOS / 2) {
            return own;
        }
        return learned.map(theirs -> theirs.nearestTo(own)).orElse(median.middle());
    }

    private void warnOfDisagreement(long own, long provenSpread) {
        boolean follows = known && !disputed;
        boolean wrong = (follows ? Math.abs(own - offset) : provenSpread) > TOLERANCE_NANOS;
        if (wrong && !warned) {
            if (follows) {
                LOG.warn(
                        "This server's clock is {} ms from the majority's; following theirs",
                        (own - offset) / 1_000_000);
            } else {
                LOG.warn(
                        "Clocks differ by {} ms and too few servers are up to tell which is right",
                        provenSpread / 1_000_000);
            }
        }
        warned = wrong;
    }
}
