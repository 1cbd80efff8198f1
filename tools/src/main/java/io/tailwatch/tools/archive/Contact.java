package io.tailwatch.tools.archive;

import io.tailwatch.client.ClientException;
import io.tailwatch.client.LogReader;
import io.tailwatch.model.wire.LogDescription;
import java.io.IOException;
import java.time.Duration;

/** The way to one cluster's tenure, as it was last found. Thread-safe. */
final class Contact {
    private static final int FAILURES_TO_REPORT = 5;
    private static final Duration LONGEST_VAIN_ATTEMPT = Duration.ofMinutes(1);

    record Found(LogReader reader, LogDescription log) {}

    interface Work {
        void run(Found found) throws IOException, InterruptedException;
    }

    private final Report report;
    private Found latest;
    private long times;

    Contact(Found first, Report report) {
        this.report = report;
        latest = first;
    }

    synchronized Found latest() {
        return latest;
    }

    synchronized void renew(Found found) {
        latest = found;
        times++;
        notifyAll();
    }

    synchronized void awaitRenewal() throws InterruptedException {
        for (long before = times; times == before; ) {
            wait();
        }
    }

    /** Begins again each time that the cluster is found after a failure, so one that is gone costs nothing. */
    void persistIn(String subject, Work work) throws IOException, InterruptedException {
        for (int failures = 1; ; failures++) {
            long began = System.nanoTime();
            try {
                work.run(latest());
                return;
            } catch (ClientException failure) {
                failures = System.nanoTime() - began > LONGEST_VAIN_ATTEMPT.toNanos() ? 1 : failures;
                if (failures == FAILURES_TO_REPORT) {
                    report.say(
                            "The cluster answers, but does not give %s: %s".formatted(subject, failure.getMessage()));
                }
                awaitRenewal();
            }
        }
    }
}
