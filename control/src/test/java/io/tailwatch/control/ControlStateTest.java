package io.tailwatch.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.Groups;
import io.tailwatch.control.QueryBook.ChangeException.Kind;
import io.tailwatch.model.Measure;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.Json;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.transport.Member;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ControlStateTest {
    private static Query from(long id, long fromTick, long untilTick) {
        return new Query(id, 5, 10, "feed", List.of(9L), fromTick, untilTick);
    }

    private static void fillTheSpareRoom(AppliedLog log, long tick) {
        log.add(
                -1,
                LongStream.range(0, QueryTable.SPARE_ENDED)
                        .mapToObj(i -> from(1000 + i, tick, tick))
                        .toArray(Query[]::new));
    }

    @Test
    void anEndedQueryOutlastsALongCloseUntilItsRoomIsNeeded() {
        AppliedLog log = new AppliedLog(Schedule.MANUAL);
        log.add(-1, from(1, 0, 20));
        log.apply(new Command.Fix(1500));
        log.apply(new Command.Publish(1500, null));

        assertThat(log.at(20)).containsExactly(from(1, 0, 20));
        assertThat(log.add(-1, from(1, 0, 20)).ticks()).containsExactly(0, 20);
        assertThat(log.add(-1, Query.of(1, 6, 10)).ticks()).containsExactly(1501, Query.FOREVER);
        assertThat(log.at(20)).hasSize(1);

        fillTheSpareRoom(log, 1501);
        assertThat(log.at(20)).isEmpty();
        assertThat(log.at(1502)).containsExactly(Query.of(1, 6, 10));
    }

    @Test
    void queriesWithExtremeValuesSurviveTheCodec() {
        List<Query> queries = List.of(
                Query.of(Long.MAX_VALUE, 0, 1),
                from(0, 0, 0),
                Query.of(7, Long.MAX_VALUE, 100),
                from(Long.MAX_VALUE - 1, 5, Query.FOREVER));
        assertThat(QueryCodec.decode(QueryCodec.encode(queries))).isEqualTo(queries);
    }

    @Test
    void aQueryStartsAfterTheFixedTicksAndARepeatChangesNothing() {
        AppliedLog log = new AppliedLog(Schedule.WALL);
        assertThat(log.add(100, Query.of(1, 5, 10), from(2, 50, 200), from(3, 150, 200))
                        .ticks())
                .containsExactly(101, Query.FOREVER, 101, 200, 150, 200);
        assertThat(log.add(110, Query.of(1, 5, 10)).ticks()).containsExactly(101, Query.FOREVER);
        assertThat(log.at(100)).isEmpty();
        assertThat(log.at(149)).hasSize(2);
    }

    @Test
    void theLargestRequestFitsOneEntry() {
        long huge = Long.MAX_VALUE - 1;
        List<Long> exclude = LongStream.range(0, 16).mapToObj(i -> huge - i).toList();
        // Each is written as its difference from the one before, and a feed's name only once.
        List<Query> queries = LongStream.range(0, Query.MAX_PER_REQUEST)
                .mapToObj(i -> {
                    long far = i % 2 == 0 ? huge - i : i;
                    String feed = ("%0" + Query.MAX_FEED_BYTES + "d").formatted(i);
                    return new Query(far, huge, Query.MAX_K, feed, exclude, far, far).by(Measure.TRAIL);
                })
                .toList();
        assertThat(Json.write(new Command.AddQueries(
                                huge, QueryCodec.encode(queries), huge, new QueryLimit(huge, huge, huge), true, huge))
                        .length)
                .isLessThan(Groups.MAX_ENTRY_BYTES - 1024);
    }

    @Test
    void aConflictAddsNoneOfTheRequest() {
        AppliedLog log = new AppliedLog(Schedule.WALL);
        log.add(100, Query.of(1, 5, 10));
        assertThat(log.add(100, Query.of(2, 5, 10), Query.of(1, 6, 10)).refusal())
                .isEqualTo(Kind.CONFLICT);
        assertThat(log.add(100, Query.of(3, 5, 10), Query.of(3, 6, 10)).refusal())
                .isEqualTo(Kind.CONFLICT);
        assertThat(log.at(101)).containsExactly(Query.of(1, 5, 10));
    }

    @Test
    void aDeletedIdCanBeUsedAgainWhileItsOldTicksStay() {
        AppliedLog log = new AppliedLog(Schedule.WALL);
        log.add(100, Query.of(1, 5, 10));
        assertThat(log.end(105, 1).lastEnded()).isEqualTo(new StandingQuery(Query.of(1, 5, 10), 101, 105, 1));
        assertThat(log.end(107, 1).lastEnded()).isEqualTo(new StandingQuery(Query.of(1, 5, 10), 101, 105, 1));
        log.add(107, Query.of(1, 6, 10));
        fillTheSpareRoom(log, 500);
        AppliedLog copy = log.restored();
        for (AppliedLog either : List.of(log, copy)) {
            assertThat(either.at(105)).containsExactly(Query.of(1, 5, 10));
            assertThat(either.at(106)).isEmpty();
            either.apply(new Command.Fix(1000));
            assertThat(either.at(105)).as("just after an outage").hasSize(1);
            LongStream.range(1001, 1130).forEach(tick -> either.apply(new Command.Fix(tick)));
            assertThat(either.at(105)).isEmpty();
            assertThat(either.at(1000)).containsExactly(Query.of(1, 6, 10));
        }
        assertThat(copy.state.version()).isEqualTo(log.state.version());
    }

    @Test
    void onTheManualClockTheFirstNamedTickIsCurrentUntilAClose() {
        AppliedLog log = new AppliedLog(Schedule.MANUAL);
        log.apply(new Command.Name(40, 2));
        log.apply(new Command.Name(10, 100));
        assertThat(log.add(-1, Query.of(1, 5, 10), from(2, 20, 90)).ticks()).containsExactly(40, Query.FOREVER, 20, 90);
        log.apply(new Command.Fix(45));
        assertThat(log.add(-1, Query.of(3, 5, 10), from(4, 20, 90)).ticks()).containsExactly(46, Query.FOREVER, 46, 90);
    }

    @Test
    void aMapNumberIsUsedOnceAndARecoveryMapStandsForAllTicks() {
        AppliedLog log = new AppliedLog(Schedule.WALL);
        log.apply(new Command.Plan(new MapPlan(0, RegionMap.even(1, new int[] {0, 1, 2})), true));
        log.apply(new Command.Plan(new MapPlan(50, RegionMap.even(2, new int[] {0, 1, 2, 3})), false));
        log.apply(new Command.Plan(new MapPlan(40, RegionMap.even(2, new int[] {0})), true));
        assertThat(log.state.clusterState().planFor(49).orElseThrow().map().number())
                .isEqualTo(1);
        assertThat(log.state.clusterState().planFor(50).orElseThrow().map().servers())
                .hasSize(4);
        log.apply(new Command.Plan(new MapPlan(45, RegionMap.even(3, new int[] {0, 1})), true));
        assertThat(log.state.clusterState().planFor(10).orElseThrow().map().number())
                .isEqualTo(3);
    }

    @Test
    void zonesAreGivenToAllServersAtOnceAndOutliveACheckpoint() {
        AppliedLog log = new AppliedLog(Schedule.WALL);
        Member joiner = new Member(4, "127.0.0.1", 1, 2);
        assertThat(log.apply(new Command.AddMember(joiner.inZone("a"))).refusal())
                .isEqualTo(Kind.CONFLICT);
        assertThat(log.apply(new Command.SetZones(Map.of(0, "a"))).refusal()).isEqualTo(Kind.CONFLICT);
        log.apply(new Command.SetZones(Map.of(0, "a", 1, "b", 2, "c", 3, "a")));
        assertThat(log.apply(new Command.AddMember(joiner)).refusal()).isEqualTo(Kind.CONFLICT);
        log.apply(new Command.AddMember(joiner.inZone("b")));
        assertThat(ControlState.restore(log.state.snapshot(), false)
                        .clusterState()
                        .membership()
                        .members())
                .extracting(Member::zone)
                .containsExactly("a", "b", "c", "a", "b");
    }

    @Test
    void aJoinerNeedsASmallIdAndItsOwnAddressButWhatAnEarlierReleaseAddedStays() {
        AppliedLog log = new AppliedLog(Schedule.WALL);
        Member large = new Member(1_000_000_000, "far", 1, 2);
        Member joiner = new Member(4, "near", 1, 2).withJoining(true);
        assertThat(log.apply(new Command.AddMember(large.withJoining(true))).refusal())
                .isEqualTo(Kind.CONFLICT);
        log.apply(new Command.AddMember(large));
        log.apply(new Command.AddMember(joiner));
        assertThat(log.apply(new Command.AddMember(new Member(5, "NEAR", 2, 3).withJoining(true)))
                        .refusal())
                .isEqualTo(Kind.CONFLICT);
        assertThat(ControlState.restore(log.state.snapshot(), false)
                        .clusterState()
                        .membership()
                        .members())
                .endsWith(joiner, large);

        log.apply(new Command.CountMember(4));
        assertThat(log.apply(new Command.AddMember(joiner)).refusal())
                .as("a repeat")
                .isNull();
        assertThat(log.state.clusterState().membership().members()).endsWith(joiner.withJoining(false), large);
    }

    @Test
    void twoRetirementsInARowCannotLeaveFourServersForFiveReplicas() {
        AppliedLog log = new AppliedLog(Schedule.WALL);
        for (int id = 4; id < 6; id++) {
            log.apply(new Command.AddMember(new Member(id, "host-" + id, 7400, 7401)));
        }

        assertThat(log.apply(new Command.RetireMember(0, 5)).refusal()).isNull();
        assertThat(log.apply(new Command.RetireMember(1, 5)).refusal()).isEqualTo(Kind.CONFLICT);
    }

    @Test
    void aRetiredIdIsNotUsedAgainAndThreeServersRemain() {
        AppliedLog log = new AppliedLog(Schedule.WALL);
        log.apply(new Command.RetireMember(3));
        assertThat(log.apply(new Command.RetireMember(2)).refusal()).isEqualTo(Kind.CONFLICT);
        log.apply(new Command.RemoveMember(3));
        assertThat(log.state.clusterState().membership().members()).isEqualTo(AppliedLog.MEMBERS.subList(0, 3));
        assertThat(log.apply(new Command.AddMember(AppliedLog.MEMBERS.get(3))).refusal())
                .isEqualTo(Kind.CONFLICT);
    }

    @Test
    void anIdThatRanOutIsFreeAtOnceWhileItsOldTicksStay() {
        AppliedLog log = new AppliedLog(Schedule.WALL);
        Query ranOut = from(1, 101, 105);
        Query next = Query.of(1, 6, 10);
        log.add(100, ranOut);
        assertThat(log.add(104, next).refusal()).as("with a tick to go").isEqualTo(Kind.CONFLICT);
        assertThat(log.add(106, ranOut).ticks()).as("a repeat").containsExactly(101, 105);
        assertThat(log.add(106, ranOut, next).refusal()).as("both at once").isEqualTo(Kind.CONFLICT);
        Command delayedRepeat = log.adding(106, ranOut);

        assertThat(log.add(106, next).ticks()).containsExactly(107, Query.FOREVER);
        assertThat(log.apply(delayedRepeat).refusal()).isEqualTo(Kind.CONFLICT);
        assertThat(log.restored().lives(1))
                .containsExactly(
                        new StandingQuery(ranOut, 101, 105, 1), new StandingQuery(next, 107, Query.FOREVER, 5));
    }

    @Test
    void anEarlierReleasesEntryIsStillRefusedAnIdThatRanOut() {
        AppliedLog log = new AppliedLog(Schedule.WALL);
        log.add(100, from(1, 101, 105));
        String entry = """
                {"v1":"AddQueries","now_tick":%d,"queries":"%s","unchanged_since":%d,
                "limit":{"max_bytes":1000000,"bytes_per_query":0,"bytes_per_k":0}}""";
        String next = Base64.getEncoder().encodeToString(QueryCodec.encode(List.of(Query.of(1, 6, 10))));

        assertThat(log.apply(entry.formatted(209, next, 1).getBytes(UTF_8)).refusal())
                .isEqualTo(Kind.CONFLICT);
        assertThat(log.apply(entry.formatted(210, next, 2).getBytes(UTF_8)).refusal())
                .isNull();
    }

    @Test
    void aRewindHoldsThePublishedTickUntilTheRegionsHaveComeBackToIt() {
        AppliedLog manual = new AppliedLog(Schedule.MANUAL);
        manual.apply(new Command.Plan(new MapPlan(0, RegionMap.even(1, new int[] {0})), true));
        manual.apply(new Command.Fix(500));
        manual.apply(new Command.Publish(300, 1L));
        manual.apply(new Command.Rewind(300 - Schedule.RECOMPUTABLE_TICKS - 1));
        assertThat(manual.state.clusterState().firstUnfinished())
                .as("the log no longer has it")
                .isEqualTo(301);

        manual.apply(new Command.Rewind(250));
        manual.apply(new Command.Rewind(250));
        manual.apply(new Command.Publish(400, 1L));
        ClusterState rewound = manual.restored().state.clusterState();
        assertThat(rewound.firstUnfinished()).isEqualTo(250);
        assertThat(rewound.published()).isEqualTo(300);
        assertThat(rewound.planFor(250).orElseThrow().map().number()).isEqualTo(2);

        manual.apply(new Command.Publish(270, 2L));
        assertThat(manual.state.clusterState().firstUnfinished()).isEqualTo(271);
        assertThat(manual.state.clusterState().published()).isEqualTo(300);
        manual.apply(new Command.Publish(302, 2L));
        assertThat(manual.state.clusterState().firstUnfinished()).isEqualTo(303);
        assertThat(manual.state.clusterState().published()).isEqualTo(302);
    }
}
