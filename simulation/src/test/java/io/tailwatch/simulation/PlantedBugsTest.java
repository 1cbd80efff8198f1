package io.tailwatch.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.HostedGroups;
import io.tailwatch.consensus.Machine;
import io.tailwatch.consensus.Weigher;
import io.tailwatch.consensus.proof.ReplicaStatus;
import io.tailwatch.control.QueryBook;
import io.tailwatch.faults.check.Rule;
import io.tailwatch.log.PositionLog;
import io.tailwatch.log.batch.LeaseBugs;
import io.tailwatch.model.Change;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.simulation.cluster.Seams;
import io.tailwatch.simulation.faults.Disaster;
import io.tailwatch.simulation.faults.Fault;
import io.tailwatch.simulation.world.Jvm;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.Topic;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each bug shows only under a fault or a race, and the ordinary seeds must find it. */
@SuppressWarnings("FutureReturnValueIgnored") // A bug hands its futures to the caller as objects.
class PlantedBugsTest {
    private static final int SEEDS = 200;

    /** What one method does instead. {@code real} calls it, with the arguments as they are by then. */
    private interface Bug<T> {
        Object call(Jvm jvm, T part, Object[] arguments, Supplier<Object> real);
    }

    @Test
    void aCheckpointThatClaimsTooMuchOfTheLog() {
        Seams bug = plant(HostedGroups.class, "start", (jvm, _, arguments, real) -> {
            IntFunction<?> newMachine = (IntFunction<?>) arguments[0];
            arguments[0] = (IntFunction<Machine>) group -> {
                Machine machine = (Machine) newMachine.apply(group);
                return group == Groups.CONTROL ? machine : checkpointingAtItsEnd(jvm, machine);
            };
            return real.get();
        });
        // The replica's own check throws, which ends the run before the checker sees a loss.
        assertCaught(bug, outcome -> outcome.report().contains("vehicles differently"));
    }

    @Test
    void aHiddenOutcomeThatIsTakenForASuccess() {
        assertCaught(unknownAs(Outcome.ACCEPTED), Rule.LOST_POSITION);
    }

    @Test
    void aHiddenOutcomeThatIsTakenForARefusal() {
        assertCaught(unknownAs(Outcome.UNAVAILABLE), Rule.WRONG_RESULT);
    }

    @Test
    void aDeletionThatIgnoresItsVersion() {
        Seams bug = plant(
                QueryBook.class,
                "end",
                (_, book, arguments, _) -> book.version()
                        .thenCompose(newest -> book.end((Long) arguments[0], null, OptionalLong.empty(), newest)));
        assertCaught(bug, Rule.UNDONE_CHANGE);
    }

    @Test
    void anEndThatIgnoresItsTime() {
        Seams bug = plant(QueryBook.class, "apply", (_, book, arguments, real) -> {
            Change end = (Change) ((List<?>) arguments[0]).getFirst();
            long newest = book.find(end.id()).map(StandingQuery::asOf).orElse(0L);
            arguments[0] = List.of(new Change(end.id(), end.name(), end.feed(), Math.max(end.asOf(), newest), null));
            return real.get();
        });
        assertCaught(bug, Rule.UNDONE_CHANGE);
    }

    @Test
    void resultsThatAreKeptOnOneServer() {
        // A store keeps the first copy that it is sent, and only acknowledges the rest.
        Seams bug = plant(Peers.class, "serve", (_, _, arguments, real) -> {
            if (arguments[0] == Topic.RESULT_COPY) {
                Peers.Handler keeping = (Peers.Handler) arguments[1];
                AtomicReference<CompletableFuture<byte[]>> receipt = new AtomicReference<>();
                arguments[1] = (Peers.Handler) (from, copy) ->
                        receipt.updateAndGet(first -> first == null ? keeping.handle(from, copy) : first);
            }
            return real.get();
        });
        assertCaught(
                bug, outcome -> !outcome.scenario().manual() && outcome.broken().contains(Rule.INCOMPLETE_RESUME));
    }

