package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RideRecordTest {
    private static final long MILLIS = 1_800_000_000_000L;

    @ParameterizedTest
    @ValueSource(longs = {0, 999_999, 999_999_999, 99_999_999_999L})
    void recordsWithNoTimeKeepTheirPartitionsOrderAtAnyOffset(long offset) {
        assertThat(RideRecord.asOf(MILLIS, offset + 1)).isGreaterThan(RideRecord.asOf(MILLIS, offset));
        assertThat(RideRecord.asOf(MILLIS + 1, offset + 1)).isGreaterThan(RideRecord.asOf(MILLIS, offset));
    }
}
