package io.tailwatch.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.model.wire.Json;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One change of queries in one cluster. Every copy names the version from before the first, so the cluster turns away one
 * that comes after a later change.
 */
final class QueryChange {
    static final String UNCHANGED_SINCE = "unchanged_since";

    /** Only the wall clock has a tick, and only from release 0.4.0 on, which is also when a change could first name one. */
    private record Version(long version, @Nullable Long tick) {}

    /** The query before and after its end. */
    record Ended(Router cluster, ShownQuery before, ShownQuery after) {
        boolean isCutShortNow() {
            return !before.wasCutShort() && after.wasCutShort();
        }
    }

    final Router cluster;
    final Backoff backoff;
    private Version version;
    private OptionalLong afterTick = OptionalLong.empty();

    QueryChange(Router cluster, Backoff backoff) throws InterruptedException {
        this.cluster = cluster;
        this.backoff = backoff;
        version = readVersion();
    }

    long version() {
        return version.version();
    }

    private Version readVersion() throws InterruptedException {
        return Json.read(
                cluster.lastReply(Call.of("GET", "/v1/queries/version"), backoff)
                        .bodyOfRead(),
                Version.class);
    }

    /** Leaves another cluster a whole tick in which to make the same change at the same tick, and returns that tick. */
    OptionalLong putOff() {
        Long now = version.tick();
        takeEffectAfter(now == null ? OptionalLong.empty() : OptionalLong.of(now + 1));
        return afterTick;
    }

    void takeEffectAfter(OptionalLong tick) {
        afterTick = version.tick() == null ? OptionalLong.empty() : tick;
    }

    /** Starts again when overtaken, unless a copy may have taken effect first: that would undo the later change. */
    byte[] make(Call call) throws InterruptedException {
        Optional<byte[]> reply;
        do {
            reply = attempt(call);
        } while (reply.isEmpty());
        return reply.get();
    }

    /** Empty if it was overtaken, did nothing, and may start again with the version that it now has. */
    Optional<byte[]> attempt(Call call) throws InterruptedException {
        Reply reply = send(call);
        if (reply.isOvertaken() && Json.read(reply.body(), JsonNode.class).has("repeated")) {
            throw reply.hidingOutcome().asException();
        }
        if (!reply.isOvertaken() || reply.hidesOutcome() || !backoff.pauseAfter(reply)) {
            return Optional.of(reply.bodyOfChange());
        }
        version = readVersion();
        return Optional.empty();
    }

    /** For an addition that it has made. A copy changes nothing, and is refused if any of the queries has been ended. */
    boolean stillHolds(Call addition) throws InterruptedException {
        return send(addition).isSuccess();
    }

    /** For an end that names no query but by its id. Behind a proxy that repeats, any refusal may follow a copy's success. */
    byte[] makeOnce(Call call) throws InterruptedException {
        Reply reply = send(call);
        return (reply.isOvertaken() ? reply.hidingOutcome() : reply).bodyOfChange();
    }

    interface Doubt {
        boolean holds() throws InterruptedException;
    }

    /**
     * Names the query's added version, so that no number of copies or new starts can end another. It is left if the doubt
     * holds, which is asked under each version.
     */
    Optional<Ended> endUnless(ShownQuery query, Doubt doubt) throws InterruptedException {
        Call call = ShownQuery.call("DELETE", query.query(), query.addedVersion());
        for (boolean hidden = false; !doubt.holds(); ) {
            if (query.addedVersion() == null) {
                return ended(query, makeOnce(call));
            }
            Reply reply = send(call);
            hidden |= reply.hidesOutcome();
            if (!reply.isOvertaken() || !backoff.pauseAfter(reply)) {
                return ended(query, (hidden ? reply.hidingOutcome() : reply).bodyOfChange());
            }
            try {
                version = readVersion();
            } catch (ClientException failure) {
                throw hidden ? failure.afterAnEffect() : failure;
            }
        }
        return Optional.empty();
    }

    private Optional<Ended> ended(ShownQuery before, byte[] reply) {
        return Optional.of(new Ended(cluster, before, Json.read(reply, ShownQuery.class)));
    }

    /** Names that version if it is older than its own. Empty if it is overtaken. */
    Optional<byte[]> attemptAsOf(Call call, long older) throws InterruptedException {
        Reply reply = send(call, Math.min(older, version()));
        return reply.isOvertaken() ? Optional.empty() : Optional.of(reply.bodyOfChange());
    }

    /** For an id that had no query after the version was read. The cluster then turns away an addition that is on its way. */
    void keepFree(long id) throws InterruptedException {
        Reply reply = send(ShownQuery.call("DELETE", id, null));
        if (!reply.isSuccess() && reply.status() != 404 && !reply.isOvertaken()) {
            throw reply.asException();
        }
    }

    private Reply send(Call call) throws InterruptedException {
        return send(call, version());
    }

    private Reply send(Call call, long since) throws InterruptedException {
        Call timed = afterTick.isPresent() ? call.with("after_tick", afterTick.getAsLong()) : call;
        return cluster.lastReply(timed.with(UNCHANGED_SINCE, since), backoff);
    }
}
