package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RideHistoryTest {
    private static final RideMark.Sink SINK = new RideMark.Sink("rides", "kafka");

    private static RideMark timed(boolean ends, long millis, long offset) {
        return new RideMark("r", ends, millis, true, "t", 0, offset, 1000 + offset, null, SINK, null, null);
    }

    private static RideMark untimed(boolean ends, long timestamp, long offset) {
        return new RideMark("r", ends, timestamp, false, "t", 0, offset, timestamp, null, SINK, null, null);
    }

    private static RideMark latestOf(RideMark... delivered) {
        RideHistory history = new RideHistory(SINK);
        Stream.of(delivered).forEach(mark -> history.note(history.rank(mark)));
        List<RideMark> latest =
                Stream.of(delivered).distinct().filter(history::isLatest).toList();
        assertThat(latest).hasSize(1);
        return latest.get(0);
    }

    private static void assertOrder(RideMark first, RideMark second) {
        assertThat(latestOf(first, second)).isEqualTo(second);
        assertThat(latestOf(first, second, first)).isEqualTo(second);
    }

    @Test
    void statedTimesComeBeforeOffsets() {
        assertOrder(timed(false, 10, 9), timed(true, 20, 5));
        assertThat(latestOf(timed(true, 20, 5), timed(false, 10, 9)).ends()).isTrue();
    }

    @Test
    void offsetsComeBeforeProducersClocks() {
        assertOrder(untimed(false, 20, 1), untimed(true, 10, 2));
        assertOrder(untimed(false, 20, 1), timed(true, 10, 2));
        assertOrder(timed(false, 20, 1), untimed(true, 10, 2));
        assertOrder(untimed(true, 20, 1), timed(false, 10, 2));
        assertThat(latestOf(untimed(false, 900, 0), timed(true, 10, 1), timed(false, 11, 2))
                        .ends())
                .isFalse();
    }

    @Test
    void howeverFarBackAStatedTimeIs() {
        assertOrder(untimed(false, 86_400_000, 1), timed(true, 10, 2));
        assertOrder(untimed(true, 86_400_000, 1), timed(false, 10, 2));
    }

    @Test
    void aBatchOfWhichAnEarlierReleaseMarkedOnlyTheLastEndsAlikeWhenItComesAgain() {
        for (boolean ends : new boolean[] {false, true}) {
            RideHistory history = new RideHistory(SINK);
            history.note(new RideMark("r", ends, 1000, true, "t", 0, 1, null, null, null, null, null));
            history.note(history.rank(untimed(!ends, 1001, 0)));
            RideMark last = timed(ends, 1000, 1);
            history.note(history.rank(last));
            assertThat(history.isLatest(last)).isTrue();
        }
    }

    @Test
    @ExpectedToFail(value = "journal/bug-kafka-old-mark-ties-with-an-end.md", withExceptions = AssertionError.class)
    void alsoIfThatIsAStartInTheMillisecondOfTheEndBeforeIt() {
        RideHistory history = new RideHistory(SINK);
        history.note(new RideMark("r", false, 1000, true, "t", 0, 2, null, null, null, null, null));
        RideMark end = new RideMark("r", true, 1000, true, "t", 0, 1, 1001L, null, SINK, null, 100_000L);
        RideMark nextStart = new RideMark("r", false, 1000, true, "t", 0, 2, 1002L, null, SINK, null, 400_000L);
        Stream.of(timed(false, 500, 0), end, nextStart).forEach(mark -> history.note(history.rank(mark)));
        assertThat(Stream.of(end, nextStart).filter(history::isLatest)).containsExactly(nextStart);
    }

    @Test
    void acrossTopicsAnEndFollowsAStartOfTheSameTime() {
        RideMark start = new RideMark("r", false, 10, false, "starts", 0, 9, 10L, null, SINK, null, null);
        RideMark end = new RideMark("r", true, 10, false, "ends", 0, 1, 10L, null, SINK, null, null);
        assertThat(List.of(latestOf(start, end), latestOf(end, start))).containsOnly(end);
    }

    private static RideMark in(int partition, boolean ends, long millis, long timestamp) {
        return new RideMark(
                "r", ends, millis, millis != timestamp, "t", partition, 0, timestamp, null, SINK, null, null);
    }

    private static void assertOrderHoweverRead(RideMark first, RideMark second) {
        assertOrder(first, second);
        assertThat(List.of(latestOf(second, first), latestOf(second, first, second, first)))
                .containsOnly(second);
    }

    @Test
    void acrossPartitionsTimestampsStandInForOffsets() {
        for (boolean ends : new boolean[] {false, true}) {
            assertOrderHoweverRead(in(1, !ends, 900, 100), in(0, ends, 110, 110));
            assertOrderHoweverRead(in(1, !ends, 100, 100), in(0, ends, 90, 110));
        }
    }

    @Test
    void alsoBetweenStartsOfOneTime() {
        assertOrderHoweverRead(in(1, false, 90, 100), in(0, false, 90, 110));
    }

    @Test
    void alsoInATopicThatIsMadeAnewUnlessTheRideHasEnded() {
        RideMark corrected = in(0, false, 90, 2000);
        assertThat(latestOf(timed(false, 90, 5), corrected, corrected)).isEqualTo(corrected);
        assertThat(latestOf(timed(false, 90, 5), untimed(true, 80, 6), corrected)
                        .ends())
                .isTrue();
    }

    @Test
    void butStatedTimesStillComeFirstAndARepeatRevivesNothing() {
        assertOrderHoweverRead(in(1, false, 10, 110), in(0, true, 20, 100));
        assertThat(latestOf(in(0, false, 90, 100), in(1, true, 110, 110), in(2, false, 90, 120))
                        .ends())
                .isTrue();
    }

    @Test
    void aRepeatedStartRevivesNoRide() {
        assertThat(List.of(
                        latestOf(timed(false, 10, 0), timed(true, 10, 1), timed(false, 10, 2)),
                        latestOf(timed(false, 10, 0), untimed(true, 5, 1), timed(false, 10, 2)),
                        latestOf(timed(false, 10, 0), timed(true, 20, 1), untimed(true, 30, 2), timed(false, 10, 3))))
                .allMatch(RideMark::ends);
    }

    @Test
    void aRepeatedEndEndsNoLaterRide() {
        assertThat(latestOf(timed(true, 10, 0), untimed(false, 5, 1), timed(true, 10, 2))
                        .ends())
                .isFalse();
    }

    @Test
    void aTopicThatIsMadeAnewComesAfterTheOldOne() {
        assertThat(latestOf(untimed(false, 10, 5), untimed(true, 20, 0)).ends()).isTrue();
        assertThat(latestOf(timed(false, 9000, 5), untimed(true, 2000, 0)).ends())
                .isTrue();
        assertThat(latestOf(untimed(false, 10, 0), untimed(true, 11, 1), untimed(false, 20, 0))
                        .ends())
                .isFalse();
    }

    @Test
    void noOrderOfRedeliveryOrOfStoredMarksChangesWhichOfThreeRecordsIsLatest() {
        int kinds = 2 * 2 * 2 * 3;
        for (int code = 0; code < kinds * kinds * kinds; code++) {
            List<RideMark> records =
                    List.of(kind(code % kinds, 0), kind(code / kinds % kinds, 1), kind(code / kinds / kinds, 2));
            RideHistory first = new RideHistory(SINK);
            List<RideMark> stored = new ArrayList<>();
            for (RideMark record : records) {
                stored.add(first.rank(record));
                first.note(stored.get(stored.size() - 1));
            }
            RideMark latest =
                    records.stream().filter(first::isLatest).findFirst().orElseThrow();
            assertThat(records)
                    .noneMatch(other -> latest.stated() && other.stated() && other.millis() > latest.millis());
            for (String order : List.of("012", "021", "102", "120", "201", "210")) {
                RideHistory again = new RideHistory(SINK);
                order.chars().forEach(digit -> again.note(stored.get(digit - '0')));
                order.chars().forEach(digit -> {
                    again.note(again.rank(records.get(digit - '0')));
                    assertThat(again.isLatest(latest))
                            .as(() -> records + " as " + order)
                            .isTrue();
                });
            }
        }
    }

    private static RideMark kind(int code, long offset) {
        long millis = 10L + code / 8;
        return new RideMark(
                "r",
                (code & 1) > 0,
                millis,
                (code & 2) > 0,
                "t",
                (code & 4) / 4,
                offset,
                millis,
                null,
                SINK,
                null,
                null);
    }
}
