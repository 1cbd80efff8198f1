package io.tailwatch.control;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.LogPlace;
import io.tailwatch.control.QueryBook.ChangeException;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.runtime.Priority;
import io.tailwatch.transport.Topic;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Passes what this server's voter has applied on to the servers that follow it. It runs on the control loop. */
final class ControlNews {
    /** A reply starts with one of these, and how far the voter has got. The commands after the version asked for follow, each after the version that it applies to. */
    static final int COMMANDS = 0;

    static final int ASK_FOR_SNAPSHOT = 1;

    /** The group has gone on without some of what the follower shows. */
    static final int UNDONE = 2;

    /** A follower that is further behind than this needs a snapshot. */
    private static final int RECENT_BYTES = 16 << 20;

    private static final int BYTES_TO_HOLD_A_COMMAND = 80;

    /** Replies share their connection with heartbeats. */
    private static final int REPLY_BYTES = 256 << 10;

    private record Follower(long version, LogPlace reached, CompletableFuture<byte[]> reply) {}

    private final Surroundings here;

    /** By the version that each applies to. */
    private final TreeMap<Long, byte[]> recent = new TreeMap<>();

    private final List<Follower> waiting = new ArrayList<>();
    private ControlState latest;
    private int recentBytes;
    private @Nullable CompletableFuture<byte[]> encoding;

    ControlNews(Surroundings here, ControlState founding) {
        this.here = here;
        latest = founding;
        here.peers().serve(Topic.CONTROL_FOLLOW, (_, request) -> {
            ByteReader in = new ByteReader(request);
            Follower follower = new Follower(in.unsigned(), LogPlace.read(in), new CompletableFuture<>());
            here.loop().execute(() -> {
                if (follower.version() < latest.version()
                        || follower.reached().term()
                                < here.groups().applied(Groups.CONTROL).term()
                        || here.groups().wasUndone(Groups.CONTROL, follower.reached())) {
                    answer(follower);
                } else {
                    waiting.add(follower);
                }
            });
            return follower.reply();
        });
        here.peers()
                .serve(
                        Topic.CONTROL_SNAPSHOT,
                        (_, request) -> here.loop().call(() -> {
                            CompletableFuture<byte[]> snapshot = snapshot();
                            return here.groups().wasUndone(Groups.CONTROL, LogPlace.read(new ByteReader(request)))
                                    ? CompletableFuture.failedFuture(new ChangeException(
                                            ChangeException.Kind.UNAVAILABLE, "the control group was rolled back"))
                                    : snapshot;
                        }));
        here.loop().every(ControlTiming.CALL.dividedBy(2), this::answerAll);
    }

    void add(List<ControlMachine.Applied> commands, ControlState after) {
        long version =
                commands.isEmpty() ? after.version() : commands.getFirst().toVersion();
        if (version != latest.version()) {
            recent.clear();
            recentBytes = 0;
        }
        latest = after;
        for (ControlMachine.Applied applied : commands) {
            recent.put(applied.toVersion(), applied.command());
            recentBytes += applied.command().length + BYTES_TO_HOLD_A_COMMAND;
        }
        while (recentBytes > RECENT_BYTES) {
            recentBytes -= recent.pollFirstEntry().getValue().length + BYTES_TO_HOLD_A_COMMAND;
        }
        answerAll();
    }

    private void answerAll() {
        waiting.forEach(this::answer);
        waiting.clear();
    }

    private void answer(Follower follower) {
        long version = follower.version();
        // Replaying from the start would show a server every old map and list of members on the way.
        boolean tooFarBehind = version < latest.version() && (version == 0 || !recent.containsKey(version));
        LogPlace applied = here.groups().applied(Groups.CONTROL);
        boolean undone = here.groups().wasUndone(Groups.CONTROL, follower.reached());
        int kind = undone ? UNDONE : tooFarBehind ? ASK_FOR_SNAPSHOT : COMMANDS;
        ByteWriter out = applied.write(new ByteWriter(256).unsigned(kind));
        if (kind == COMMANDS) {
            for (var next : recent.tailMap(version).entrySet()) {
                if (out.unsigned(next.getKey()).block(next.getValue()).size() >= REPLY_BYTES) {
                    break;
                }
            }
        }
        follower.reply().complete(out.toArray());
    }

    /** It follows how far the voter has got. Servers that start together share one. */
    private CompletableFuture<byte[]> snapshot() {
        if (encoding == null) {
            ControlState state = latest;
            LogPlace applied = here.groups().applied(Groups.CONTROL);
            encoding = CompletableFuture.supplyAsync(
                    () -> state.snapshotAfter(applied::write), here.platform().workers(Priority.LIVE));
            here.loop().when(encoding, (_, _) -> encoding = null);
        }
        return encoding;
    }
}
