package io.tailwatch.engine.store;

import java.util.function.BooleanSupplier;

/** What one thread's searches may take: their part of a {@link ScratchRoom}, and time until they are told to stop. */
public final class Allowance {
    public static final BooleanSupplier NEVER_STOP = () -> false;

    /** In all the arrays of prediction and of the forest, with their room to grow. */
    private static final int BYTES_A_LISTED_PATH = 256;

    /** So much needs no room, so that a small search never waits for a large one. */
    private static final long FREE_BYTES = 1 << 19;

    /** Leaves the thread's arrays, and what the watch keeps, half changed. */
    public static final class BrokenOffException extends RuntimeException {
        private BrokenOffException() {
            super(null, null, false, false);
        }
    }

    private final ScratchRoom room;
    private BooleanSupplier stop = NEVER_STOP;
    private long takenBytes;
    private boolean overdrawn;

    public Allowance(ScratchRoom room) {
        this.room = room;
    }

    @SuppressWarnings("ReferenceEquality")
    public void begin(BooleanSupplier stopsThisSearch) {
        // Storing any reference has the garbage collector look at the object.
        if (stop != stopsThisSearch) {
            stop = stopsThisSearch;
        }
    }

    public boolean isTold() {
        return stop.getAsBoolean();
    }

    /** Only for a search that has become long. A short one would lose more by starting again. */
    public void stopIfTold() {
        if (isTold()) {
            throw new BrokenOffException();
        }
    }

    /** Before any array grows to so many paths. */
    public void list(int paths) {
        hold((long) BYTES_A_LISTED_PATH * paths);
    }

    /** Before the thread's arrays grow to so much in all. It may wait, and may then break the search off. */
    public void hold(long bytes) {
        long lacking = bytes - FREE_BYTES - takenBytes;
        if (lacking > 0 && !overdrawn) {
            take(lacking + takenBytes / 8);
        }
    }

    private void take(long bytes) {
        if (room.tryTake(bytes)) {
            takenBytes += bytes;
        } else {
            room.awaitOverdraft();
            overdrawn = true;
            stopIfTold();
        }
    }

    /** If so, the search must end with a {@link #release}. */
    public boolean isOverdrawn() {
        return overdrawn;
    }

    /** Once the thread has let go of its arrays. */
    public void release() {
        if (takenBytes > 0) {
            room.giveBack(takenBytes);
            takenBytes = 0;
        }
        if (overdrawn) {
            overdrawn = false;
            room.endOverdraft();
        }
    }
}
