package io.tailwatch.gateway.streams;

import static io.tailwatch.gateway.streams.SteppedGateway.START;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.gateway.streams.SteppedGateway.Client;
import io.tailwatch.paths.store.Scratch;
import io.tailwatch.region.results.ResultSpace;
import io.tailwatch.transport.Drain;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Server 2 has held some tens of megabytes of past results. A round of repairs is 3 MB from each of the two others. */
class RepairPaceTest {
    private static final int PAST_TICKS = 30;
    private static final long ROUND_BYTES = 2 * (3 << 20);

    private final SteppedGateway gateway = new SteppedGateway(new ResultSpace(1 << 30, Scratch.NONE, _ -> 0));

    @BeforeEach
    void begin() {
        gateway.add("large", 100, new SplittableRandom(1).longs(3000, 10, Long.MAX_VALUE));
        gateway.add("a", 2, LongStream.of(0, 1, 2));
        gateway.begin(PAST_TICKS);
        gateway.feed("a", START + 1);
    }

    /** Region 2 finds nothing in time. */
    private void overload(long from, long to) {
        LongStream.rangeClosed(from, to).forEach(tick -> gateway.tick(tick, 0, 1));
    }

    private long bytesCopiedIn(long millis) {
        long before = gateway.copyBytes;
        gateway.pass(millis);
        return gateway.copyBytes - before;
    }

    @Test
    void withTimeToSpareTheyAreCopiedAgainAtOnce() {
        gateway.run(START + 1, START + 2);
        gateway.restart(0, 2);

        assertThat(bytesCopiedIn(800)).isGreaterThan(3 * ROUND_BYTES);
    }

    @Test
    void withNoneTheyAreCopiedSlowlyButSurely() {
        overload(START + 1, START + 2);
        gateway.restart(0, 2);
        assertThat(bytesCopiedIn(800)).isLessThan(ROUND_BYTES * 3 / 2);

        overload(START + 3, START + 14);
        gateway.restart(0, 1);
        Client resumed = gateway.feed("a", START - PAST_TICKS + 1);
        gateway.pass(400);
        assertThat(resumed.statuses()).startsWith("lll ".repeat(PAST_TICKS));
    }

    @Test
    void aServerThatIsAboutToStopDoesNotWaitForSpareTime() {
        overload(START + 1, START + 2);
        new Drain(Drain.Cause.STOPPING, Set.of()).announce(gateway.livenessOf(2));

        assertThat(bytesCopiedIn(800)).isGreaterThan(3 * ROUND_BYTES);
    }
}
