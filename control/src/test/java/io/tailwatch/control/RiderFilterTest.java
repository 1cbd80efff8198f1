package io.tailwatch.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RiderFilterTest {
    private final RiderFilter filter = new RiderFilter();

    private static QueryTable adding(QueryTable table, long rider, long tick) {
        return table.adding(new Query(rider, rider, 1, "app", List.of(), Query.AT_ONCE, tick + 5), 1, tick, -1);
    }

    private long strangersPassing(QueryTable table) {
        return new Random(2)
                .longs(10_000, 0, Long.MAX_VALUE)
                .filter(vehicle -> filter.mayHave(table, vehicle))
                .count();
    }

    @Test
    void everyRiderPassesAndFewOthersWhileRidesComeAndGo() {
        Random random = new Random(1);
        List<QueryTable> byTick = new ArrayList<>();
        QueryTable table = QueryTable.EMPTY;
        for (int tick = 0; tick < 200; tick++) {
            for (int starts = tick == 150 ? 30_000 : random.nextInt(300); starts > 0; starts--) {
                table = adding(table, random.nextLong(Long.MAX_VALUE), tick);
            }
            table = table.fixing(tick).forgettingEndedBefore(tick, tick, Integer.MAX_VALUE, (_, _) -> {});
            byTick.add(table);
            // Another thread may ask with an older table.
            for (int asked : new int[] {tick, Math.max(0, tick - random.nextInt(10))}) {
                QueryTable shown = byTick.get(asked);
                List<Long> riders = new ArrayList<>();
                shown.forEachRider(asked, riders::add);
                assertThat(riders).allMatch(rider -> filter.mayHave(shown, rider));
                assertThat(strangersPassing(shown)).isLessThan(50);
            }
        }
    }

    @Test
    void followingAChangeVisitsOnlyItsNeighbours() {
        QueryTable before = new QueryTable(LongStream.range(0, 50_000)
                .mapToObj(id -> StoredQuery.of(Query.of(id, id, 1), 0, 1, id % 100, Query.FOREVER, false))
                .toList());
        List<Long> visited = new ArrayList<>();
        adding(before, 77_777, 50).forEachRiderAddedSince(before, visited::add);
        assertThat(visited).contains(77_777L).hasSizeLessThan(100);
    }
}