    @Test
    void lostResultsThatTheManualClockNeverComputesAgain() {
        Seams bug = plant(
                Peers.class,
                "call",
                (_, _, arguments, real) -> arguments[1] == Topic.CONTROL_PROPOSE
                                && new String((byte[]) arguments[2], StandardCharsets.UTF_8).contains("Rewind")
                        ? new CompletableFuture<>()
                        : real.get());
        Predicate<Simulation.Outcome> shows = outcome -> outcome.broken().contains(Rule.INCOMPLETE_RESUME)
                || outcome.broken().contains(Rule.STARVED);
        // Few ordinary seeds have the manual clock and lose both copies of a result. The first that shows it ends the
        // search.
        assertCaught(
                LongStream.range(0, 10L * SEEDS)
                        .mapToObj(Scenario::of)
                        .filter(scenario -> scenario.manual() && scenario.servers() <= 5),
                bug,
                shows);
        var losses = new Scenario.RandomFaults(List.of(Fault.BLACKOUT, Fault.CRASH, Fault.POWER_CUT), 6, 10);
        assertCaught(
                LongStream.range(0, SEEDS).mapToObj(seed -> new Scenario(seed, 5, 2, 3, true, 20, losses)), bug, shows);
    }

    @Test
    void everyFourthTickRefusesAllPositions() {
        Seams bug = plant(PositionLog.class, "save", (_, _, arguments, real) -> {
            byte[] refused = new byte[((long[]) arguments[1]).length];
            Arrays.fill(refused, Outcome.UNAVAILABLE.code());
            return (Long) arguments[0] % 4 == 0 ? CompletableFuture.completedFuture(refused) : real.get();
        });
        assertCaughtAtOnce(bug, "positions were not accepted");
    }

    @Test
    void everyFourthTickIsIncomplete() {
        Seams bug = plant(Peers.class, "callRepeatable", (_, _, arguments, real) -> {
            boolean lost = arguments[1] == Topic.RESULTS && new ByteReader((byte[]) arguments[2]).unsigned() % 4 == 0;
            byte[] withNoParts = {0, 0};
            return lost ? CompletableFuture.completedFuture(withNoParts) : real.get();
        });
        assertCaughtAtOnce(bug, "incomplete");
    }

    @Test
    void aServerThatTrustsItsOwnClock() {
        assertCaught(
                plant(Liveness.class, "nowMillis", (jvm, _, _, _) -> jvm.wall().millis()),
                Rule.WRONG_TIME,
                Rule.LATE_AS_EXACT);
    }

    @Test
    void aMajorityThatIsCountedWithoutTheServersWhosePortsAreClosed() {
        Seams bug = plant(
                Liveness.class,
                "hasMajority",
                (_, liveness, _, real) -> (Boolean) real.get()
                        || liveness.members().stream().anyMatch(member -> liveness.hasEnded(member.id())));
        assertCaught(bug, Rule.MINORITY_STREAM, Rule.MINORITY_ANSWERED);
    }

    @Test
    void sealsThatNeedNoLease() {
        Seams bug = plant(HostedGroups.class, "propose", (_, _, arguments, real) -> {
            if ((Integer) arguments[0] != Groups.CONTROL) {
                arguments[1] = LeaseBugs.sealingByTheClock((byte[]) arguments[1]);
            }
            return real.get();
        });
        assertCaught(returnsToStaleViews(), bug, outcome -> outcome.report().contains("exported tick"));
    }

    @Test
    void positionsThatNeedNoLease() {
        Map<Jvm, Groups> groups = new HashMap<>();
        Seams accepting = plant(Peers.class, "serve", (jvm, _, arguments, real) -> {
            if (arguments[0] == Topic.SAVE_POSITIONS) {
                arguments[1] = LeaseBugs.acceptingByTheClock((Peers.Handler) arguments[1], groups.get(jvm));
            }
            return real.get();
        });
        Seams bug = (jvm, kind, part) -> {
            if (kind == HostedGroups.class) {
                groups.put(jvm, (Groups) part);
            }
            return accepting.wrap(jvm, kind, part);
        };
        assertCaught(returnsToStaleViews(), bug, outcome -> outcome.broken().contains(Rule.WRONG_RESULT));
    }

