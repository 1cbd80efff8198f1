package io.tailwatch.server.standby;

import io.tailwatch.consensus.Groups;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.runtime.Loop;
import java.time.Duration;

/** Keeps up with the addresses of the cluster that this one has handed over to, for the way back. On its loop. */
final class SuccessorWatch {
    private static final Duration PAUSE = Duration.ofSeconds(2);

    private final Follower.Parts parts;
    private final Loop loop;
    private boolean watching;

    SuccessorWatch(Follower.Parts parts, Loop loop) {
        this.parts = parts;
        this.loop = loop;
    }

    /** At each change of the view. */
    void review() {
        if (!watching) {
            ask();
        }
    }

    private void ask() {
        Tenure tenure = parts.tenure();
        Tenure.Limit limit = tenure.role() == Tenure.Role.HANDED_OVER ? tenure.limit() : null;
        watching = limit != null;
        if (limit == null) {
            return;
        }
        if (!parts.groups().leads(Groups.CONTROL)) {
            loop.after(PAUSE, this::ask);
            return;
        }
        loop.when(parts.callOnce(limit.successor(), limit.urls(), OtherCluster::describe), (successor, failure) -> {
            if (failure == null) {
                var _ = Source.moveOf(successor, limit.urls()).map(parts.control()::submit);
            }
            loop.after(PAUSE, this::ask);
        });
    }
}
