package io.tailwatch.log.read;

import io.tailwatch.consensus.Groups;
import io.tailwatch.log.PositionLog;
import io.tailwatch.log.lease.Generations;
import io.tailwatch.log.shards.Shards;
import io.tailwatch.paths.handoff.PathServer.Purpose;
import io.tailwatch.runtime.Futures;
import io.tailwatch.runtime.Loop;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.Topic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * A region's side of reading paths. Every reader asks a shard's leader first: it learns of a seal before the others,
 * and the work that a tick's readers share is then done on one replica only. Once the tick has closed, a replica that is
 * quiet is not waited for, nor is one that takes twice as long as the other shards.
 *
 * <p>A distant leader's paths are read from a near replica instead. The news of a seal is one packet, while paths take a round trip
 * longer to send, and often lose one. See journal/three-sites.md.
 */
public final class PathReader {
    private static final Duration TIMEOUT = PathService.LONGEST_HOLD.multipliedBy(4);

    /** Beyond the round trips of a seal. Then a second replica may be asked for a tick's step. */
    private static final long STEP_PATIENCE_MILLIS = 100;

    private static final int LAGS_BY = 2;

    private final Shards shards;
    private final Absence absence;
    private final Peers peers;
    private final Loop loop;
    private final List<Read> reads = new ArrayList<>();
    private volatile Runnable onRead = () -> {};

    public PathReader(Shards shards, Absence absence, Peers peers, Loop loop) {
        this.absence = absence;
        this.shards = shards;
        this.peers = peers;
        this.loop = loop;
    }

    /** From any thread. */
    public CompletableFuture<byte[]> read(PathQuestion question) {
        return start(new Read(question, true));
    }

    /** Like {@link #read}, but fails once the tick has closed, its group is absent and no replica has sealed it. */
    public CompletableFuture<byte[]> readUnlessAway(PathQuestion question) {
        return start(new Read(question, false));
    }

    private CompletableFuture<byte[]> start(Read read) {
        loop.execute(() -> {
            reads.add(read);
            read.advance(true);
            onRead.run();
        });
        return read.result;
    }

    /** The listener is run on the loop, when a read has begun. */
    public void onRead(Runnable listener) {
        onRead = listener;
    }

    /** Whether a read waits for more than its tick's close. On the loop. */
    public boolean isWaiting() {
        long closed = shards.clock().closed();
        return reads.stream()
                .anyMatch(read -> !read.result.isDone() && (read.question.tick() <= closed || read.asked.isEmpty()));
    }

    /** On the loop, often while it {@link #isWaiting}, to notice servers that went down, and leaders and generations that changed. */
    public void tend() {
        reads.removeIf(read -> read.result.isDone());
        reads.forEach(read -> read.advance(true));
        // All shards answer at about the same time, so the last few are overdue.
        List<Read> live =
                reads.stream().filter(read -> !read.question.isExport()).toList();
        if (live.size() <= Math.ceilDiv(shards.layouts().lasting().count(), 4)) {
            live.forEach(read -> read.asked.forEach(peers::suspect));
            if (shards.layouts().lasting().count() > 1) {
                live.forEach(read -> read.othersTookMillis = Math.min(read.othersTookMillis, read.waitedMillis()));
            }
        }
    }

    /** Calls are never withdrawn: any replica's answer is right, so the first to come will do. */
    private final class Read {
        private final PathQuestion question;
        private final boolean waits;
        private final CompletableFuture<byte[]> result = new CompletableFuture<>();
        private final Set<Integer> asked = new TreeSet<>();
        private final Set<Integer> declined = new TreeSet<>();

        private final long startMillis = shards.liveness().nowMillis();
        private int group = Shards.FORGOTTEN;

        /** How long it had waited when most shards had answered. */
        private long othersTookMillis = Long.MAX_VALUE;

        Read(PathQuestion question, boolean waits) {
            this.question = question;
            this.waits = waits;
        }

        void advance(boolean mayStartOver) {
            Generations view = shards.generations();
            if (question.shard()
                    < view.layouts(shards.founding()).at(question.tick()).firstShard()) {
                result.completeExceptionally(new PositionLog.MovedException(
                        "tick " + question.tick() + " is no longer shard " + question.shard() + "'s"));
                return;
            }
            int owner = Shards.groupAt(view, question.shard(), question.tick());
            if (owner == Shards.FORGOTTEN) {
                result.completeExceptionally(new PositionLog.ExpiredException(
                        "tick " + question.tick() + " has left the log of shard " + question.shard(),
                        lastClosedOfItsGeneration(view) + 1));
                return;
            }
            if (owner != group) {
                group = owner;
                asked.clear();
                declined.clear();
            }
            int server = choose(mayStartOver);
            if (server != Shards.NOBODY) {
                boolean isHedge = server != shards.leader(owner)
                        && question.isFor(Purpose.STEP)
                        && asked.stream().anyMatch(other -> other != server && isWorthWaitingFor(other));
                Futures.when(
                        peers.callRepeatable(server, Topic.READ_PATHS, question.writeFor(owner, isHedge), TIMEOUT),
                        (reply, failure) -> hear(
                                owner,
                                server,
                                failure == null ? PathAnswer.read(reply) : PathAnswer.of(PathAnswer.Kind.ELSEWHERE)));
            }
        }

