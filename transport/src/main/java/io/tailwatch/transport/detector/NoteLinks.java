package io.tailwatch.transport.detector;

import io.tailwatch.transport.Member;

/** What a {@link FailureDetector} needs of the network. Called on its loop. */
public interface NoteLinks {
    /** The note is for that server's {@link FailureDetector#receive}. It may be lost, delayed or overtaken. */
    void send(int server, byte[] note);

    /** Whether that server's machine turns connections away, as it does once the process has ended. */
    boolean refuses(int server);

    /** Whether this server's disk had a history when it started. */
    default boolean hadHistory() {
        return false;
    }

    /** See {@code DivergenceCheck.trip}. */
    default void trip(String why) {}

    default boolean isTripped() {
        return false;
    }

    /** The member at the address where this server finds it. */
    default Member locate(Member member) {
        return member;
    }

    /** The server is slow to answer. True if it has just answered by way of another. */
    default boolean tryDetour(int server) {
        return false;
    }

    /** The server has not heard this one for so long that a new connection may heal sooner than the old. */
    default void redial(int server) {}
}
