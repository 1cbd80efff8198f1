package io.tailwatch.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.Groups;
import io.tailwatch.control.QueryBook.ChangeException.Kind;
import io.tailwatch.log.lease.Lease;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.log.lease.Tenure.Role;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.Json;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Origin;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** How ticks pass from one cluster's control log to another's. */
class SuccessionTest {
    private static final long T = 1040;
    private static final List<String> URLS = List.of("http://127.0.0.1:1");

    private final AppliedLog old = new AppliedLog(Schedule.WALL);
    private final AppliedLog standby = new AppliedLog(Schedule.WALL);

    SuccessionTest() {
        standby.state = ControlState.founding(new ClusterConfig(
                2, "new", AppliedLog.MEMBERS, 5, 60, Schedule.WALL, "cost", new Origin("old", "old", URLS)));
        old.apply(new Command.Fix(1000));
    }

    private static Tenure tenure(AppliedLog log) {
        return log.state.clusterState().tenure();
    }

    private static long fixed(AppliedLog log) {
        return log.state.clusterState().fixedThrough();
    }

    private void handOver() {
        old.apply(new Command.Limit(T, "new", URLS));
        old.apply(new Command.Confirm(T, "new"));
        old.apply(new Command.Fix(T - 1));
    }

    @Test
    void aLimitMustLieBeyondEveryLease() {
        old.apply(new Command.Limit(1000 + Lease.TICKS, "new", URLS));
        assertThat(tenure(old).limit()).isNull();

        old.apply(new Command.Limit(1001 + Lease.TICKS, "new", URLS));
        old.apply(new Command.Limit(2000, "another", URLS));
        old.apply(new Command.Fix(1020));
        assertThat(old.state.clusterState().lease().lastTick(Groups.of(0, 0))).isEqualTo(1000 + Lease.TICKS);
    }

    @Test
    void aConfirmedLimitEndsTicksAndChanges() {
        handOver();
        old.apply(new Command.Fix(T + 5));

        assertThat(tenure(old.restored()).role()).isEqualTo(Role.HANDED_OVER);
        assertThat(fixed(old)).isEqualTo(T - 1);
        assertThat(old.add(T, Query.of(1, 2, 3)).refusal()).isEqualTo(Kind.NOT_OWNER);
        assertThat(old.end(T, 1).refusal()).isEqualTo(Kind.NOT_OWNER);
    }

    @Test
    void aChangeThatComesBeforeAnOverdueHandoverIsTheSuccessors() {
        old.apply(new Command.Limit(T, "new", URLS));
        old.apply(new Command.Confirm(T, "new"));

        assertThat(old.add(T + 1, Query.of(1, 2, 3)).refusal()).isEqualTo(Kind.NOT_OWNER);
    }

    @Test
    void aLimitThatNobodyHasConfirmedIsDropped() {
        old.apply(new Command.Limit(T, "new", URLS));
        old.apply(new Command.Confirm(T, "another"));
        old.apply(new Command.Confirm(T + 1, "new"));
        old.apply(new Command.Fix(T - 1));
        old.apply(new Command.Limit(T, "new", URLS));
        old.apply(new Command.Confirm(T, "new"));

        assertThat(tenure(old)).isEqualTo(Tenure.FOUNDER);
    }

    @Test
    void soIsOneThatAnOutageHasPassed() {
        old.apply(new Command.Limit(T, "new", URLS));
        old.apply(new Command.Confirm(T, "new"));
        old.apply(new Command.Fix(T + 20));

        assertThat(tenure(old)).isEqualTo(Tenure.FOUNDER);
        assertThat(fixed(old)).isEqualTo(T + 20);
    }

