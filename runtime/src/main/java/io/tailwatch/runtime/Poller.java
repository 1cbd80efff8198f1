package io.tailwatch.runtime;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/**
 * Repeats a step that looks at how things stand: often while there is something to wait for, and seldom otherwise. Each
 * wake-up costs a tenth of a millisecond, however little it finds. See journal/fixed-cost.md.
 */
public final class Poller {
    /** A rest that only news or {@link #LONGEST_REST} ends. */
    public static final long UNTIL_NEWS = Long.MAX_VALUE;

    /** For what sends no news and is in no hurry. */
    static final Duration LONGEST_REST = Duration.ofMillis(250);

    /** A fault's consequences, such as an election, come within this time of its first news. */
    static final Duration ALERT_FOR = Duration.ofSeconds(2);

    private final Loop loop;
    private final LongSupplier nanos;
    private final Duration period;
    private final Runnable step;
    private final LongSupplier restMillis;
    private final AtomicBoolean alerted = new AtomicBoolean();
    private Loop.Timer timer = () -> {};
    private boolean started;
    private long alertUntil;
    private long dueAt;

    /** @param restMillis for how long the step has nothing to wait for; 0 to run it once a period. Asked on the loop. */
    public Poller(Loop loop, LongSupplier nanos, Duration period, Runnable step, LongSupplier restMillis) {
        this.loop = loop;
        this.nanos = nanos;
        this.period = period;
        this.step = step;
        this.restMillis = restMillis;
    }

    /** Starts it, or tells it of news: the step runs now, and once a period for a while. From any thread. */
    public void alert() {
        if (alerted.compareAndSet(false, true)) {
            loop.execute(() -> {
                alerted.set(false);
                started = true;
                alertUntil = nanos.getAsLong() + ALERT_FOR.toNanos();
                poll();
            });
        }
    }

    /** Cuts a rest short if something has begun to wait. On the loop. */
    public void review() {
        long now = nanos.getAsLong();
        if (started && dueAt - now > period.toNanos()) {
            Duration pause = pause(now);
            if (dueAt - now > pause.plusMillis(1).toNanos()) {
                set(now, pause);
            }
        }
    }

    private void poll() {
        dueAt = nanos.getAsLong();
        step.run();
        long now = nanos.getAsLong();
        set(now, pause(now));
    }

    private Duration pause(long now) {
        long rest = now - alertUntil < 0 ? 0 : restMillis.getAsLong();
        return Duration.ofMillis(Math.clamp(rest, period.toMillis(), LONGEST_REST.toMillis()));
    }

    private void set(long now, Duration pause) {
        timer.cancel();
        dueAt = now + pause.toNanos();
        timer = loop.after(pause, this::poll);
    }
}
