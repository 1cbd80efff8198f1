package io.tailwatch.gateway.http.request;

import io.tailwatch.model.wire.ApiNames;
import io.vertx.core.http.HttpServerResponse;

/** Whose positions and queries a reply has. One address can lead to another cluster, or to one that was restored. */
public record ReplySource(String clusterId, String history) {
    public static ReplySource of(GatewayParts parts) {
        return new ReplySource(parts.config().clusterId(), parts.book().history());
    }

    public void nameIn(HttpServerResponse response) {
        response.putHeader(ApiNames.CLUSTER_HEADER, clusterId).putHeader(ApiNames.HISTORY_HEADER, history);
    }
}