    @Test
    void aClusterThatWasReplacedByForceOwnsNothingFromThatTickAndNeverFollows() {
        old.apply(new Command.Yield(990, "new", URLS));
        old.apply(new Command.Confirm(990, "new"));
        old.apply(new Command.Follow(990, "new"));

        assertThat(tenure(old.restored()).role()).isEqualTo(Role.HANDED_OVER);
        assertThat(old.state.clusterState().lease().lastTick(Groups.of(0, 0))).isEqualTo(989);
        assertThat(old.add(1000, Query.of(1, 2, 3)).refusal()).isEqualTo(Kind.NOT_OWNER);
    }

    @Test
    void newsOfForceEndsNoLaterTenure() {
        standby.apply(new Command.TakeOver(T, 0, 0, 0, false));
        standby.apply(new Command.Yield(T - 100, "old", URLS));

        assertThat(tenure(standby).role()).isEqualTo(Role.OWNING);
    }

    @Test
    void aStandbyClosesOnlyWhatItHasCopied() {
        standby.apply(new Command.Copied("old", 999, 1000, true, 0));
        standby.apply(new Command.Copied("old", 1005, 0, true, 0));
        standby.apply(new Command.Copied("old", 1002, 1003, true, 0));
        standby.apply(new Command.Copied("another", 1010, 1011, true, 0));
        standby.apply(new Command.Fix(1020));

        assertThat(fixed(standby)).isEqualTo(1005);
        assertThat(tenure(standby.restored()).lastToClose()).isEqualTo(1005);
        assertThat(tenure(standby).knownFrom()).isEqualTo(1000);
    }

    @Test
    void aSuccessorClosesNoTickOfItsOwnUntilTheLastCopyHasCome() {
        standby.apply(new Command.Copied("old", T - 3, 1000, false, 0));
        standby.apply(new Command.TakeOver(T, 0, 0, 0, false));
        standby.apply(new Command.Fix(T + 1));
        assertThat(tenure(standby).lastToClose()).isEqualTo(T - 3);
        assertThat(standby.state.clusterState().lease().isWhole(1000, T))
                .as("a newer view may have given the copies up")
                .isFalse();

        standby.apply(new Command.Copied("old", T - 1, 0, false, 0));
        Lease lease = standby.state.clusterState().lease();
        assertThat(tenure(standby).lastToClose()).isGreaterThan(T + 1);
        assertThat(lease.isWhole(1000, T)).isTrue();
        assertThat(lease.isWhole(999, T)).isFalse();
        assertThat(lease.isWhole(1000, T - 1)).as("made on other roads").isFalse();
    }

    @Test
    void aForcedSuccessorWaitsForNothingAndKnowsNothingEarlier() {
        standby.apply(new Command.Copied("old", 1005, 900, true, 0));
        standby.apply(new Command.TakeOver(T, T, 0, 0, true));

        assertThat(tenure(standby).copies()).isFalse();
        assertThat(tenure(standby).knownFrom()).isEqualTo(T);
    }

    @Test
    void theWayBackGoesOnFromTheLastOwnTick() {
        handOver();
        old.apply(new Command.Follow(T, "new"));
        old.apply(new Command.Copied("new", T, 0, true, 0));
        old.apply(new Command.TakeOver(T - 20, T - 20, 0, 0, true));

        assertThat(tenure(old).role()).isEqualTo(Role.FOLLOWING);
        assertThat(tenure(old).knownFrom()).isZero();
        assertThat(fixed(old)).isEqualTo(T);
    }

    @Test
    void onlyNewEntriesGiveUpUnlikeCopiesOnTheWayBack() {
        byte[] old = "{\"v1\":\"Follow\",\"tick\":7,\"successor\":\"new\"}".getBytes(StandardCharsets.UTF_8);

        assertThat(Json.read(old, Command.class)).isEqualTo(new Command.Follow(7, "new", false));
        assertThat(Json.read(Json.write(new Command.Follow(7, "new")), Command.class))
                .isEqualTo(new Command.Follow(7, "new", true));
    }

