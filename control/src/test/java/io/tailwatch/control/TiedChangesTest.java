package io.tailwatch.control;

import static io.tailwatch.control.Rides.end;
import static io.tailwatch.control.Rides.start;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Change;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Sequence;
import io.tailwatch.model.StandingQuery;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which rider stands after changes of two times, while copies come early, ticks pass and the state is restored. */
class TiedChangesTest {
    private static final long NOW = 1_800_000_000;

    private final AppliedLog log = new AppliedLog(Schedule.WALL).atSecond(NOW);
    private long tick = NOW;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 5})
    void theRiderIsThatOfSomePartitionsLastChangeOfTheNewestTime(int partitions) {
        Random random = new Random(partitions);
        for (int ride = 0; ride < 300; ride++) {
            List<Change> arriving = new ArrayList<>();
            Map<Integer, Change> lasts = new HashMap<>();
            for (int offset = random.nextInt(7); offset < 8; offset++) {
                int partition = random.nextInt(partitions);
                boolean isNewest = offset == 7 || random.nextInt(4) > 0;
                long time = isNewest ? NOW : NOW - 1;
                Change change = (random.nextInt(4) == 0 ? end("" + ride, time) : start("" + ride, "" + offset, time))
                        .at(new Sequence(partition, offset));
                arriving.addAll(Collections.nCopies(1 + random.nextInt(2), change));
                if (isNewest) {
                    lasts.put(partition, change);
                }
            }
            Collections.shuffle(arriving, random);
            for (Change change : arriving) {
                tick += random.nextInt(10) / 9;
                log.change(tick, change);
                if (random.nextInt(20) == 0) {
                    log.state = log.restored().state;
                }
            }

            Optional<StandingQuery> standing = Rides.standing(log, ride);
            List<Long> riders = lasts.values().stream()
                    .map(Change::query)
                    .filter(Objects::nonNull)
                    .map(Query::rider)
                    .toList();
            assertThat(standing.isPresent()).as("%s", arriving).isEqualTo(riders.size() == lasts.size());
            standing.ifPresent(query ->
                    assertThat(query.query().rider()).as("%s", arriving).isIn(riders));
        }
    }
}
