package io.tailwatch.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.control.QueryBook.ChangeException.Kind;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.Json;
import java.nio.charset.StandardCharsets;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One rider has room for a hundred queries. */
class CrowdedRiderTest {
    private static final QueryCost COST = new QueryCost(90, 1, 0, 0);
    private static final long RIDER = 7;

    private final AppliedLog log = new AppliedLog(Schedule.WALL);

    @BeforeEach
    void limit() {
        log.limit = new QueryLimit(Long.MAX_VALUE, COST, new QueryLimit.OfRider(10_000, COST));
    }

    private static Query[] queries(long from, long to, LongUnaryOperator riderOf) {
        return LongStream.range(from, to)
                .mapToObj(id -> Query.of(id, riderOf.applyAsLong(id), 10))
                .toArray(Query[]::new);
    }

    @Test
    void itsNextQueryIsRefusedUntilOneEndsAndNobodyElsesIs() {
        assertThat(log.add(10, queries(0, 101, _ -> RIDER)).refusal()).isEqualTo(Kind.TOO_MANY);
        assertThat(log.add(10, queries(0, 100, _ -> RIDER)).refusal()).isNull();
        assertThat(log.add(10, Query.of(100, RIDER, 10)).refusal()).isEqualTo(Kind.TOO_MANY);
        assertThat(log.restored()
                        .apply(log.adding(10, Query.of(100, RIDER, 10)))
                        .refusal())
                .isEqualTo(Kind.TOO_MANY);

        log.end(10, 0);
        assertThat(log.add(15, Query.of(100, RIDER, 10)).refusal()).isNull();
        assertThat(log.add(15, queries(1000, 11_000, id -> id)).refusal()).isNull();
    }

    @Test
    void anEarlierReleasesEntryHasNoSuchLimit() {
        byte[] logged = """
                {"max_bytes":1000000,"bytes_per_query":1,"bytes_per_k":1,"max_table_bytes":1000000}""".getBytes(StandardCharsets.UTF_8);
        log.limit = Json.read(logged, QueryLimit.class);

        assertThat(log.limit).isEqualTo(new QueryLimit(1_000_000, 1, 1, 1_000_000));
        assertThat(log.add(10, queries(0, 1000, _ -> RIDER)).refusal()).isNull();
    }
}
