package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.model.Schedule;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementTest {
    private static final Schedule SCHEDULE = Schedule.WALL;
    private static final long FROM_KAFKA_TO_THE_CLUSTER_MILLIS = 200;

    private record Upload(long madeMillis, long writtenMillis) {}

    private static Placement placement(Map<String, String> settings) {
        return Placement.of(Records.settings(PositionsSink.definition(), settings));
    }

    private static Position position(long madeMillis, long timestamp) {
        var record = new SinkRecord("topic", 0, null, "1", null, "", 0, timestamp, TimestampType.CREATE_TIME);
        return new Position(record, null, 1, madeMillis, null, 3, 10);
    }

    /** In the order in which Kafka gets them, 0.2 to 5 s late. */
    private static List<Upload> uploads(long periodMillis, SplittableRandom random) {
        List<Upload> uploads = new ArrayList<>();
        for (long made = random.nextLong(periodMillis); made < 240_000; made += periodMillis) {
            uploads.add(new Upload(made, made + Math.round(200 * Math.pow(25, random.nextDouble()))));
        }
        uploads.sort(Comparator.comparingLong(Upload::writtenMillis));
        return uploads;
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void nearlyAllOvertakingUploadsCountAndNoDeviceGoesBack(boolean hasAppendTimes) {
        Placement placement = placement(Map.of(PositionsSink.MAX_AGE_MS, "6000"));
        SplittableRandom random = new SplittableRandom(7);
        int uploaded = 0;
        int counted = 0;
        for (int phone = 0; phone < 500; phone++) {
            Map<Long, Long> madeByTick = new TreeMap<>();
            for (Upload upload : uploads(1000L * (1 + phone % 5), random)) {
                Position position =
                        position(upload.madeMillis, hasAppendTimes ? upload.writtenMillis : upload.madeMillis);
                long tick = placement.tickOf(position, SCHEDULE);
                if (!placement.isTooOld(position, SCHEDULE)
                        && tick > SCHEDULE.lastClosedAt(upload.writtenMillis + FROM_KAFKA_TO_THE_CLUSTER_MILLIS)) {
                    madeByTick.putIfAbsent(tick, upload.madeMillis);
                }
                uploaded++;
            }
            assertThat(List.copyOf(madeByTick.values())).isSorted();
            counted += madeByTick.size();
        }
        assertThat((double) counted / uploaded).isGreaterThan(0.975);
    }

    @Test
    void theUsualHoldFollowsTheGreatestAgeUpToFourSeconds() {
        assertThat(placement(Map.of())).isEqualTo(new Placement(0, 0));
        assertThat(placement(Map.of(PositionsSink.MAX_AGE_MS, "1500"))).isEqualTo(new Placement(1000, 1500));
        assertThat(placement(Map.of(PositionsSink.MAX_AGE_MS, "60000"))).isEqualTo(new Placement(4000, 60_000));
    }

    @Test
    void theOldSettingForLatePositionsIsRefusedWithItsSuccessorsName() {
        assertThatThrownBy(() -> placement(Map.of(PositionsSink.CARRY_MS, "6000")))
                .hasMessageContainingAll(PositionsSink.CARRY_MS, PositionsSink.MAX_AGE_MS);
    }
}
