package io.tailwatch.transport;

/** A server of the cluster and where it listens. Ids are small, and never used again once retired. */
public record Member(int id, String host, int httpPort, int peerPort) {}
