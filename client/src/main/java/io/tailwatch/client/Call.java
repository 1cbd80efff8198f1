package io.tailwatch.client;

import io.tailwatch.model.wire.Json;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;

/**
 * A request that any server could take.
 *
 * @param tick whose owner it is for, or {@link OwnedTicks#PRESENT}
 */
record Call(String method, String path, String contentType, byte[] body, long tick) {
    static final String JSON = "application/json";
    static final Call STATUS = of("GET", "/v1/status");

    static Call of(String method, String path) {
        return new Call(method, path, JSON, new byte[0], OwnedTicks.PRESENT);
    }

    static Call json(String method, String path, Object body) {
        return new Call(method, path, JSON, Json.write(body), OwnedTicks.PRESENT);
    }

    static String feedPath(String feed) {
        // Half of a surrogate pair would be sent as '?', which is another feed's name.
        if (!StandardCharsets.UTF_8.newEncoder().canEncode(feed)) {
            throw new ClientException(ClientException.NO_REPLY, "a feed's name must be valid Unicode");
        }
        return "/v1/feeds/" + encoded(feed);
    }

    static String encoded(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
    }

    static String with(String path, String parameter, long value) {
        return path + (path.contains("?") ? "&" : "?") + parameter + "=" + value;
    }

    private boolean savesPositions() {
        return tick != OwnedTicks.PRESENT;
    }

    /** Any cluster shows its status, or takes an operator's order. */
    boolean needsTheOwner() {
        return savesPositions()
                || path.startsWith("/v1/queries")
                || path.startsWith("/v1/feeds")
                || path.startsWith("/v1/changes");
    }

    Call with(String parameter, long value) {
        return new Call(method, with(path, parameter, value), contentType, body, tick);
    }
}
