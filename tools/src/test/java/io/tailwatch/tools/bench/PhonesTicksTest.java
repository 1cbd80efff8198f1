package io.tailwatch.tools.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.client.TickChooser;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Schedule;
import io.tailwatch.simulator.Phones;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The client's choice of ticks, for the simulator's phones. */
class PhonesTicksTest {
    private static final int PHONES = 500;
    private static final int TICKS = 240;
    private static final long MAX_AGE_MILLIS = 1000 * Phones.MAX_AGE_TICKS;

    @ParameterizedTest
    @CsvSource({"false, 0.995, 3.6", "true, 0.95, 4.1"})
    void nearlyEveryUploadCountsAndNoVehicleGoesBack(boolean overlap, double leastShare, double mostSecondsOld) {
        Phones phones = new Phones(1000, overlap, 7);
        List<Phones.Upload> uploads = LongStream.range(0, TICKS)
                .mapToObj(tick -> new PositionBatch(
                        tick, LongStream.range(0, PHONES).toArray(), new int[PHONES], new int[PHONES]))
                .flatMap(tick -> phones.uploads(tick).stream())
                .sorted(Comparator.comparingLong(Phones.Upload::arrivalMillis))
                .toList();
        TickChooser chooser = new TickChooser(Duration.ofMillis(MAX_AGE_MILLIS));
        List<NavigableMap<Long, Long>> madeByTick = Stream.<NavigableMap<Long, Long>>generate(TreeMap::new)
                .limit(PHONES)
                .toList();

        for (Phones.Upload upload : uploads) {
            long tick = chooser.choose(upload.index(), upload.madeMillis(), Schedule.WALL, upload.arrivalMillis());
            if (tick > Schedule.WALL.lastClosedAt(upload.arrivalMillis())
                    && Schedule.WALL.allowsAge(tick, upload.madeMillis(), MAX_AGE_MILLIS)) {
                assertThat(madeByTick.get(upload.index()).put(tick, upload.madeMillis()))
                        .isNull();
            }
        }

        madeByTick.forEach(phone -> assertThat(List.copyOf(phone.values())).isSorted());
        double share = (double) madeByTick.stream().mapToInt(NavigableMap::size).sum() / uploads.size();
        double meanSecondsOld = madeByTick.stream()
                        .flatMapToLong(phone -> LongStream.range(20, TICKS)
                                .map(tick -> Schedule.WALL.closeMillis(tick)
                                        - phone.floorEntry(tick).getValue()))
                        .average()
                        .orElseThrow()
                / 1000;
        assertThat(share).isGreaterThan(leastShare);
        assertThat(meanSecondsOld).isLessThan(mostSecondsOld);
    }
}
