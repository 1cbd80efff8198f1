package io.tailwatch.transport;

import java.util.Locale;

/** A server of the cluster and where it listens. Ids are small, and never used again once retired. */
public record Member(int id, String host, int httpPort, int peerPort) {
    /** Where clients reach it. */
    public String url(boolean tls) {
        return (tls ? "https://" : "http://") + (host.contains(":") ? "[" + host + "]" : host) + ":" + httpPort;
    }

    /** The same as a browser writes it: in lower case, and without the scheme's usual port. */
    public String origin(boolean tls) {
        return url(tls).toLowerCase(Locale.ROOT).replaceFirst(tls ? ":443$" : ":80$", "");
    }
}
