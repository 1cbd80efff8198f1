package io.tailwatch.transport;

import java.util.Optional;

/** Small values that servers send along with their heartbeats. Thread-safe. */
public interface Gossip {
    /** Tells every server a few bytes at once, which costs a message to each. */
    void announce(String subject, byte[] value);

    /** The same for a value that changes often. It is passed from neighbour to neighbour, in up to half a second. */
    default void gossip(String subject, byte[] value) {
        announce(subject, value);
    }

    /** The listener is run when a value on the subject has changed. It must only hand work to a loop. */
    default void onAnnouncement(String subject, Runnable listener) {}

    /** The latest that a server, or this one, announced on the subject. */
    Optional<byte[]> announced(int server, String subject);
}
