package io.tailwatch.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.log.Retention;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EndedQueriesTest {
    @Test
    void aBusyClusterKeepsThemWhileItsLogHasTheirTicks() {
        AppliedLog first = new AppliedLog(Schedule.WALL);
        first.apply(new Command.KeepEnded(Retention.ticksKept(Schedule.WALL, 60)));
        first.add(
                100,
                LongStream.range(10, 10 + QueryTable.SPARE_ENDED)
                        .mapToObj(id -> new Query(id, id, 1, "booked", List.of(), 9000, 9600))
                        .toArray(Query[]::new));
        first.add(100, Query.of(7, 5, 10));
        first.end(110, 7);
        AppliedLog log = first.restored();

        LongStream.rangeClosed(111, 110 + 225).forEach(tick -> log.apply(new Command.Fix(tick)));
        assertThat(log.lives(7)).hasSize(1);
        LongStream.rangeClosed(336, 360).forEach(tick -> log.apply(new Command.Fix(tick)));
        assertThat(log.lives(7)).isEmpty();
    }
}
