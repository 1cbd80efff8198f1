package io.tailwatch.transport.detector;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MajorityClockTest {
    private static final long MILLI = 1_000_000;
    private static final long WRONG = 5000 * MILLI;

    private final MajorityClock clock = new MajorityClock(System::nanoTime, InstantSource.system());

    @Test
    void oneWildClockNeverTakesTheTimeOutsideTheRightOnes() {
        var random = new SplittableRandom(1);
        for (int round = 0; round < 5000; round++) {
            long wild = random.nextLong(-WRONG, WRONG);
            var clocks = new ArrayList<>(List.of(new Span(wild, wild)));
            for (int right = (round == 0 ? 2 : 1) + random.nextInt(5); right > 0; right--) {
                clocks.add(new Span(-random.nextLong(MILLI), random.nextLong(MILLI)));
            }
            clock.update(wild, clocks, Optional.empty());
            assertThat(clock.agreedOffset().orElseThrow()).isBetween(-MILLI, MILLI);
        }
    }

    @Test
    void twoClocksThatDisagreeNeedAPeerThatKnows() {
        List<Span> clocks = List.of(new Span(WRONG, WRONG), new Span(-MILLI, MILLI));
        clock.update(WRONG, clocks, Optional.empty());
        assertThat(clock.agreedOffset()).isEmpty();
        clock.update(WRONG, clocks, Optional.of(new Span(-MILLI, MILLI)));
        assertThat(clock.agreedOffset()).hasValue(MILLI);
    }

    @Test
    void aPeerThatStallsIsNotBelievedUntilARoundTripIsQuick() {
        for (long wrong : new long[] {WRONG, -WRONG}) {
            var started = new MajorityClock(System::nanoTime, InstantSource.system());
            hear(started, wrong, 700 * MILLI);
            assertThat(started.agreedOffset()).isEmpty();
            hear(started, wrong, 100 * MILLI);
            assertThat(started.agreedOffset().orElseThrow()).isBetween(-100 * MILLI, 100 * MILLI);
            hear(started, wrong, MILLI);
            hear(started, wrong, 700 * MILLI);
            assertThat(started.agreedOffset().orElseThrow()).isBetween(-MILLI, MILLI);
        }
    }

    @Test
    void aTimeThatTheClocksShowedDoesNotYieldToOneThatAPeerOnlyLearned() {
        var right = new Span(0, 0);
        clock.update(0, List.of(right, right), Optional.empty());
        clock.update(0, List.of(right, new Span(WRONG, WRONG)), Optional.of(new Span(99 * MILLI, 101 * MILLI)));
        assertThat(clock.agreedOffset()).hasValue(0);
    }

    /** The only other server that is up has the true time, and a beat takes so long each way. */
    private static void hear(MajorityClock clock, long own, long delay) {
        var peer = new Span(-delay, delay);
        clock.update(own, List.of(new Span(own, own), peer), Optional.of(peer));
    }

    @Test
    void followsAMajorityThatSteps() {
        var right = new Span(0, 0);
        var stepped = new Span(WRONG, WRONG);
        clock.update(0, List.of(right, right, right), Optional.empty());
        clock.update(0, List.of(right, stepped, stepped), Optional.empty());
        assertThat(clock.agreedOffset()).hasValue(WRONG);
    }
}
