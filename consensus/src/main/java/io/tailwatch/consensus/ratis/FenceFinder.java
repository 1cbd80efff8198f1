package io.tailwatch.consensus.ratis;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.LogPlace;
import io.tailwatch.consensus.disk.Snapshot;
import io.tailwatch.consensus.placement.LeaderDirectory;
import io.tailwatch.consensus.placement.TargetPlacement;
import io.tailwatch.consensus.proof.Fence;
import io.tailwatch.consensus.proof.OwnReplica;
import io.tailwatch.consensus.proof.Proof;
import io.tailwatch.consensus.proof.ReplicaStatus;
import io.tailwatch.runtime.Futures;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends the surveys of a replica's {@link Proof}, and takes the steps that it decides on. */
final class FenceFinder {
    private static final Logger LOG = LoggerFactory.getLogger(FenceFinder.class);

    private final LocalServer local;
    private final int group;
    private final ReplicaKeeper keeper;
    private final Executor thread;
    private final RepeatedFailure failures;
    private final Proof proof;
    private final OwnReplica own = new Kept();

    private CompletableFuture<?> asking = CompletableFuture.completedFuture(null);

    FenceFinder(
            LocalServer local,
            int group,
            ReplicaKeeper keeper,
            LeaderDirectory directory,
            TargetPlacement placement,
            Executor thread,
            RepeatedFailure failures) {
        this.local = local;
        this.group = group;
        this.keeper = keeper;
        this.thread = thread;
        this.failures = failures;
        proof = new Proof(
                local.self(),
                group,
                local.liveness(),
                directory,
                placement,
                local.tuning().vouchWait(),
                LocalServer.millis());
        keeper.gate().deferWhile(() -> proof.defers(LocalServer.millis()));
    }

    Optional<String> problem() {
        return proof.problem();
    }

    void restartWait() {
        proof.restartWait(LocalServer.millis());
    }

    void tend() {
        proof.tend(own, !asking.isDone(), LocalServer.millis()).ifPresent(this::ask);
    }

    private void ask(Proof.Survey survey) {
        Replica asked = keeper.replica();
        asking = Futures.after(
                local.messenger().survey(survey.servers(), Messenger.Kind.STATUS, group, ReplicaStatus.class),
                thread,
                (answers, _) -> failures.watch(() -> weigh(asked, survey, answers)));
    }

    private void weigh(@Nullable Replica asked, Proof.Survey survey, Map<Integer, ReplicaStatus> answers) {
        if (asked == keeper.replica() && !local.divergenceCheck().isTripped()) {
            proof.weigh(own, survey, answers, LocalServer.millis()).forEach(this::take);
        }
    }

    private void take(Proof.Step step) {
        switch (step) {
            case Proof.Step.TakeFence(Fence fence) -> {
                LOG.debug("The replica of {} has {}", Groups.name(group), fence);
                keeper.gate().setFence(fence);
            }
            case Proof.Step.RaiseTerm(long term) -> raiseTerm(term);
            case Proof.Step.Replay _ -> keeper.replay(open());
            case Proof.Step.SetAside _ -> keeper.setAsideDamaged();
            case Proof.Step.FetchSnapshot fetch -> fetchSnapshot(fetch);
            case Proof.Step.Delete _ -> delete();
            case Proof.Step.Stop _ -> keeper.stopAsUndone();
        }
    }

    private void raiseTerm(long term) {
        try {
            open().raiseTerm(term);
        } catch (IOException e) {
            LOG.debug("The replica of {} is no voter yet", Groups.name(group), e);
        }
    }

    private void delete() {
        try {
            keeper.delete();
        } catch (IOException e) {
            LOG.warn("Cannot delete the replica of {}: {}", Groups.name(group), e.toString());
        }
    }

    private void fetchSnapshot(Proof.Step.FetchSnapshot fetch) {
        // Damaged files may have failed to make way.
        if (!keeper.isEmpty()) {
            return;
        }
        asking = Futures.after(
                local.messenger().send(fetch.source(), Messenger.Kind.FETCH_SNAPSHOT, group, new byte[0]),
                thread,
                (bytes, failure) -> {
                    try {
                        if (failure == null && bytes.length > 0 && keeper.isEmpty()) {
                            keeper.learnOf(fetch.restarts());
                            keeper.install(Snapshot.decode(bytes));
                        }
                    } catch (IOException e) {
                        LOG.warn("Cannot store a replica of {}: {}", Groups.name(group), e.toString());
                    }
                });
    }

    private Replica open() {
        return Objects.requireNonNull(keeper.replica());
    }

    private final class Kept implements OwnReplica {
        @Override
        public boolean isOpen() {
            return keeper.replica() != null;
        }

        @Override
        public boolean isEmpty() {
            return keeper.isEmpty();
        }

        @Override
        public boolean isDamaged() {
            return keeper.isDamaged();
        }

        @Override
        public boolean hasFence() {
            return keeper.gate().hasFence();
        }

        @Override
        public LogPlace committed() {
            return keeper.committed();
        }

        @Override
        public long votersIndex() {
            return keeper.votersIndex();
        }

        @Override
        public Optional<ReplicaStatus> status() {
            return keeper.status();
        }

        @Override
        public boolean caughtUp() {
            return keeper.gate().caughtUp(open());
        }

        @Override
        public boolean isLeader() {
            return open().info().isLeader();
        }

        @Override
        public long silentMillis() {
            return keeper.gate().silentMillis();
        }

        @Override
        public long term() {
            return open().info().getCurrentTerm();
        }

        @Override
        public List<Integer> voters() {
            return open().voters();
        }
    }
}
