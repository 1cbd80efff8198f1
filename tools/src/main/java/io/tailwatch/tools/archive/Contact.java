package io.tailwatch.tools.archive;

import io.tailwatch.client.ClientException;
import io.tailwatch.client.LogReader;
import io.tailwatch.model.wire.LogDescription;
import java.io.IOException;
import java.util.function.LongSupplier;

/** The way to one cluster's tenure, as it was last found, with a reader that nobody else closes. Thread-safe. */
final class Contact implements AutoCloseable {
    /** Half of what any cluster keeps, so that there is time to mend what keeps the archive from reading. */
    static final int MOST_UNREAD_TICKS = 100;

    private static final int FAILURES_TO_REPORT = 5;

    record Found(LogReader reader, LogDescription log) {}

    interface Work {
        void run(Found found) throws IOException, InterruptedException;
    }

    private final Report report;
    private Way way;
    private Found latest;
    private long times;

    Contact(ClusterDiscovery.Sighting first, Report report) {
        this.report = report;
        way = first.wayThere();
        latest = new Found(way.newReader(), first.log());
    }

    synchronized Found latest() {
        return latest;
    }

    synchronized void renew(ClusterDiscovery.Sighting seen) {
        LogReader reader = latest.reader();
        if (!seen.wayThere().equals(way)) {
            way = seen.wayThere();
            reader.close();
            reader = way.newReader();
        }
        latest = new Found(reader, seen.log());
        times++;
        notifyAll();
    }

    synchronized void awaitRenewal() throws InterruptedException {
        for (long before = times; times == before; ) {
            wait();
        }
    }

    /**
     * Begins again each time that the cluster is found after a failure, so one that is gone costs nothing. It fails if
     * the cluster's ticks go on and the work does not.
     */
    void persistIn(String subject, LongSupplier progress, Work work) throws IOException, InterruptedException {
        long unread = 0;
        for (int failures = 1; ; failures++) {
            long reached = progress.getAsLong();
            Found found = latest();
            try {
                work.run(found);
                return;
            } catch (ClientException failure) {
                String trouble = "cluster answers, but does not give %s: %s".formatted(subject, failure.getMessage());
                awaitRenewal();
                // The leap after an outage must not count in full, or a cluster would have no time to come back.
                unread += Math.clamp(
                        latest().log().fixedThrough() - found.log().fixedThrough(),
                        0,
                        MOST_UNREAD_TICKS / FAILURES_TO_REPORT);
                if (progress.getAsLong() != reached) {
                    failures = 0;
                    unread = 0;
                } else if (unread >= MOST_UNREAD_TICKS) {
                    throw new IOException("the " + trouble + ". Unread ticks will soon leave its log", failure);
                } else if (failures == FAILURES_TO_REPORT) {
                    report.say("The " + trouble);
                }
            }
        }
    }

    @Override
    public synchronized void close() {
        latest.reader().close();
    }
}