    @Test
    void bothClustersKeepTheOthersNewAddresses() {
        List<String> moved = List.of("http://127.0.0.1:2");
        handOver();
        old.apply(new Command.Locate("new", moved));
        old.apply(new Command.Locate("another", URLS));
        old.apply(new Command.Follow(T, "new"));
        standby.apply(new Command.Locate("old", moved));

        assertThat(tenure(old.restored()).copy().urls()).isEqualTo(moved);
        assertThat(tenure(standby.restored()).copy().urls()).isEqualTo(moved);
    }

    @Test
    void anotherTenureOfTheSourceMustGiveAllQueriesAfresh() {
        var first = new Command.FeedFrom("old", new Tenure.Feed("from-0", 500));
        byte[] rows = new CopiedRows(List.of(), List.of()).encode();
        var changes = new Command.CopyQueries("old", 9, 7L, rows, 0, -1, true, null, null);
        standby.apply(first);
        standby.apply(new Command.CopyQueries("old", 7, null, rows, 0, -1, true, null, null));
        standby.apply(first);
        assertThat(standby.apply(changes).refusal()).isNull();

        standby.apply(new Command.FeedFrom("old", new Tenure.Feed("from-2000", 500)));
        assertThat(standby.apply(changes).refusal()).isEqualTo(Kind.OVERTAKEN);
    }

    /** Entries come late, twice or never, and any view that either log has ever shown may still be in use. */
    @Test
    void noTwoViewsOfTwoClustersEverLeaseOneTick() {
        int handovers = 0;
        for (int seed = 0; seed < 200; seed++) {
            handovers += switchBackAndForth(new Random(seed));
        }
        assertThat(handovers).isGreaterThan(400);
    }

    private record Sent(int to, Command command) {}

    private static int switchBackAndForth(Random random) {
        var pair = new SuccessionTest();
        List<AppliedLog> logs = List.of(pair.old, pair.standby);
        List<String> ids = List.of("old", "new");
        List<Sent> sent = new ArrayList<>();
        int[] owners = new int[1500];
        int handovers = 0;
        for (long now = 1000; now < 1400; now++) {
            for (int step = 0; step < 6; step++) {
                int self = random.nextInt(2);
                sent.add(new Sent(self, next(logs.get(self), logs.get(1 - self), ids.get(1 - self), now, random)));
                Sent arriving = random.nextInt(4) == 0 ? sent.get(random.nextInt(sent.size())) : sent.getLast();
                AppliedLog log = logs.get(arriving.to());
                Role before = tenure(log).role();
                log.apply(arriving.command());
                handovers += before == Role.FOLLOWING && tenure(log).role() == Role.OWNING ? 1 : 0;
                long last = log.state.clusterState().lease().lastTick(Groups.of(0, 0));
                for (long tick = tenure(log).firstTick(); tick <= last; tick++) {
                    owners[(int) tick] |= 1 << arriving.to();
                }
            }
        }
        assertThat(owners).doesNotContain(3);
        return handovers;
    }

    private static Command next(AppliedLog own, AppliedLog other, String otherId, long now, Random random) {
        Tenure.Limit limit = tenure(own).limit();
        Tenure.Limit others = tenure(other).limit();
        return switch (tenure(own).role()) {
            case OWNING ->
                random.nextInt(8) > 0
                        ? new Command.Fix(now)
                        : limit == null
                                ? new Command.Limit(now + 25 + random.nextInt(10), otherId, URLS)
                                : new Command.Confirm(limit.tick(), otherId);
            case HANDED_OVER ->
                limit != null && tenure(other).firstTick() == limit.tick()
                        ? new Command.Follow(limit.tick(), otherId)
                        : Command.NOTHING;
            case FOLLOWING ->
                others != null && tenure(other).role() == Role.HANDED_OVER
                        ? new Command.TakeOver(others.tick(), 0, 0, 0, false)
                        : new Command.Copied(otherId, fixed(other) - 2, 0, true, 0);
        };
    }
}
