package io.tailwatch.net;

import java.util.List;
import java.util.Optional;

/** What heartbeats tell this server. Thread-safe and cheap to ask. */
public interface Liveness {
    /** All the cluster's servers, up or not, in order of id. */
    List<Member> members();

    /** Adopts a newer list of members, and keeps it across restarts. */
    void setMembers(long version, List<Member> members);

    /** Whether this server has lately had round trips with a majority of all members, and knows their time. */
    boolean hasMajority();

    /** Whether that server has lately answered, and said that it has a majority itself. Also works for this one. */
    boolean isUp(int server);

    /** For a server that is not up: false if only this one seems to miss it, as when one connection has stalled. */
    default boolean isMissedByOthers(int server) {
        return true;
    }

    /** Whether that server's machine turns connections away, as it does once the process has ended. */
    default boolean hasEnded(int server) {
        return false;
    }

    /** The majority's Unix time. To be trusted only while {@link #hasMajority()}. */
    long nowMillis();

    /** Sends a few bytes with every heartbeat from now on. */
    void announce(String subject, byte[] value);

    /** The same for a value that is not worth a heartbeat of its own. It may take 200 ms longer to arrive. */
    default void mention(String subject, byte[] value) {
        announce(subject, value);
    }

    /** The latest that a server, or this one, announced on the subject. */
    Optional<byte[]> announced(int server, String subject);
}
