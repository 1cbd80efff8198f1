package io.tailwatch.client;

import io.tailwatch.model.wire.Json;

/** A request that any server could take. */
record Call(String method, String path, String contentType, byte[] body) {
    static final String JSON = "application/json";

    static Call of(String method, String path) {
        return new Call(method, path, JSON, new byte[0]);
    }

    static Call json(String method, String path, Object body) {
        return new Call(method, path, JSON, Json.write(body));
    }

    Call unchangedSince(long version) {
        return new Call(method, path + "?unchanged_since=" + version, contentType, body);
    }
}
