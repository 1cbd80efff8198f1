package io.tailwatch.control;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.LogPlace;
import io.tailwatch.consensus.Machine;
import io.tailwatch.control.QueryBook.ChangeException;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.model.wire.Json;
import io.tailwatch.runtime.Futures;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import io.tailwatch.runtime.Priority;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Failures;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.Topic;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** The control group from any server: takes commands to its leader, and serves as a voter where this server is one. */
public final class Control {
    private static final int MAX_PENDING = 4096;

    private static final byte[] NOT_PROPOSED =
            inTerm(0, Json.write(CommandReply.refused(0, ChangeException.Kind.UNAVAILABLE, "not the leader")));

    private final ControlState founding;
    private final Schedule schedule;
    private final Surroundings here;
    private final SharedTransitions transitions = new SharedTransitions();
    private final ControlView view;
    private final ControlNews news;
    private final Batcher<byte[], byte[]> entries;
    private final AtomicInteger pending = new AtomicInteger();

    public Control(Platform platform, ClusterConfig config, Peers peers, Liveness liveness, Groups groups) {
        founding = ControlState.founding(config);
        schedule = config.schedule();
        here = new Surroundings(platform, platform.newLoop("control"), peers, liveness, groups);
        view = new ControlView(here, founding, transitions);
        news = new ControlNews(here, founding);
        entries = new Batcher<>(
                here.loop(), command -> command.length, commands -> append(leap(config.clusterId()), commands));
        peers.serve(Topic.CONTROL_PROPOSE, (_, request) -> {
            ByteReader in = new ByteReader(request);
            return lead(LogPlace.read(in), in.block());
        });
        peers.serve(
                Topic.CONTROL_SEEN,
                (_, version) ->
                        view.whenVersion(new ByteReader(version).unsigned()).thenApply(_ -> version));
    }

    public void start() {
        view.start();
        here.loop().every(ControlTiming.CALL, this::checkMembers);
        if (!schedule.manual()) {
            here.loop().execute(new OverdueFix(here, schedule, view::clusterState)::review);
        }
    }

    /** Every list of members was once committed. So one that is newer than a view which has caught up has been undone. */
    private void checkMembers() {
        long heard = here.liveness().memberList().version();
        BooleanSupplier isAhead = () -> heard > view.clusterState().membership().version();
        if (isAhead.getAsBoolean() && here.liveness().hasMajority()) {
            Futures.ifSucceeds(submit(Command.NOTHING), _ -> {
                if (isAhead.getAsBoolean()) {
                    view.noteUndone();
                }
            });
        }
    }

    public ControlView view() {
        return view;
    }

    String history() {
        return here.groups().history().orElse("");
    }

    Loop loop() {
        return here.loop();
    }

    public Machine newMachine() {
        return new ControlMachine(
                founding,
                transitions,
                here.platform().workers(Priority.BACKGROUND),
                (commands, state) -> here.loop().execute(() -> {
                    view.offer(state);
                    news.add(commands, state);
                }));
    }

    /** Completes once the command has taken effect and this server's view shows it. Fails with a {@link ChangeException}. */
    public CompletableFuture<Void> submit(Command command) {
        return propose(Json.write(command)).thenApply(_ -> null);
    }

    /** Like {@link #submit}, but also waits until every server that is up shows it, or has had ample time to. */
    CompletableFuture<Void> submitToAll(Command command) {
        return propose(Json.write(command)).thenCompose(reply -> {
            byte[] version = new ByteWriter(0).unsigned(reply.version()).toArray();
            return CompletableFuture.allOf(here.liveness().members().stream()
                    .filter(member -> here.liveness().isUp(member.id()))
                    .map(member -> here.peers()
                            .call(member.id(), Topic.CONTROL_SEEN, version, ControlTiming.CALL)
                            .exceptionally(_ -> version))
                    .toArray(CompletableFuture<?>[]::new));
        });
    }

    /** For clients' changes, of which only so many may wait. The cluster's own commands are never refused for them. */
    CompletableFuture<CommandReply> commit(Command command) {
        CompletableFuture<CommandReply> outcome = pending.incrementAndGet() <= MAX_PENDING
                ? propose(Json.write(command))
                : CompletableFuture.failedFuture(
                        new ChangeException(ChangeException.Kind.TOO_MANY, "too many query changes are waiting"));
        return Futures.after(outcome, (_, _) -> pending.decrementAndGet());
    }

    private CompletableFuture<CommandReply> propose(byte[] command) {
        CompletableFuture<CommandReply> outcome = new CompletableFuture<>();
        here.loop().execute(() -> {
            ByteWriter request = view.reached().write(new ByteWriter(command.length + 32));
            CommandProposal.start(here, view, request.block(command).toArray(), outcome);
        });
        return outcome;
    }

    private Command.Leap leap(String clusterId) {
        Liveness liveness = here.liveness();
        long now = liveness.nowMillis();
        return Command.Leap.at(
                now, clusterId, liveness.hasMajority() && !liveness.mayBeAhead() && !liveness.mayBeBehind());
    }

    private CompletableFuture<List<byte[]>> append(Command.Leap leap, List<byte[]> commands) {
        List<byte[]> all =
                Stream.concat(Stream.of(Json.write(leap)), commands.stream()).toList();
        return here.groups()
                .propose(Groups.CONTROL, ControlEntry.join(all))
                .thenApply(replies -> ControlEntry.split(replies).subList(1, all.size()));
    }

    /**
     * The sender goes by the reply's version, which a view that a rollback has undone has passed long ago. It would take
     * itself for up to date, so it gets no such reply. A new leader may learn of the rollback only as it commits.
     */
    private CompletableFuture<byte[]> lead(LogPlace sendersView, byte[] command) {
        BooleanSupplier undone = () -> here.groups().wasUndone(Groups.CONTROL, sendersView);
        if (!here.liveness().hasMajority() || undone.getAsBoolean()) {
            return CompletableFuture.completedFuture(NOT_PROPOSED);
        }
        return entries.add(command)
                .thenCompose(reply -> undone.getAsBoolean()
                        ? CompletableFuture.failedFuture(
                                new ChangeException(ChangeException.Kind.UNKNOWN, "the control group was rolled back"))
                        : CompletableFuture.completedFuture(
                                inTerm(here.groups().applied(Groups.CONTROL).term(), reply)))
                .exceptionallyCompose(failure -> Failures.cause(failure) instanceof Groups.NotProposedException
                        ? CompletableFuture.completedFuture(NOT_PROPOSED)
                        : CompletableFuture.failedFuture(failure));
    }

    private static byte[] inTerm(long term, byte[] reply) {
        return new ByteWriter(reply.length + 16).unsigned(term).block(reply).toArray();
    }
}
