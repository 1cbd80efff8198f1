package io.tailwatch.transport;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.tailwatch.model.Hosts;
import java.util.Collections;
import java.util.List;
import java.util.Locale;

/**
 * A server of the cluster and where it listens. Ids are small, and never used again once retired.
 *
 * @param zone names the servers that may fail together with this one, or is empty
 * @param joining it has not been heard from since it was added, and does not count towards the majority yet
 */
public record Member(
        int id,
        String host,
        int httpPort,
        int peerPort,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        String zone,

        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean joining) {
    /** Ids index arrays, and sets that travel with the heartbeats. */
    public static final int MAX_ID = 9_999;

    public Member(int id, String host, int httpPort, int peerPort, String zone) {
        this(id, host, httpPort, peerPort, zone, false);
    }

    public Member(int id, String host, int httpPort, int peerPort) {
        this(id, host, httpPort, peerPort, "");
    }

    public Member inZone(String newZone) {
        return new Member(id, host, httpPort, peerPort, newZone, joining);
    }

    public Member withJoining(boolean isJoining) {
        return new Member(id, host, httpPort, peerPort, zone, isJoining);
    }

    public Member at(Member address) {
        return new Member(id, address.host, address.httpPort, address.peerPort, zone, joining);
    }

    /** Whether the two would need the same port of one host. */
    public boolean clashesWith(Member other) {
        return Hosts.withoutLastDot(host).equalsIgnoreCase(Hosts.withoutLastDot(other.host))
                && !Collections.disjoint(List.of(httpPort, peerPort), List.of(other.httpPort, other.peerPort));
    }

    /** Where clients reach it. */
    public String url(boolean tls) {
        return (tls ? "https://" : "http://") + Hosts.inUrl(host) + ":" + httpPort;
    }

    /** The same as a browser writes it: in lower case, and without the scheme's usual port. */
    public String origin(boolean tls) {
        return url(tls).toLowerCase(Locale.ROOT).replaceFirst(tls ? ":443$" : ":80$", "");
    }
}
