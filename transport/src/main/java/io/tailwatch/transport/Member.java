package io.tailwatch.transport;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.Locale;

/**
 * A server of the cluster and where it listens. Ids are small, and never used again once retired.
 *
 * @param zone names the servers that may fail together with this one, or is empty
 */
public record Member(
        int id,
        String host,
        int httpPort,
        int peerPort,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        String zone) {
    public Member(int id, String host, int httpPort, int peerPort) {
        this(id, host, httpPort, peerPort, "");
    }

    public Member inZone(String newZone) {
        return new Member(id, host, httpPort, peerPort, newZone);
    }

    /** Where clients reach it. */
    public String url(boolean tls) {
        return (tls ? "https://" : "http://") + (host.contains(":") ? "[" + host + "]" : host) + ":" + httpPort;
    }

    /** The same as a browser writes it: in lower case, and without the scheme's usual port. */
    public String origin(boolean tls) {
        return url(tls).toLowerCase(Locale.ROOT).replaceFirst(tls ? ":443$" : ":80$", "");
    }
}
