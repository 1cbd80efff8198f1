package io.tailwatch.server.drain;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.runtime.Platform;
import io.tailwatch.server.trace.HealthyView;
import io.tailwatch.testkit.SimulatedTime;
import io.tailwatch.transport.Drain.Cause;
import io.tailwatch.transport.Liveness;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One server of four cores, among others that report no wait. */
class SlownessTest {
    private static final int CORES = 4;
    private static final int STEP_MILLIS = 50;

    private final SimulatedTime time = new SimulatedTime(1, Instant.EPOCH);
    private final Set<Cause> seen = EnumSet.noneOf(Cause.class);
    private long wantedNanos;
    private long gotNanos;
    private long linkDelayMillis;

    private final Slowness slowness = new Slowness(
            0,
            changed(Platform.class, time),
            changed(Liveness.class, new HealthyView(0, 5, time, new HashMap<>())),
            () -> 0);

    @ParameterizedTest
    @ValueSource(ints = {100, 150, 200, 250, 300, 340})
    void oneStallAsItsWorkBeginsIsNoSickness(int millis) {
        run(15_000, 0, 0.1);

        step(millis, CORES, 0);
        run(300, CORES, CORES);
        run(2000, 0, 0.1);

        assertThat(seen).isEmpty();
    }

    @Test
    void gettingASixthOfItsCoresIs() {
        run(15_000, 0, 0.1);

        run(600, CORES, CORES / 6.0);

        assertThat(seen).containsExactly(Cause.SLOW_CORES);
    }

    @Test
    void aLinkThatTakesLongerThanItsDistanceIs() {
        run(60_000, 0, 0.1);
        assertThat(seen).isEmpty();

        linkDelayMillis = 150;
        run(600, 0, 0.1);
        assertThat(seen).containsExactly(Cause.SLOW_LINK);
    }

    @Test
    void aLinkThatIsSlowerThanAnyDistanceIsSlowFromTheStart() {
        linkDelayMillis = 250;

        run(11_000, 0, 0.1);

        assertThat(seen).containsExactly(Cause.SLOW_LINK);
    }

    private void run(int millis, double coresWanted, double coresGot) {
        for (int done = 0; done < millis; done += STEP_MILLIS) {
            step(STEP_MILLIS, coresWanted, coresGot);
        }
    }

    private void step(int millis, double coresWanted, double coresGot) {
        time.advance(Duration.ofMillis(millis));
        wantedNanos += (long) (coresWanted * millis * 1e6);
        gotNanos += (long) (coresGot * millis * 1e6);
        Cause cause = slowness.review(() -> true).cause();
        if (cause != Cause.NONE) {
            seen.add(cause);
        }
    }

    private <T> T changed(Class<T> type, T original) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> switch (method.getName()) {
                    case "width" -> (Object) CORES;
                    case "wantedCpuNanos" -> wantedNanos;
                    case "processCpuNanos" -> gotNanos;
                    case "linkDelayMillis" -> linkDelayMillis;
                    default -> method.invoke(original, arguments);
                }));
    }
}