    @Test
    void aProofThatTakesASilentVoterToAgree() {
        Seams bug = (jvm, kind, part) -> kind != Weigher.class
                ? part
                : (Weigher) (own, survey, answers, now) -> {
                    Map<Integer, ReplicaStatus> filled = new HashMap<>(answers);
                    if (own.isOpen()) {
                        own.voters().stream()
                                .filter(voter -> voter != jvm.host.id)
                                .forEach(voter ->
                                        filled.putIfAbsent(voter, own.status().orElseThrow()));
                    }
                    return ((Weigher) part).weigh(own, survey, filled, now);
                };
        assertCaught(
                LongStream.range(0, SEEDS).mapToObj(Scenario::ofDisks),
                bug,
                outcome -> outcome.report().contains("has a fence below"));
    }

    /** With no other fault. */
    private static Stream<Scenario> returnsToStaleViews() {
        var script = new Scenario.Disastrous(Disaster.RETURN_TO_STALE_VIEWS, 0);
        return LongStream.range(0, SEEDS).mapToObj(seed -> new Scenario(seed, 5, 2, 3, false, 20, script));
    }

    private static Seams unknownAs(Outcome told) {
        return plant(
                PositionLog.class,
                "save",
                (_, _, _, real) -> ((CompletableFuture<?>) real.get()).thenApply(reply -> {
                    byte[] outcomes = (byte[]) reply;
                    for (int i = 0; i < outcomes.length; i++) {
                        outcomes[i] = outcomes[i] == Outcome.UNKNOWN.code() ? told.code() : outcomes[i];
                    }
                    return outcomes;
                }));
    }

    private static Machine checkpointingAtItsEnd(Jvm jvm, Machine machine) {
        AtomicLong applied = new AtomicLong();
        Machine counting = replace(jvm, Machine.class, machine, "apply", (_, _, arguments, real) -> {
            applied.set((Long) arguments[0]);
            return real.get();
        });
        return replace(
                jvm,
                Machine.class,
                counting,
                "checkpoint",
                (_, _, _, _) -> machine.checkpoint().map(real -> new Machine.Checkpoint(applied.get(), real.state())));
    }

    /** A bug that needs no fault must not pass any seed. */
    private static void assertCaughtAtOnce(Seams bug, String symptom) {
        assertThat(LongStream.range(0, SEEDS)
                        .mapToObj(Scenario::of)
                        .filter(scenario -> scenario.servers() <= 5 && !scenario.manual())
                        .limit(8)
                        .map(scenario -> Simulation.run(scenario, bug, null)))
                .allMatch(outcome -> outcome.broken().contains(Rule.UNAVAILABLE)
                        && outcome.report().contains(symptom));
    }

    private static void assertCaught(Seams bug, Rule... anyOf) {
        assertCaught(bug, outcome -> outcome.broken().stream().anyMatch(List.of(anyOf)::contains));
    }

    private static void assertCaught(Seams bug, Predicate<Simulation.Outcome> shows) {
        assertCaught(
                LongStream.range(0, SEEDS).mapToObj(Scenario::of).filter(scenario -> scenario.servers() <= 5),
                bug,
                shows);
    }

    private static void assertCaught(Stream<Scenario> scenarios, Seams bug, Predicate<Simulation.Outcome> shows) {
        assertThat(scenarios
                        .map(scenario -> Simulation.run(scenario, bug, null))
                        .filter(shows)
                        .peek(outcome ->
                                System.out.println("Seed " + outcome.scenario().seed() + ": " + outcome.broken()))
                        .findFirst())
                .isPresent();
    }

    private static <T> Seams plant(Class<T> kind, String method, Bug<T> bug) {
        return (jvm, offered, part) -> offered == kind ? replace(jvm, kind, kind.cast(part), method, bug) : part;
    }

    private static <T> T replace(Jvm jvm, Class<T> kind, T part, String name, Bug<T> bug) {
        return kind.cast(Proxy.newProxyInstance(
                kind.getClassLoader(), new Class<?>[] {kind}, (_, method, arguments) -> {
                    Supplier<Object> real = () -> {
                        try {
                            return method.invoke(part, arguments);
                        } catch (InvocationTargetException | IllegalAccessException e) {
                            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
                        }
                    };
                    return method.getName().equals(name) ? bug.call(jvm, part, arguments, real) : real.get();
                }));
    }
}
