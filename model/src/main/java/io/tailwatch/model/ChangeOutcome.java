package io.tailwatch.model;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What became of one {@link Change}. */
public enum ChangeOutcome {
    /** Now, or by an earlier copy of it. */
    APPLIED,
    /** Its id has had a newer change. */
    SUPERSEDED,
    /** It is at or below its feed's floor, so a newer change may have been forgotten. */
    TOO_OLD,
    /** Another name has its id's number. */
    NAME_TAKEN,
    /** A query of another feed stands under its id. */
    OTHER_FEED,
    /** The cluster has no room. Nothing was recorded, so it may be sent again. */
    FULL,
    INVALID;

    /** The name used in the HTTP API. */
    @JsonValue
    public String stated() {
        return name().toLowerCase(Locale.ROOT);
    }
}
