package io.tailwatch.consensus.proof;

/** Whether a replica's files may lack something that it once acknowledged. In rising order. */
public enum Doubt {
    NONE("its disk looks whole, but so would a volume snapshot"),
    UNPROVEN("its files are a copy, or the end of its log is unreadable"),
    OLD_COPY("its files are a copy, and older than those that this server last ran on"),
    LOST("its files are new, old or damaged");

    private final String reason;

    Doubt(String reason) {
        this.reason = reason;
    }

    public String reason() {
        return reason;
    }

    public Doubt worse(Doubt other) {
        return compareTo(other) >= 0 ? this : other;
    }
}
