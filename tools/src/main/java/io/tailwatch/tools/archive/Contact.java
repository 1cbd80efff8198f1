package io.tailwatch.tools.archive;

import io.tailwatch.client.ClientException;
import io.tailwatch.client.LogReader;
import io.tailwatch.model.wire.LogDescription;
import java.io.IOException;

/** The way to one cluster's tenure, as it was last found. Thread-safe. */
final class Contact {
    record Found(LogReader reader, LogDescription log) {}

    interface Work {
        void run(Found found) throws IOException, InterruptedException;
    }

    private Found latest;
    private long times;

    Contact(Found first) {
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
    void persistIn(Work work) throws IOException, InterruptedException {
        while (true) {
            try {
                work.run(latest());
                return;
            } catch (ClientException _) {
                awaitRenewal();
            }
        }
    }
}
