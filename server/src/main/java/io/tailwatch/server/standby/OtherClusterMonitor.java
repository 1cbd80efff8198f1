package io.tailwatch.server.standby;

import io.tailwatch.client.log.Exchange;
import io.tailwatch.consensus.Groups;
import io.tailwatch.log.lease.Enlistment;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.wire.LogDescription;
import io.tailwatch.runtime.Loop;
import io.tailwatch.server.standby.Reach.Reply;
import io.tailwatch.transport.Failures;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Calls the one other cluster that matters to this one each second, and tells all servers its {@link Reach}. That is the
 * source of its copies, or else its successor, or else the standby that release 0.6.0 enlisted. It works on its loop, and any thread
 * may read.
 */
final class OtherClusterMonitor {
    private record Target(String cluster, List<String> urls, boolean isSource) {
        /** The calls to a source learn its addresses by themselves, and carry the copies. */
        boolean isSameAs(@Nullable Target other) {
            return equals(other) || (other != null && isSource && other.isSource && cluster.equals(other.cluster));
        }
    }

    private record Watch(Target target, OtherCluster calls, Loop.Timer timer) {}

    private static final Duration EVERY = Duration.ofSeconds(1);

    private final Follower.Parts parts;
    private final Loop loop;
    private final BiConsumer<OtherCluster, LogDescription> onSource;
    private @Nullable Watch watch;
    private @Nullable Reach said;
    private long begun;
    private long newestEnded;

    /** The word of an enlisted standby that has taken over, kept until the control log has that. */
    private @Nullable LogDescription replacer;

    private volatile @Nullable String trouble;
    private volatile List<Integer> withoutRoute = List.of();

    OtherClusterMonitor(Follower.Parts parts, Loop loop, BiConsumer<OtherCluster, LogDescription> onSource) {
        this.parts = parts;
        this.loop = loop;
        this.onSource = onSource;
    }

    /** Why this server's last call failed, if it did. */
    Optional<String> trouble() {
        return Optional.ofNullable(trouble);
    }

    /** The servers that do not reach the other cluster, though another does. */
    List<Integer> withoutRoute() {
        return withoutRoute;
    }

    boolean lacksRoute() {
        return withoutRoute.contains(parts.peers().self());
    }

    /** At each change of the view. */
    void review(Tenure tenure) {
        Target wanted = targetOf(tenure);
        if (watch != null && !watch.target.isSameAs(wanted)) {
            watch.timer.cancel();
            watch.calls.close();
            watch = null;
            said = null;
            replacer = null;
            trouble = null;
            withoutRoute = List.of();
        }
        if (watch == null && wanted != null) {
            watch = new Watch(
                    wanted, parts.abroad().others().at(wanted.cluster, wanted.urls), loop.every(EVERY, this::call));
            call();
        }
    }

    private static @Nullable Target targetOf(Tenure tenure) {
        Tenure.Copy copy = tenure.copy();
        if (copy != null && tenure.copies()) {
            return new Target(copy.source(), copy.urls(), true);
        }
        Tenure.Limit limit = tenure.limit();
        if (limit != null && tenure.role() == Tenure.Role.HANDED_OVER) {
            return new Target(limit.successor(), limit.urls(), false);
        }
        Enlistment held = tenure.enlistment();
        return held == null || !tenure.mayBeReplaced() ? null : new Target(held.standby(), held.urls(), false);
    }

    /** It waits for no earlier call, so that a word is never much older than a call's time limit. */
    private void call() {
        Watch asking = Objects.requireNonNull(watch);
        long number = ++begun;
        long askedMillis = parts.liveness().nowMillis();
        compareWords(asking.target.cluster);
        loop.when(asking.calls.describe(), (description, failure) -> {
            if (asking.equals(watch) && number > newestEnded) {
                newestEnded = number;
                trouble = failure == null ? null : Switchover.causeOf(failure);
                say(asking.target.cluster, failure == null ? replyOf(description) : replyOf(failure), askedMillis);
                if (failure == null) {
                    learn(asking, description);
                }
                if (replacer != null) {
                    var _ = new Enlisted(parts).noteTakeoverBy(replacer);
                }
            }
        });
    }

    private Reply replyOf(LogDescription other) {
        if (other.tenure().firstTick() != null || new Enlisted(parts).isReplacedBy(other)) {
            return Reply.AS_OWNER;
        }
        return other.tenure().forcible() == null ? Reply.AS_STANDBY : Reply.AS_FORCIBLE;
    }

    private static Reply replyOf(Throwable failure) {
        return Failures.cause(failure) instanceof Exchange.Silence ? Reply.SILENCE : Reply.FAULT;
    }

    private void say(String cluster, Reply reply, long askedMillis) {
        long since = said != null && said.reply().isAnswer() == reply.isAnswer() ? said.sinceMillis() : askedMillis;
        said = new Reach(cluster, reply, Math.min(since, askedMillis), askedMillis);
        said.tell(parts.liveness());
        compareWords(cluster);
    }

    private void compareWords(String cluster) {
        withoutRoute = Poll.since(0, cluster, parts.liveness()).withoutRoute();
    }

    private void learn(Watch asked, LogDescription description) {
        replacer = new Enlisted(parts).isReplacedBy(description) ? description : replacer;
        if (asked.target.isSource) {
            onSource.accept(asked.calls, description);
        } else if (parts.tenure().role() == Tenure.Role.HANDED_OVER
                && parts.groups().leads(Groups.CONTROL)) {
            // For the way back.
            var _ = SourceCluster.moveOf(description, asked.target.urls).map(parts.control()::submit);
        }
    }
}
