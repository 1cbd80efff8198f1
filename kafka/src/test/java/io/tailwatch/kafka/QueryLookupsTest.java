package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.Query;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueryLookupsTest {
    /** The even ids under 2,000 stand. A page of the listing settles those that are asked for among 400 ids. */
    @ParameterizedTest
    @CsvSource({"1, 1000, 0", "1, 450, 51", "9, 200, 155", "1, 99, 99"})
    void manyIdsAreReadFromTheListingWhileThatSavesRequests(int step, int count, int looks) throws Exception {
        List<Long> ids = LongStream.range(0, count).map(i -> i * step).boxed().toList();
        try (StubCluster cluster = new StubCluster(1000, 500);
                TailwatchClient client =
                        cluster.settings(RidesSink.definition(), Map.of()).newClient(Duration.ofMinutes(1));
                QueryLookups lookups = new QueryLookups(client)) {
            LongStream.range(0, 1000).forEach(i -> cluster.queries.addOverHttp(Query.of(2 * i, 1, 1)));

            assertThat(lookups.standing(ids.stream(), 0))
                    .containsOnlyKeys(ids.stream().filter(id -> id % 2 == 0).toList());
            assertThat(cluster.queries.looks()).isEqualTo(looks);
        }
    }
}
