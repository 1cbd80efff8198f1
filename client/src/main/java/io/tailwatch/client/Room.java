package io.tailwatch.client;

import java.util.Optional;
import java.util.concurrent.Semaphore;

/** The memory that unsettled batches may take, counted in positions. Old batches leave a third of it to new ones. */
final class Room {
    private final Semaphore forAll;
    private final Semaphore forOld;

    Room(int positions) {
        forAll = new Semaphore(positions);
        forOld = new Semaphore(positions / 3 * 2);
    }

    /** A tenth of the heap, and at least 400 MB, which is seven seconds of a city. */
    static Room ofThisProcess() {
        return new Room((int)
                Math.min(1 << 28, Math.max(1 << 24, Runtime.getRuntime().maxMemory() / 256)));
    }

    Optional<Charge> take(int weight) {
        return forAll.tryAcquire(weight) ? Optional.of(new Charge(weight)) : Optional.empty();
    }

    /** One holder's part. Not thread-safe. */
    final class Charge {
        private int weight;
        private boolean isOld;

        private Charge(int weight) {
            this.weight = weight;
        }

        /** False if the old have no room for it. */
        boolean countAsOld() {
            isOld = isOld || forOld.tryAcquire(weight);
            return isOld;
        }

        void shrinkTo(int less) {
            if (isOld) {
                forOld.release(weight - less);
            }
            forAll.release(weight - less);
            weight = less;
        }

        void release() {
            shrinkTo(0);
        }
    }
}
