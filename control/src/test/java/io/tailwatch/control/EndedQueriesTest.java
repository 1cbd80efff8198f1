package io.tailwatch.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.log.replica.Retention;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EndedQueriesTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 300})
    void aBusyClusterKeepsThemWhileItsLogHasTheirTicks(int moreOpenTicks) {
        var schedule = new Schedule(false, 1000, 500 + 1000L * moreOpenTicks);
        AppliedLog first = new AppliedLog(schedule);
        first.apply(new Command.KeepEnded(Retention.ticksKept(schedule, 60)));
        first.add(
                100,
                LongStream.range(10, 10 + QueryTable.SPARE_ENDED)
                        .mapToObj(id -> new Query(id, id, 1, "booked", List.of(), 9000, 9600))
                        .toArray(Query[]::new));
        first.add(100, Query.of(7, 5, 10));
        first.end(110, 7);
        AppliedLog log = first.restored();

        LongStream.rangeClosed(111, 110 + 225 + moreOpenTicks).forEach(tick -> log.apply(new Command.Fix(tick)));
        assertThat(log.lives(7)).hasSize(1);
        LongStream.rangeClosed(336 + moreOpenTicks, 360 + moreOpenTicks)
                .forEach(tick -> log.apply(new Command.Fix(tick)));
        assertThat(log.lives(7)).isEmpty();
    }
}
