package io.tailwatch.control;

import io.tailwatch.consensus.disk.DataStamp;
import io.tailwatch.consensus.disk.StoppedControlLog;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.wire.Json;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.Origin;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a stopped server's control log adds up to. */
public final class StoppedControl {
    /** The log does not name the founders. No query depends on them, but a change of members or replicas needs some. */
    private static final List<Member> STAND_INS = IntStream.range(0, ClusterConfig.MOST_REPLICAS)
            .mapToObj(i -> new Member(Member.MAX_ID - i, "founder.invalid", 1, 2))
            .toList();

    private final StoppedControlLog log;
    private ControlState state;

    /** The newest state in which no copy of another cluster's queries was under way. */
    private @Nullable ControlState lastWhole;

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

    /** Empty if the log shows only parts of copies, which may hold half of a change. */
    public Optional<QuerySnapshot> queries() {
        return Optional.ofNullable(lastWhole).map(QuerySnapshot::new);
    }

    /** Such a log may be a founder's, or that of a successor which was given nothing. */
    public boolean isBlank() {
        return state.clusterState().fixedThrough() < 0
                && state.queries().ids() == 0
                && state.copied().whole() < 0;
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
                STAND_INS,
                stamp.shards(),
                stamp.window(),
                stamp.schedule(),
                "",
                origin));
    }

    private void restore(byte[] checkpoint) {
        state = ControlState.restore(checkpoint, state.manual());
        ifSuccessor = null;
        lastWhole = isWhole(state) ? state : null;
    }

    private static boolean isWhole(ControlState state) {
        CopyProgress copied = state.copied();
        return state.clusterState().tenure().role() != Tenure.Role.FOLLOWING
                || (copied.whole() >= 0 && copied.whole() == copied.begun());
    }

    /** Only a standby's entries name its source, and those of a force need that. */
    private static ControlState asStandbyIfShown(ControlState state, byte[] command) {
        if (!state.clusterState().tenure().equals(Tenure.SUCCESSOR)) {
            return state;
        }
        String source = switch (Json.read(command, Command.class)) {
            case Command.FeedFrom feed -> feed.source();
            case Command.Copied ticks -> ticks.source();
            default -> null;
        };
        return source == null ? state : state.with(state.clusterState().with(Tenure.standbyOf(source, List.of())));
    }

    private void apply(byte[] command) {
        if (ifSuccessor != null && Json.read(command, Command.class) instanceof Command.CopyQueries) {
            // A founder copies too, once it has handed over and follows its successor.
            if (state.clusterState().tenure().role() != Tenure.Role.FOLLOWING) {
                state = ifSuccessor;
                lastWhole = null;
            }
            ifSuccessor = null;
        }
        state = Transition.apply(asStandbyIfShown(state, command), command).state();
        lastWhole = isWhole(state) ? state : lastWhole;
        ifSuccessor = ifSuccessor == null
                ? null
                : Transition.apply(asStandbyIfShown(ifSuccessor, command), command)
                        .state();
    }
}
