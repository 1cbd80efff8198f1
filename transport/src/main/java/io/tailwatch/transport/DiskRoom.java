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

    public static DiskRoom of(Gossip gossip, int server) {
        return gossip.announced(server, SUBJECT).map(said -> ALL[said[0]]).orElse(ENOUGH);
    }

    @SuppressWarnings("EnumOrdinal")
    public void announce(Gossip gossip) {
        gossip.announce(SUBJECT, new byte[] {(byte) ordinal()});
    }
}
