package io.tailwatch.transport;

import io.tailwatch.transport.Liveness.Verdict;
import java.util.OptionalInt;

/** The failure detector's findings: who is up, and how well the links work. Thread-safe. */
public interface Reachability {
    /** From this {@link #distanceMillis distance} on, a server is at another site. The zones of one cloud region are nearer. */
    long DISTANT_MILLIS = 5;

    /** Whether this server has lately had round trips with a majority of the {@link MemberView#counted counted} members, and knows their time. */
    boolean hasMajority();

    /** Whether that server has lately answered, and said that it has a majority itself. Also works for this one. */
    boolean isUp(int server);

    /** Whether that server has just missed a few beats. It is most likely stalled, so this is only a reason to ask another as well. */
    default boolean isQuiet(int server) {
        return !isUp(server);
    }

    default Verdict verdict(int server) {
        return isUp(server) ? Verdict.UP : Verdict.LOST;
    }

    /** Whether that server, or this one, reaches a majority but has given way to servers that it cannot reach. Its replicas still vote. */
    default boolean standsAside(int server) {
        return false;
    }

    /** Who passes the replicas' messages on to that server, while the two are cut apart and one of them stands aside. */
    default OptionalInt bridgeTo(int server) {
        return OptionalInt.empty();
    }

    /** Whether that server is up, or is so by the word of the {@link #bridgeTo bridge} to it. */
    default boolean serves(int server) {
        return isUp(server) || (bridgeTo(server).isPresent() && !standsAside(server));
    }

    /** The listener is run after any verdict has changed, this server's too. It must only hand work to a loop. */
    default void onVerdict(Runnable listener) {}

    /** Whether that server's machine turns connections away, as it does once the process has ended. */
    default boolean hasEnded(int server) {
        return false;
    }

    /** For about how long that server has been down or {@link #isQuiet quiet}. The greatest number if it was not seen to go. */
    default long awayMillis(int server) {
        return isUp(server) ? 0 : Long.MAX_VALUE;
    }

    /** About how often, in the last 20 s, the links to most of this server's neighbours have stalled while both ends ran. */
    default double linkBreaks() {
        return 0;
    }

    /** How much longer than their {@link #distanceMillis distance} heartbeats now take, to this server's quicker neighbours and back. */
    default long linkDelayMillis() {
        return 0;
    }

    /** The round trip to that server's zone while all is well, and 150 at most. It is 0 in one data centre, however busy. */
    default long distanceMillis(int server) {
        return 0;
    }

    default boolean isDistant(int server) {
        return distanceMillis(server) >= DISTANT_MILLIS;
    }

    /** A heartbeat's round trip to that server, as last measured, and a second at most. */
    default long roundTripMillis(int server) {
        return 0;
    }
}