        private long lastClosedOfItsGeneration(Generations view) {
            long ofLayout =
                    Math.max(question.tick(), view.layouts(shards.founding()).lastTickOf(question.shard()));
            return view.of(question.shard()).generations().stream()
                    .mapToLong(generation -> generation.firstTick() - 1)
                    .filter(last -> last >= question.tick())
                    .reduce(Math.min(ofLayout, shards.clock().closed()), Math::min);
        }

        /** A generation that has been succeeded may never return, and no line in {@code problems} would explain the wait. */
        private boolean exportsFromLostGeneration() {
            return question.isExport() && absence.isLost(group);
        }

        /** The next server to ask, if one should be. Only the timer starts a new round, so refusals cannot spin. */
        private int choose(boolean mayStartOver) {
            if (result.isDone()) {
                return Shards.NOBODY;
            }
            int leader = shards.leader(group);
            int near = question.isForARegion() ? shards.nearReplica(group) : Shards.NOBODY;
            if (near != Shards.NOBODY && !declined.contains(near)) {
                if (asked.add(near)) {
                    return near;
                }
                if (isWorthWaitingFor(near) && !isOverdueStep()) {
                    return Shards.NOBODY;
                }
            }
            if (leader != Shards.NOBODY && !declined.contains(leader) && asked.add(leader)) {
                return leader;
            }
            if (asked.stream().anyMatch(this::isWorthWaitingFor) && !(asked.size() == 1 && lagsOtherShards())) {
                return Shards.NOBODY;
            }
            for (int replica : shards.replicas(group)) {
                if (!declined.contains(replica) && asked.add(replica)) {
                    return replica;
                }
            }
            if (asked.stream().anyMatch(shards.liveness()::isUp)) {
                return Shards.NOBODY;
            }
            if ((!waits || exportsFromLostGeneration())
                    && absence.isAbsent(group)
                    && question.tick() <= shards.clock().closed()) {
                long last = lastClosedOfItsGeneration(shards.generations());
                result.completeExceptionally(new PositionLog.AwayException(
                        "ticks %d to %d cannot be read while %s has no leader"
                                .formatted(question.tick(), last, Groups.name(group)),
                        last));
            } else if (mayStartOver && !declined.isEmpty()) {
                declined.clear();
                return choose(false);
            }
            return Shards.NOBODY;
        }

        private long waitedMillis() {
            return Math.min(
                    shards.clock().millisSinceClose(question.tick()),
                    shards.liveness().nowMillis() - startMillis);
        }

        /** Larger reads take long by themselves. A replica that cannot begin one declines it. */
        private boolean isOverdueStep() {
            long waited = waitedMillis();
            return waited > STEP_PATIENCE_MILLIS
                    && shards.replicas(group).stream()
                            .allMatch(replica -> waited
                                    > STEP_PATIENCE_MILLIS
                                            + 3 * shards.liveness().distanceMillis(replica))
                    && question.isFor(Purpose.STEP);
        }

        /** When every shard is slow, a second replica would only add to the work. */
        private boolean lagsOtherShards() {
            return waitedMillis() / LAGS_BY >= othersTookMillis && isOverdueStep();
        }

        private boolean isWorthWaitingFor(int server) {
            return shards.liveness().isUp(server)
                    && !(shards.liveness().isQuiet(server)
                            && question.tick() <= shards.clock().closed());
        }

        /** On a network thread, so that an answer reaches its reader without waking the loop. */
        private void hear(int askedGroup, int server, PathAnswer answer) {
            switch (answer.kind()) {
                case BODY -> result.complete(answer.body());
                case EXPIRED ->
                    result.completeExceptionally(answer.expiry(lastClosedOfItsGeneration(shards.generations())));
                case OPEN, ELSEWHERE ->
                    loop.execute(() -> {
                        if (askedGroup != group) {
                            return;
                        }
                        asked.remove(server);
                        if (answer.kind() == PathAnswer.Kind.ELSEWHERE) {
                            declined.add(server);
                        }
                        advance(false);
                    });
            }
        }
    }
}
