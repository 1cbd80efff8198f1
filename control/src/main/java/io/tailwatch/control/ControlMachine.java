package io.tailwatch.control;

import io.tailwatch.consensus.Machine;
import io.tailwatch.model.wire.Json;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A voter's replica. */
final class ControlMachine implements Machine {
    /** A command, and the version that it was applied to. */
    record Applied(long toVersion, byte[] command) {}

    interface Listener {
        /** There are no commands if the state comes from a checkpoint, or the replica has gone. */
        void reached(List<Applied> commands, ControlState state);
    }

    /** A checkpoint is due once the log has grown by this share of it, so that both cost in proportion to change. */
    private static final int CHECKPOINT_BYTES_PER_LOG_BYTE = 8;

    /** One is also due after this many ticks, so that an old region map, or a forgotten query's rider, leaves the disks of a quiet cluster too. */
    static final int MOST_TICKS_BETWEEN_CHECKPOINTS = 90;

    private final ControlState founding;
    private final SharedTransitions transitions;
    private final Executor encoder;
    private final Listener listener;
    private ControlState state;
    private long appliedIndex = -1;
    private long bytesLogged;
    private int checkpointBytes;
    private long checkpointTick = -1;
    private @Nullable CompletableFuture<Checkpoint> encoding;

    ControlMachine(ControlState founding, SharedTransitions transitions, Executor encoder, Listener listener) {
        this.transitions = transitions;
        this.founding = founding;
        state = founding;
        this.encoder = encoder;
        this.listener = listener;
    }

    @Override
    public byte[] apply(long index, ByteBuffer entry) {
        byte[] bytes = new byte[entry.remaining()];
        entry.get(bytes);
        List<Applied> commands = new ArrayList<>();
        List<byte[]> replies = new ArrayList<>();
        for (byte[] command : ControlEntry.split(bytes)) {
            commands.add(new Applied(state.version(), command));
            Transition.Outcome outcome = transitions.apply(state, command);
            state = outcome.state();
            replies.add(Json.write(outcome.reply()));
            // An ended query costs a replay as much as one that is added, though its command may not name it.
            bytesLogged += command.length + 16L * outcome.reply().ended();
        }
        appliedIndex = index;
        listener.reached(commands, state);
        return ControlEntry.join(replies);
    }

    /** Never waits: it hands over what a worker has encoded since an earlier call. */
    @Override
    public Optional<Checkpoint> checkpoint() {
        CompletableFuture<Checkpoint> last = encoding;
        if (last != null && !last.isDone()) {
            return Optional.empty();
        }
        encoding = null;
        Optional<Checkpoint> ready = Optional.ofNullable(last).map(CompletableFuture::join);
        ready.ifPresent(checkpoint -> checkpointBytes = checkpoint.state().length);
        long tick = state.clusterState().fixedThrough();
        if (bytesLogged * CHECKPOINT_BYTES_PER_LOG_BYTE > checkpointBytes
                || tick - checkpointTick >= MOST_TICKS_BETWEEN_CHECKPOINTS) {
            checkpointTick = tick;
            ControlState now = state;
            long index = appliedIndex;
            bytesLogged = 0;
            encoding = CompletableFuture.supplyAsync(() -> new Checkpoint(index, now.snapshot()), encoder);
        }
        return ready;
    }

    @Override
    public void restore(Checkpoint checkpoint) {
        state = ControlState.restore(checkpoint.state(), state.manual());
        appliedIndex = checkpoint.index();
        checkpointBytes = checkpoint.state().length;
        listener.reached(List.of(), state);
    }

    @Override
    public void close() {
        state = founding;
        listener.reached(List.of(), founding);
    }
}
