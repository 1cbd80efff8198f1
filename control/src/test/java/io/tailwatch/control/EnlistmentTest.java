package io.tailwatch.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.Groups;
import io.tailwatch.control.QueryBook.ChangeException.Kind;
import io.tailwatch.log.lease.Enlistment;
import io.tailwatch.log.lease.Lease;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.log.lease.Tenure.Role;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.Json;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Origin;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/** The control logs that release 0.6.0 wrote for an owner and two standbys that it could force. */
class EnlistmentTest {
    private record Sent(AppliedLog to, Command command) {}

    private static final List<String> URLS = List.of("http://127.0.0.1:1");
    private static final long BOUND = 1000 + Lease.TICKS;

    private final AppliedLog owner = new AppliedLog(Schedule.WALL);
    private final Map<String, AppliedLog> standbys = Map.of("b", standby("b"), "c", standby("c"));

    EnlistmentTest() {
        owner.apply(new Command.Fix(1000));
    }

    private static AppliedLog standby(String id) {
        var log = new AppliedLog(Schedule.WALL);
        log.state = ControlState.founding(
                new ClusterConfig(2, id, AppliedLog.MEMBERS, 5, 60, Schedule.WALL, "cost", new Origin("a", "a", URLS)));
        return log;
    }

    private static Tenure tenure(AppliedLog log) {
        return log.state.clusterState().tenure();
    }

    private static Command grant(String standby, long number, long through, boolean enlists) {
        return new Command.Grant(new Enlistment(standby, URLS, number, through, true, 0, false), enlists);
    }

    @Test
    void anOwnerTakesNothingPastTheBound() {
        owner.apply(grant("b", 1, BOUND, true));
        AppliedLog restarted = owner.restored();
        restarted.apply(new Command.Fix(BOUND + 9));

        assertThat(restarted.state.clusterState().fixedThrough()).isEqualTo(BOUND);
        assertThat(restarted.state.clusterState().lease().lastTick(Groups.of(0, 0)))
                .isEqualTo(BOUND);
        assertThat(restarted.add(BOUND, Query.of(1, 2, 3)).refusal()).isEqualTo(Kind.NOT_OWNER);
        assertThat(restarted.add(-1, Query.of(1, 2, 3)).refusal()).isEqualTo(Kind.NOT_OWNER);

        restarted.apply(grant("b", 1, BOUND + 40, false));
        assertThat(restarted.add(BOUND + 9, Query.of(1, 2, 3)).refusal()).isNull();
    }

    @Test
    void onlyAnEnlistedStandbyIsForced() {
        AppliedLog standby = standbys.get("b");
        standby.apply(new Command.Force(2000, 0));
        standby.apply(new Command.AllowForce("b"));
        standby.apply(new Command.Force(2000, 0));
        standby.apply(grant("b", tenure(standby).enlistment().number(), BOUND, false));
        standby.apply(new Command.Force(BOUND, 0));
        assertThat(tenure(standby).role()).isEqualTo(Role.FOLLOWING);

        standby.apply(new Command.Force(BOUND + 1, 0));
        assertThat(tenure(standby).firstTick()).isEqualTo(BOUND + 1);
    }

    @Test
    void noLateEntryReleasesAnOwnerThatKnowsOfTheForce() {
        owner.apply(grant("b", 1, BOUND, true));
        owner.apply(new Command.Grant(tenure(owner).enlistment().asForced(), false));
        AppliedLog restarted = owner.restored();

        restarted.apply(grant("b", 1, BOUND, false));
        restarted.apply(new Command.Release("b", 1));

        assertThat(tenure(restarted).grantedThrough()).isEqualTo(BOUND);
    }

