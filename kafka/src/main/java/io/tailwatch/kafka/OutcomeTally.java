package io.tailwatch.kafka;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import javax.management.JMException;
import javax.management.ObjectName;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts a sink task's records by outcome, in JMX and the log, and passes on the refused. Not thread-safe. */
public final class OutcomeTally implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(OutcomeTally.class);
    private static final Duration LOG_PERIOD = Duration.ofSeconds(10);
    private static final Map<String, Records> SHOWN = new HashMap<>();

    /** One outcome's count, for JMX. */
    public interface RecordsMXBean {
        long getCount();
    }

    private static final class Records implements RecordsMXBean {
        final AtomicLong count = new AtomicLong();

        @Override
        public long getCount() {
            return count.get();
        }
    }

    private final Map<String, Records> byOutcome = new TreeMap<>();
    private final Settings settings;
    private final Consumer<DeadLetters.Letter> deadLetters;
    private long loggedNanos = System.nanoTime() - LOG_PERIOD.toNanos();
    private @Nullable String unlogged;

    OutcomeTally(Settings settings, Consumer<DeadLetters.Letter> deadLetters) {
        this.settings = settings;
        this.deadLetters = deadLetters;
    }

    void count(String outcome, long records) {
        byOutcome.computeIfAbsent(outcome, this::register).count.addAndGet(records);
    }

    long of(String outcome) {
        Records records = byOutcome.get(outcome);
        return records == null ? 0 : records.getCount();
    }

    void refuse(SinkRecord record, String reason, String detail) {
        count(reason, 1);
        unlogged = reason + ": " + detail;
        deadLetters.accept(new DeadLetters.Letter(record, reason, detail));
    }

    void logIfDue() {
        if (unlogged != null && System.nanoTime() - loggedNanos >= LOG_PERIOD.toNanos()) {
            Map<String, Long> counts = new TreeMap<>();
            byOutcome.forEach((outcome, records) -> counts.put(outcome, records.getCount()));
            LOG.warn("Records so far: {}. The last refusal was {}", counts, unlogged);
            unlogged = null;
            loggedNanos = System.nanoTime();
        }
    }

    private Records register(String outcome) {
        Records records = new Records();
        show(nameOf(outcome), records);
        return records;
    }

    private String nameOf(String outcome) {
        return "tailwatch:type=records,connector=%s,task=%s,outcome=%s"
                .formatted(ObjectName.quote(settings.connector()), settings.task(), outcome);
    }

    /** A task that Connect has given up on may still run, and its successor takes its names. */
    private static synchronized void show(String name, Records records) {
        hide(name, SHOWN.get(name));
        try {
            ManagementFactory.getPlatformMBeanServer().registerMBean(records, new ObjectName(name));
            SHOWN.put(name, records);
        } catch (JMException e) {
            LOG.warn("JMX does not show {}", name, e);
        }
    }

    private static synchronized void hide(String name, @Nullable Records records) {
        try {
            if (SHOWN.remove(name, records)) {
                ManagementFactory.getPlatformMBeanServer().unregisterMBean(new ObjectName(name));
            }
        } catch (JMException e) {
            LOG.warn("JMX still shows {}", name, e);
        }
    }

    @Override
    public void close() {
        byOutcome.forEach((outcome, records) -> hide(nameOf(outcome), records));
    }
}
