package io.tailwatch.transport;

/** What a server's disk has room for, as it says with its heartbeats. Ordinals are part of the wire format. */
public enum DiskRoom {
    ENOUGH,
    /** Only its reserve is left. */
    SHORT,
    /** One more replica would leave it short. */
    TIGHT;

    private static final String SUBJECT = "room";
    private static final DiskRoom[] ALL = values();

    public static DiskRoom of(Liveness liveness, int server) {
        return liveness.announced(server, SUBJECT).map(said -> ALL[said[0]]).orElse(ENOUGH);
    }

    @SuppressWarnings("EnumOrdinal")
    public void announce(Liveness liveness) {
        liveness.announce(SUBJECT, new byte[] {(byte) ordinal()});
    }
}
