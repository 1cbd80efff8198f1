package io.tailwatch.engine;

/** The path being searched for, whichever region holds it. Index 0 is the window's oldest tick. */
final class Rider {
    static final long[] NO_POINTS = {};

    private final PathStore paths;
    private int slot = Engine.ABSENT;
    private long[] remote = NO_POINTS;

    Rider(PathStore paths) {
        this.paths = paths;
    }

    /** The points are used only if the slot is {@link Engine#ABSENT}. */
    void become(int slot, long[] remote) {
        this.slot = slot;
        this.remote = remote;
    }

    int slot() {
        return slot;
    }

    long[] remotePoints() {
        return remote;
    }

    /** Whether this region held its path, and no longer does. */
    boolean gone() {
        return slot != Engine.ABSENT && !paths.holds(slot);
    }

    /** Whether its points can be read. */
    boolean isKnown() {
        return slot == Engine.ABSENT ? remote.length > 0 : paths.holds(slot);
    }

    long latest() {
        return slot == Engine.ABSENT ? remote[remote.length - 1] : paths.latest(slot);
    }

    /** See {@link PathStore#copy}. */
    void copy(int from, int count, long[] out, int at) {
        if (slot == Engine.ABSENT) {
            int straight = Math.min(count, remote.length - from);
            System.arraycopy(remote, from, out, at, straight);
            System.arraycopy(remote, 0, out, at + straight, count - straight);
        } else {
            paths.copy(slot, from, count, out, at);
        }
    }
}
