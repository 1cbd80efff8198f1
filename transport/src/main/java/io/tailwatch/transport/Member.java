package io.tailwatch.transport;

/** A server of the cluster and where it listens. Ids are small, and never used again once retired. */
public record Member(int id, String host, int httpPort, int peerPort) {
    /** Where clients reach it. */
    public String url(boolean tls) {
        return (tls ? "https://" : "http://") + (host.contains(":") ? "[" + host + "]" : host) + ":" + httpPort;
    }
}
