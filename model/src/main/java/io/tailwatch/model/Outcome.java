package io.tailwatch.model;

import java.util.Locale;

/** What became of one position. Refusals are in order of precedence; ordinals are part of the wire format. */
public enum Outcome {
    ACCEPTED,
    INVALID,
    EARLY,
    EXPIRED,
    UNAVAILABLE,
    UNKNOWN,
    CONFLICT,
    LATE;

    private static final Outcome[] VALUES = values();

    private final String reason = name().toLowerCase(Locale.ROOT);

    /** By the name used in the HTTP API. */
    public static Outcome ofReason(String reason) {
        for (Outcome outcome : VALUES) {
            if (outcome.reason.equals(reason)) {
                return outcome;
            }
        }
        throw new IllegalArgumentException("no outcome is called " + reason);
    }

    public static Outcome ofCode(byte code) {
        return VALUES[code];
    }

    @SuppressWarnings("EnumOrdinal")
    public byte code() {
        return (byte) ordinal();
    }

    /** The name used in the HTTP API. */
    public String reason() {
        return reason;
    }
}
