package io.tailwatch.transport;

import java.nio.ByteBuffer;
import java.util.OptionalLong;

/**
 * Manual clock: the oldest tick whose results a connected subscriber has yet to get, and a server still holds. Ticks can pass
 * faster than subscribers read, and the log must keep the names that those results list. Each teller is for one thread.
 */
public final class AwaitedResults {
    public static final long NONE = Long.MAX_VALUE;

    private static final String AWAITED = "awaited";
    private static final String HELD = "held";

    /** Ticks are rounded down to this, so that few are announced. */
    private static final int STEP_TICKS = 32;

    private final Liveness liveness;
    private long toldAwaited = NONE;
    private long toldHeld = NONE;

    public AwaitedResults(Liveness liveness) {
        this.liveness = liveness;
    }

    /** Or {@link #NONE}. What no server holds is lost anyway, so a subscriber that never catches up cannot fill the log. */
    public static long oldest(Liveness liveness) {
        return Math.max(
                least(liveness, AWAITED).orElse(NONE), least(liveness, HELD).orElse(0));
    }

    /** For a gateway. */
    public void tellAwaited(long tick) {
        long rounded = roundedDown(tick);
        if (rounded != toldAwaited) {
            toldAwaited = rounded;
            announce(AWAITED, rounded);
        }
    }

    /** For a store. It is silent while nothing is awaited, as always on the wall clock. */
    public void tellHeld(long tick) {
        long rounded = roundedDown(tick);
        if (rounded != toldHeld && least(liveness, AWAITED).isPresent()) {
            toldHeld = rounded;
            announce(HELD, rounded);
        }
    }

    private static long roundedDown(long tick) {
        return tick == NONE ? NONE : tick - tick % STEP_TICKS;
    }

    private void announce(String subject, long tick) {
        liveness.announce(subject, ByteBuffer.allocate(Long.BYTES).putLong(tick).array());
    }

    private static OptionalLong least(Liveness liveness, String subject) {
        return liveness.members().stream()
                .filter(member -> liveness.isUp(member.id()))
                .flatMap(member -> liveness.announced(member.id(), subject).stream())
                .mapToLong(said -> ByteBuffer.wrap(said).getLong())
                .filter(tick -> tick != NONE)
                .min();
    }
}
