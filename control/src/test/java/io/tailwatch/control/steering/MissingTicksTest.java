package io.tailwatch.control.steering;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.control.steering.MissingTicks.Span;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class MissingTicksTest {
    private static final long LAST = 1020;

    private long now;
    private MissingTicks missing = new MissingTicks(true, now);

    private void streamsWaitFor(int streams, long from, long to) {
        for (int stream = 0; stream < streams; stream++) {
            LongStream.rangeClosed(from, to).forEach(tick -> missing.request(tick, now));
        }
    }

    private Optional<Span> choose(@Nullable Span running) {
        now += MissingTicks.ROLL_CALL_NANOS;
        return missing.choose(running, LAST, now);
    }

    @Test
    void anOutagesTicksGoFirstAndThenThoseOfAStreamFromLongBefore() {
        streamsWaitFor(1, 950, 1010);
        streamsWaitFor(10, 1000, 1015);
        Span outage = choose(null).orElseThrow();
        assertThat(outage).isEqualTo(new Span(1000 - MissingTicks.SPREAD_TICKS, LAST));
        assertThat(choose(outage)).isEmpty();

        now += MissingTicks.SETTLING_NANOS;
        streamsWaitFor(1, 950, 994);
        streamsWaitFor(10, 1021, 1023);
        assertThat(choose(outage)).isEmpty();
        missing.computed(outage.from());
        streamsWaitFor(1, 950, 994);
        streamsWaitFor(10, 1021, 1023);
        assertThat(choose(null)).contains(new Span(950, outage.from() - 1));
    }

    @Test
    void whoeverAsksFirstDoesNotTakeAnothersTurn() {
        streamsWaitFor(1, 950, 1010);
        assertThat(missing.choose(null, LAST, now)).isEmpty();
        streamsWaitFor(10, 1000, 1015);
        Span outage = choose(null).orElseThrow();
        assertThat(outage.from()).isEqualTo(1000 - MissingTicks.SPREAD_TICKS);

        missing.computed(outage.from());
        streamsWaitFor(10, 1021, 1023);
        assertThat(missing.choose(null, LAST, now)).isEmpty();
        streamsWaitFor(1, 950, 994);
        assertThat(choose(null)).contains(new Span(950, outage.from() - 1));
    }

    @Test
    void aBackfillIsNotStartedAgainNorAreItsTicksComputedTwice() {
        streamsWaitFor(1, 980, 1015);
        Span running = choose(null).orElseThrow();
        assertThat(running).isEqualTo(new Span(980, LAST));

        now += MissingTicks.SETTLING_NANOS;
        streamsWaitFor(1, 1010, 1015);
        streamsWaitFor(3, 975, 979);
        assertThat(choose(running)).isEmpty();

        now += MissingTicks.REQUEST_NANOS + 1;
        streamsWaitFor(3, 975, 979);
        assertThat(choose(running)).isEmpty();

        missing.computed(running.from());
        streamsWaitFor(3, 975, 979);
        assertThat(choose(null)).contains(new Span(975, 979));
        missing.lostResults();
        streamsWaitFor(3, 975, 979);
        assertThat(choose(null)).contains(new Span(975, LAST));
    }

    @Test
    void aBackfillThatHasJustBegunMakesRoomForAStreamALittleFurtherBack() {
        streamsWaitFor(5, 1002, 1015);
        Span running = choose(null).orElseThrow();
        streamsWaitFor(1, 1000, 1015);
        assertThat(choose(running)).contains(new Span(1000, LAST));
    }

    @Test
    void withoutDeadlinesTheOldestTickAlwaysGoesFirst() {
        missing = new MissingTicks(false, now);
        streamsWaitFor(1, 950, 952);
        streamsWaitFor(10, 1000, 1015);
        assertThat(choose(new Span(1000, LAST))).contains(new Span(950, LAST));
    }

    @Test
    void aRequestThatIsNotRepeatedLapses() {
        streamsWaitFor(1, 1000, 1000);
        now += MissingTicks.REQUEST_NANOS + 1;
        assertThat(choose(null)).isEmpty();
    }
}