    /** Entries come late, twice or never, links are cut, and any view that a log has ever shown may still be in use. */
    @Test
    void noTwoViewsOfThreeClustersEverLeaseOneTick() {
        int forced = 0;
        int handedOver = 0;
        for (int seed = 0; seed < 300; seed++) {
            var three = new EnlistmentTest();
            three.play(new Random(seed), _ -> {});
            for (AppliedLog standby : three.standbys.values()) {
                forced += tenure(standby).knownFrom() > 0 ? 1 : 0;
            }
            handedOver += tenure(three.owner).role() == Role.HANDED_OVER ? 1 : 0;
        }
        assertThat(List.of(forced, handedOver)).allMatch(count -> count > 50);
    }

    @Test
    void everyEntryLeavesTheTenureThatItLeftInThatRelease() {
        var tenures = new CRC32C();
        for (int seed = 0; seed < 100; seed++) {
            new EnlistmentTest().play(new Random(seed), log -> {
                tenures.update(Json.write(tenure(log)));
                tenures.update(Json.write(log.state.clusterState().fixedThrough()));
            });
        }

        assertThat(tenures.getValue()).as("as release 0.6.0 computes it").isEqualTo(2_455_904_219L);
    }

    private void play(Random random, Consumer<AppliedLog> afterEach) {
        List<Sent> sent = new ArrayList<>();
        Map<Long, AppliedLog> acceptors = new HashMap<>();
        boolean cut = false;
        for (long now = 1000; now < 1300; now++) {
            cut ^= random.nextInt(40) == 0;
            for (int step = 0; step < 6; step++) {
                sent.add(next(random.nextBoolean() ? "b" : "c", now, cut, random));
                Sent arriving = random.nextInt(4) == 0 ? sent.get(random.nextInt(sent.size())) : sent.getLast();
                AppliedLog log = arriving.to;
                log.apply(arriving.command);
                afterEach.accept(log);
                long last = log.state.clusterState().lease().lastTick(Groups.of(0, 0));
                for (long tick = Math.max(now - 5, tenure(log).firstTick()); tick <= last; tick++) {
                    if (!acceptors.computeIfAbsent(tick, _ -> log).equals(log)) {
                        throw new AssertionError("two clusters own tick " + tick);
                    }
                }
            }
        }
    }

    private Sent next(String id, long now, boolean cut, Random random) {
        AppliedLog standby = standbys.get(id);
        Enlistment own = tenure(standby).enlistment();
        Tenure.Limit limit = tenure(owner).limit();
        int choice = random.nextInt(200);
        if (choice < 60 || tenure(standby).role() != Role.FOLLOWING) {
            return new Sent(random.nextBoolean() ? owner : standby, new Command.Fix(now));
        } else if (choice < 80) {
            return new Sent(standby, new Command.Force(now, 0));
        } else if (choice < 82) {
            return new Sent(standby, new Command.AllowForce(id));
        } else if (choice < 83) {
            return new Sent(standby, new Command.Release(id, standby.state.version()));
        } else if (cut) {
            return new Sent(standby, Command.NOTHING);
        } else if (choice < 84) {
            return new Sent(owner, new Command.Limit(now + 32, id, URLS));
        } else if (choice < 100 && limit != null && limit.successor().equals(id)) {
            return tenure(owner).role() == Role.HANDED_OVER
                    ? new Sent(standby, new Command.TakeOver(limit.tick(), 0, 0, 0, false))
                    : new Sent(owner, new Command.Confirm(limit.tick(), id));
        } else if (own == null) {
            return new Sent(owner, new Command.Release(id, standby.state.version()));
        } else if (choice < 140) {
            var later = new Enlistment(id, URLS, own.number(), now + 25 + random.nextInt(10), own.agreed(), 0, false);
            return new Sent(standby, new Command.Grant(later, false));
        }
        Enlistment held = tenure(owner).enlistment();
        return choice < 160 && held != null && held.standby().equals(id) && held.number() == own.number()
                ? new Sent(standby, grant(id, own.number(), own.through(), false))
                : new Sent(owner, grant(id, own.number(), own.through(), !own.agreed()));
    }
}
