package io.tailwatch.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.model.wire.ApiNames;
import io.tailwatch.model.wire.Json;

/**
 * One change of queries. Every copy names the version from before the first, so the cluster turns away one
 * that comes after a later change.
 */
final class VersionedRequest {

    private record Version(long version) {}

    private final Backoff backoff;
    private final Router router;
    private long version;

    VersionedRequest(Router router) throws InterruptedException {
        this.router = router;
        backoff = router.newBackoff();
        readVersion();
    }

    private void readVersion() throws InterruptedException {
        Reply reply = router.lastReply(Call.of("GET", "/v1/queries/version"), backoff);
        version = Json.read(reply.bodyOfRead(), Version.class).version();
    }

    /** Starts again when overtaken, unless a copy may have taken effect first: that would undo the later change. */
    byte[] make(Call call) throws InterruptedException {
        while (true) {
            Reply reply = send(call);
            if (reply.isOvertaken() && Json.read(reply.body(), JsonNode.class).has("repeated")) {
                throw reply.hidingOutcome().asException();
            }
            if (!reply.isOvertaken() || reply.hidesOutcome() || !backoff.pauseAfter(reply)) {
                return reply.bodyOfChange();
            }
            readVersion();
        }
    }

    /** For one with a time of its own, which no newer version would help. */
    byte[] makeAsDated(Call call) throws InterruptedException {
        return send(call).bodyOfChange();
    }

    /** For an end that names no query but by its id. Behind a proxy that repeats, any refusal may follow a copy's success. */
    byte[] makeOnce(Call call) throws InterruptedException {
        Reply reply = send(call);
        return (reply.isOvertaken() ? reply.hidingOutcome() : reply).bodyOfChange();
    }

    /** For an end that names its query's added version, so that no number of copies or new starts can end another. */
    byte[] makeAnyNumberOfTimes(Call call) throws InterruptedException {
        for (boolean hidden = false; ; ) {
            Reply reply = send(call);
            hidden |= reply.hidesOutcome();
            if (!reply.isOvertaken() || !backoff.pauseAfter(reply)) {
                return (hidden ? reply.hidingOutcome() : reply).bodyOfChange();
            }
            try {
                readVersion();
            } catch (ClientException failure) {
                throw hidden ? failure.afterAnEffect() : failure;
            }
        }
    }

    private Reply send(Call call) throws InterruptedException {
        return router.lastReply(call.with(ApiNames.UNCHANGED_SINCE, version), backoff);
    }
}
