package io.tailwatch.control;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.LogPlace;
import io.tailwatch.consensus.placement.LeaderDirectory;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.runtime.Poller;
import io.tailwatch.runtime.Priority;
import io.tailwatch.transport.Topic;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This server's copy of the control state. It follows a voter outside Raft, so a cluster of any size costs the
 * control group only a request for each server and change. Any thread may read it, with no lock. Listeners and futures
 * run on the control loop.
 */
public final class ControlView {
    private static final Logger LOG = LoggerFactory.getLogger(ControlView.class);
    private static final int NOBODY = -1;

    private record Asking(int voter, CompletableFuture<byte[]> call) {}

    private final Surroundings here;
    private final SharedTransitions transitions;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private final RiderFilter riders = new RiderFilter();
    private final Thresholds terms;
    private final Thresholds versions;
    private final Thresholds fixedTicks;
    private final Poller checks;
    /** The call under way, or the one whose snapshot a worker is decoding. */
    private @Nullable Asking asking;

    private volatile ControlState shown;

    /** What is shown comes from the log up to here at most. */
    private LogPlace reached = LogPlace.NONE;

    private final CompletableFuture<Void> undone = new CompletableFuture<>();

    /** When it last had all of a voter's reply. */
    private volatile long followedNanos;

    /** How often it has asked for its first state. */
    private int firstAsks;

    ControlView(Surroundings here, ControlState founding, SharedTransitions transitions) {
        this.transitions = transitions;
        this.here = here;
        shown = founding;
        followedNanos = here.platform().nanos();
        terms = new Thresholds(here.loop());
        versions = new Thresholds(here.loop());
        fixedTicks = new Thresholds(here.loop());
        checks = new Poller(
                here.loop(),
                here.platform()::nanos,
                ControlTiming.RECHECK,
                this::check,
                () -> asking == null ? 0 : Poller.UNTIL_NEWS);
    }

    void start() {
        LeaderDirectory.onNews(here.liveness(), checks::alert);
        checks.alert();
    }

    ControlState state() {
        return shown;
    }

    /** On the control loop. */
    LogPlace reached() {
        return reached;
    }

    /**
     * Whether the control group may be going on without this view, which has then had no news for longer than a voter
     * keeps silent. With no leader there is none to miss.
     */
    public boolean isLeftBehind() {
        return undone.isDone()
                || (here.platform().nanos() - followedNanos > ControlTiming.CALL.toNanos()
                        && here.groups().leader(Groups.CONTROL).isPresent());
    }

    public ClusterState clusterState() {
        return shown.clusterState();
    }

    /** The queries that cover a tick, which must be fixed. Nothing is copied. */
    public QuerySet querySetAt(long tick) {
        return new QuerySet(shown.queries(), tick);
    }

    /** Final once the tick is fixed. */
    public boolean hasNoQueriesAt(long tick) {
        return shown.queries().isEmptyAt(tick);
    }

    public QueryLoad queryLoad() {
        return shown.load();
    }

    /** Of a query that has not ended. */
    public boolean isRider(long vehicle) {
        QueryTable table = shown.queries();
        return riders.mayHave(table, vehicle) && table.hasRider(vehicle);
    }

    public CompletableFuture<Void> whenFixed(long tick) {
        return fixedTicks.whenReached(tick);
    }

    CompletableFuture<Void> whenVersion(long version) {
        return versions.whenReached(version);
    }

    /** A lost state may have passed any version. But only a state that the group has kept can have got to its leader's term. */
    CompletableFuture<Void> whenShows(long term, long version) {
        return terms.whenReached(term).thenCompose(_ -> whenVersion(version));
    }

    /**
     * Completes if the control group has gone on without changes that this server has seen, as after a rollback of its
     * disks. The view then stands still, and the server must stop.
     */
    public CompletableFuture<Void> whenUndone() {
        return undone;
    }

    void noteUndone() {
        undone.complete(null);
    }

    public long closed() {
        return clusterState().fixedThrough();
    }

    public long published() {
        return clusterState().published();
    }

    /** Called when the cluster state has changed, which a change of queries alone does not do. */
    public void onChange(Runnable listener) {
        listeners.add(listener);
    }

    /** From this server's own voter. Taking it even at the same version leaves one table in memory, not two. */
    void offer(ControlState state) {
        if (hasBegun() && state.version() >= shown.version()) {
            LogPlace applied = here.groups().applied(Groups.CONTROL);
            if (goesOnTo(applied, here.groups().wasUndone(Groups.CONTROL, reached))) {
                show(state);
            }
        }
    }

