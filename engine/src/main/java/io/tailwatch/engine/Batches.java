package io.tailwatch.engine;

import io.tailwatch.paths.Workers;

/** Shares out a range of numbers among workers. */
final class Batches {
    interface Batch {
        void run(int from, int to);
    }

    private Batches() {}

    static void run(int count, int size, Workers workers, Batch batch) {
        workers.run(Math.ceilDiv(count, size), task -> batch.run(task * size, Math.min(count, (task + 1) * size)));
    }
}
