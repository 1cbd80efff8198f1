package io.tailwatch.consensus.repair;

import io.tailwatch.consensus.Groups;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a replica's files are opened again, and whether a failure is theirs or the disk's. It is told what happened,
 * and the time. One thread drives it, and any may read its state and its trouble.
 */
public final class ReopenPolicy {
    public enum State {
        /** Its files are about to be opened, replaced or deleted. */
        CLOSED,
        OPEN,
        /** It has failed on a disk that works, and is opened again after a wait that doubles. */
        RETRYING,
        /** The disk is full or fails, so nothing counts against the files. */
        AWAITING_DISK,
        /** Its files keep failing on a disk that works. They are still tried, until others are shown to hold all that they did. */
        DAMAGED,
        NO_FILES;

        Set<State> next() {
            return switch (this) {
                case CLOSED -> EnumSet.of(OPEN, RETRYING, AWAITING_DISK, DAMAGED, NO_FILES);
                case OPEN -> EnumSet.of(CLOSED);
                case RETRYING -> EnumSet.of(OPEN, AWAITING_DISK, DAMAGED, NO_FILES);
                case AWAITING_DISK -> EnumSet.of(OPEN, RETRYING, NO_FILES);
                case DAMAGED -> EnumSet.of(OPEN, RETRYING, AWAITING_DISK, NO_FILES);
                case NO_FILES -> EnumSet.of(CLOSED, OPEN, RETRYING, AWAITING_DISK);
            };
        }
    }

    private static final int FAILURES_BEFORE_REBUILD = 3;
    private static final int MAX_BACKOFF_MILLIS = 10_000;
    private static final int DISK_RETRY_MILLIS = 500;

    /** A disk that fails now and then passes a probe by chance. */
    private static final int DISK_DOUBTED_MILLIS = 10_000;

    private final int group;
    private volatile State state = State.CLOSED;
    private volatile @Nullable String trouble;
    private long openAt;
    private long diskTrustedAt;
    private int failures;
    private long failedAtIndex = -1;

    public ReopenPolicy(int group, long now) {
        this.group = group;
        openAt = now;
        diskTrustedAt = now;
    }

    public State state() {
        return state;
    }

    public Optional<String> trouble() {
        return Optional.ofNullable(trouble);
    }

    /** Whether closed files may be tried now. */
    public boolean isDue(long now) {
        return now >= openAt;
    }

    /** Whether a failure now would be the first of its run, and so worth logging. */
    public boolean isUntroubled(long now) {
        return trouble == null && failures == 0 && now >= diskTrustedAt;
    }

    public void opened() {
        trouble = null;
        moveTo(State.OPEN);
    }

    /** An open replica has stopped. Earlier failures are forgiven if it got further than ever, or was only stuck. */
    public void stoppedAt(long appliedIndex, boolean stuck) {
        if (appliedIndex > failedAtIndex || stuck) {
            failures = 0;
        }
        failedAtIndex = Math.max(appliedIndex, failedAtIndex);
    }

    public void closed() {
        moveTo(State.CLOSED);
    }

    /** A snapshot is about to be written, where there are no files or working ones have just been closed. */
    public void installing() {
        moveTo(State.CLOSED);
    }

    public void installed() {
        failures = 0;
    }

    public void emptied() {
        trouble = null;
        failures = 0;
        moveTo(State.NO_FILES);
    }

    /** The closed replica has failed, and its disk has just passed a probe. Lack of room or memory does not blame the files. */
    public void failed(String how, String cause, boolean blamesFiles, long now) {
        if (now < diskTrustedAt) {
            awaitDisk(how + " on a disk that has lately failed: " + cause, now);
            return;
        }
        noteTrouble(how + ": " + cause);
        openAt = now + Math.min(MAX_BACKOFF_MILLIS, 200L << Math.min(failures++, 16));
        moveTo(failures >= FAILURES_BEFORE_REBUILD && blamesFiles ? State.DAMAGED : State.RETRYING);
    }

    public void diskIsFull(long now) {
        awaitDisk("waits because the disk is full", now);
    }

    public void diskFailed(String cause, long now) {
        diskTrustedAt = now + DISK_DOUBTED_MILLIS;
        awaitDisk("waits because the disk fails: " + cause, now);
    }

    private void awaitDisk(String why, long now) {
        noteTrouble(why);
        failures = 0;
        openAt = now + DISK_RETRY_MILLIS;
        moveTo(State.AWAITING_DISK);
    }

    private void noteTrouble(String what) {
        trouble = "the replica of " + Groups.name(group) + " " + what;
    }

    private void moveTo(State next) {
        if (next != state && !state.next().contains(next)) {
            throw new IllegalStateException("a replica's files cannot go from " + state + " to " + next);
        }
        state = next;
    }
}
