package io.tailwatch.server.standby;

import io.tailwatch.consensus.Groups;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.wire.Switch;
import io.tailwatch.runtime.Loop;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * After a takeover by force, has the old cluster give up its ticks as soon as it answers. A site that gets its power
 * back starts its servers by itself, and clients that know both would spread their positions over two owners. On its loop.
 */
final class Fence {
    private static final Duration PAUSE = Duration.ofMillis(250);

    private final Follower.Parts parts;
    private final Loop loop;

    /** The first tick of the newest tenure that this has begun to tell of. */
    private @Nullable Long toldOf;

    Fence(Follower.Parts parts, Loop loop) {
        this.parts = parts;
        this.loop = loop;
    }

    /** At each change of the view. */
    void review() {
        Switch.Notice notice = noticeOf(parts);
        if (notice != null && !Objects.equals(toldOf, notice.claim().forced())) {
            toldOf = notice.claim().forced();
            tell(parts.abroad().others().at(notice.claim().cluster(), notice.urls()), notice.claim());
        }
    }

    /** Null unless this cluster has taken over by force. For any thread. */
    static Switch.@Nullable Notice noticeOf(Follower.Parts parts) {
        Tenure tenure = parts.tenure();
        Tenure.Copy copy = tenure.copy();
        if (copy == null || !tenure.wasForced()) {
            return null;
        }
        String self = parts.config().clusterId();
        return new Switch.Notice(
                copy.urls(), new Switch.Claim(copy.source(), self, parts.urls(), null, tenure.firstTick(), false));
    }

    private void tell(OtherCluster old, Switch.Claim claim) {
        Runnable again = () -> loop.after(PAUSE, () -> tell(old, claim));
        if (!parts.groups().leads(Groups.CONTROL)) {
            again.run();
            return;
        }
        // Whatever role it shows, since a server that is starting shows an old one.
        loop.when(old.describe().thenCompose(_ -> old.ask(claim)), (_, failure) -> {
            if (failure == null) {
                old.close();
            } else {
                again.run();
            }
        });
    }
}