    /** Whether to take news from a voter that has got that far. One in an earlier term may hold what has been undone. */
    private boolean goesOnTo(LogPlace applied, boolean wasUndone) {
        if (wasUndone) {
            noteUndone();
        }
        if (undone.isDone() || applied.term() < reached.term()) {
            return false;
        }
        reached = reached.orLater(applied);
        return true;
    }

    /** Until then this server's own voter may be replaying the distant past. */
    private boolean hasBegun() {
        return shown.version() > 0;
    }

    private void check() {
        riders.keepUpWith(shown.queries());
        if (asking == null) {
            ask();
        } else if (hasBegun() ? asking.voter() != bestVoter() : !here.liveness().isUp(asking.voter())) {
            asking.call().cancel(false);
        }
    }

    /**
     * The leader knows of a commit first, but any voter that is up has only committed commands. A first snapshot comes from
     * any, since one server would need seconds to send it to a whole cluster. They are asked in turn, as one may have no replica.
     */
    private int bestVoter() {
        int leader = here.groups().leader(Groups.CONTROL).orElse(NOBODY);
        if (hasBegun() && leader != NOBODY && here.liveness().isUp(leader)) {
            return leader;
        }
        List<Integer> up = here.groups().replicas(Groups.CONTROL).stream()
                .filter(here.liveness()::isUp)
                .toList();
        return up.isEmpty() ? NOBODY : up.get(Math.floorMod(here.peers().self() + firstAsks, up.size()));
    }

    private void ask() {
        firstAsks += hasBegun() ? 0 : 1;
        long from = shown.version();
        byte[] request = reached.write(new ByteWriter(0).unsigned(from)).toArray();
        call(Topic.CONTROL_FOLLOW, request, ControlTiming.CALL, news -> apply(from, news));
    }

    private void askForSnapshot() {
        call(Topic.CONTROL_SNAPSHOT, reached.write(new ByteWriter(0)).toArray(), ControlTiming.SNAPSHOT, this::restore);
    }

    private void call(Topic topic, byte[] request, Duration timeout, Consumer<byte[]> next) {
        int voter = bestVoter();
        asking = null;
        if (voter != NOBODY) {
            CompletableFuture<byte[]> call = here.peers().call(voter, topic, request, timeout);
            asking = new Asking(voter, call);
            here.loop().when(call, (reply, failure) -> {
                if (failure == null) {
                    next.accept(reply);
                } else {
                    asking = null;
                    LOG.debug("Could not follow server {}", voter, failure);
                }
                checks.review();
            });
        }
    }

    private void apply(long from, byte[] reply) {
        ByteReader news = new ByteReader(reply);
        int kind = news.unsignedInt();
        if (!goesOnTo(LogPlace.read(news), kind == ControlNews.UNDONE)) {
            asking = null;
            return;
        }
        if (kind == ControlNews.ASK_FOR_SNAPSHOT) {
            if (shown.version() > from) {
                ask();
            } else {
                askForSnapshot();
            }
            return;
        }
        ControlState newest = shown;
        while (news.hasMore()) {
            long toVersion = news.unsigned();
            byte[] command = news.block();
            if (toVersion == newest.version()) {
                newest = transitions.apply(newest, command).state();
            }
        }
        followed(newest);
    }

    /** It may come from another voter than the one that asked for it, or from further on in the log. */
    private void restore(byte[] reply) {
        ByteReader snapshot = new ByteReader(reply);
        LogPlace applied = LogPlace.read(snapshot);
        if (!goesOnTo(applied, false)) {
            asking = null;
            return;
        }
        boolean manual = shown.manual();
        here.loop()
                .then(
                        CompletableFuture.supplyAsync(
                                () -> ControlState.read(snapshot, manual),
                                here.platform().workers(Priority.LIVE)),
                        restored -> followed(restored.version() > shown.version() ? restored : shown));
    }

    private void followed(ControlState newest) {
        show(newest);
        followedNanos = here.platform().nanos();
        ask();
    }

    private void show(ControlState newest) {
        boolean clusterChanged = !newest.clusterState().equals(shown.clusterState()) || shown.version() == 0;
        shown = newest;
        if (clusterChanged) {
            listeners.forEach(Runnable::run);
        }
        fixedTicks.reach(closed());
        versions.reach(shown.version());
        terms.reach(reached.term());
    }
}
