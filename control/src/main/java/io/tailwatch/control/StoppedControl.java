package io.tailwatch.control;

import io.tailwatch.consensus.disk.DataStamp;
import io.tailwatch.consensus.disk.StoppedControlLog;
import io.tailwatch.model.wire.Json;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Origin;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a stopped server's control log adds up to. */
public final class StoppedControl {
    private final StoppedControlLog log;
    private ControlState state;

    /** Until there is a checkpoint, only the entries can tell whether the cluster began as a successor. */
    private @Nullable ControlState ifSuccessor;

    private StoppedControl(StoppedControlLog log) {
        this.log = log;
        state = founding(null);
        ifSuccessor = founding(new Origin("", "", List.of()));
    }

    /** Up to any damage. */
    public static StoppedControl replay(StoppedControlLog log) throws IOException {
        var replayed = new StoppedControl(log);
        var _ = log.read(replayed::restore, entry -> ControlEntry.split(entry).forEach(replayed::apply));
        return replayed;
    }

    public QuerySnapshot queries() {
        return new QuerySnapshot(state);
    }

    public String lineage() {
        return state.copied().lineage().isEmpty()
                ? log.cluster()
                : state.copied().lineage();
    }

    private ControlState founding(@Nullable Origin origin) {
        DataStamp stamp = log.stamp();
        return ControlState.founding(new ClusterConfig(
                ClusterConfig.FORMAT,
                log.cluster(),
                List.of(),
                stamp.shards(),
                stamp.window(),
                stamp.schedule(),
                "",
                origin));
    }

    private void restore(byte[] checkpoint) {
        state = ControlState.restore(checkpoint, state.manual());
        ifSuccessor = null;
    }

    private void apply(byte[] command) {
        if (ifSuccessor != null && Json.read(command, Command.class) instanceof Command.CopyQueries) {
            state = ifSuccessor;
            ifSuccessor = null;
        }
        state = Transition.apply(state, command).state();
        ifSuccessor = ifSuccessor == null
                ? null
                : Transition.apply(ifSuccessor, command).state();
    }
}
