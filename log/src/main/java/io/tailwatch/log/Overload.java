package io.tailwatch.log;

import io.tailwatch.model.Outcome;
import io.tailwatch.paths.store.PositionTable;
import org.jspecify.annotations.Nullable;

/** Why a leader turned positions away. Each is a kind of {@link Outcome#UNAVAILABLE}, with a negative code of its own. */
public enum Overload {
    BUSY("too many positions are waiting to be saved"),
    NO_DISK("a server is nearly out of disk space for positions"),
    NO_MEMORY("too many new vehicles: the cluster's memory is full"),
    TOO_MANY_REPEATS("too many repeated or late positions"),
    TOO_MANY_OPEN_TICKS("the memory for ticks that are not closed is full: close earlier ticks first"),
    TOO_MANY_CONFLICTS("too many positions that differ from those saved for their vehicle"),
    TOO_SUDDEN("too many new vehicles at once");

    private static final Overload[] ALL = values();

    private final String cause;

    Overload(String cause) {
        this.cause = cause;
    }

    /** Null for the code of an {@link Outcome}. */
    public static @Nullable Overload ofCode(byte code) {
        return code < 0 ? ALL[~code] : null;
    }

    /** The outcome that any code stands for. */
    public static Outcome outcomeOf(byte code) {
        if (code < 0) {
            return Outcome.UNAVAILABLE;
        }
        return code == PositionLog.NAME_TAKEN
                ? Outcome.INVALID
                : PositionTable.isLate(code) ? Outcome.LATE : Outcome.ofCode(code);
    }

    public String cause() {
        return cause;
    }

    @SuppressWarnings("EnumOrdinal")
    public byte code() {
        return (byte) ~ordinal();
    }
}
