package io.tailwatch.gateway.http.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.LogReader;
import io.tailwatch.client.ShardStream;
import io.tailwatch.gateway.http.TestGateway;
import io.tailwatch.log.lease.Enlistment;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.ShardTick;
import io.tailwatch.model.wire.LogDescription;
import io.tailwatch.model.wire.ShardTickCodec;
import io.tailwatch.roads.Point;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LogApiTest {
    @AutoClose
    private final TestGateway api = new TestGateway(Schedule.MANUAL);

    @AutoClose
    private final LogReader reader = new LogReader(
            ClientOptions.of(List.of(URI.create(api.parts.self().url(false)))).withGiveUpAfter(Duration.ofMillis(500)));

    private List<String> read(int shard, long from, long until) throws InterruptedException {
        List<String> ticks = new ArrayList<>();
        try (ShardStream stream = reader.open(reader.describe(), shard, from, until)) {
            for (var tick = stream.next(); tick.isPresent(); tick = stream.next()) {
                ticks.add(tick.get().tick() + " " + tick.get().mark());
            }
        }
        return ticks;
    }

    private void handOverAt(long tick) {
        api.cluster.book.tenure =
                new Tenure(Tenure.Role.HANDED_OVER, 0, 0, new Tenure.Limit(tick, "next", List.of("http://next"), true));
    }

    @Test
    void givesAShardsTicksAsTheyAreSealedAlsoWhenItIsUnready() throws InterruptedException {
        api.cluster.ready = false;
        long[] vehicles = LongStream.range(0, PositionBatch.MAX_SIZE + 5).toArray();
        api.cluster
                .save(
                        5,
                        vehicles,
                        LongStream.of(vehicles)
                                .map(id -> Point.of(0, (int) id % 1000))
                                .toArray())
                .join();
        api.cluster.book.fix(5);
        assertThat(api.get("/v1/log").json().at("/tenure/role").asText()).isEqualTo("owning");
        LogDescription log = reader.describe();
        assertThat(List.of(log.shards(), log.fixedThrough(), log.lineage())).isEqualTo(List.of(2, 5L, "test"));

        try (ShardStream stream = reader.open(log, 0, 5, Query.FOREVER)) {
            ShardTick first = stream.next().orElseThrow();
            assertThat(first.batches()).map(PositionBatch::size).containsExactly(PositionBatch.MAX_SIZE, 5);
            PositionBatch all = PositionBatch.join(5, first.batches());
            assertThat(LongStream.of(all.vehicles()).sorted().toArray()).isEqualTo(vehicles);
            for (int i = 0; i < all.size(); i += 997) {
                assertThat(List.of(all.edgeIds()[i], all.offsetsDm()[i]))
                        .containsExactly(17, (int) all.vehicles()[i] % 1000);
            }
            api.cluster.book.fix(6);
            assertThat(stream.next()).hasValue(new ShardTick(6, ShardTick.Mark.WHOLE, List.of()));
        }
    }

    @Test
    void tellsGoneFromAwayAndGoesOnPastBoth() throws InterruptedException {
        api.cluster.book.fix(1000);
        api.cluster.secondShardIsAwayThrough = 998;
        long oldest = 1000 - Schedule.KEPT_TICKS;

        assertThat(read(0, 0, oldest)).containsExactly(oldest - 1 + " GONE", oldest + " WHOLE");
        assertThat(read(1, 990, 999)).containsExactly("998 AWAY", "999 WHOLE");
        assertThat(read(1, 990, 992)).containsExactly("992 AWAY");
    }

    @Test
    void givesWhatIsLeftOfALostGenerationOnlyOnRequestAndMarksIt() throws InterruptedException, IOException {
        api.cluster.book.fix(1000);
        api.cluster.secondShardIsAwayThrough = 991;

        assertThat(ticksOf("/v1/log/shards/1?from=985&until=992&partial=true", 985))
                .containsExactly("989 AWAY 0", "990 PART 1", "991 AWAY 0", "992 WHOLE 0");
        assertThat(ticksOf("/v1/positions?from=990&until=992&partial=true", 990))
                .containsExactly("990 PART 1", "991 PART 0", "992 WHOLE 0");
        assertThat(read(1, 985, 992)).containsExactly("991 AWAY", "992 WHOLE");
        api.get("/v1/positions?from=990").assertRefused(503, "away");
    }

    private List<String> ticksOf(String path, long from) throws IOException {
        List<String> ticks = new ArrayList<>();
        try (InputStream in = api.uri(path).toURL().openStream()) {
            var body = new ByteArrayInputStream(in.readAllBytes());
            var codec = new ShardTickCodec(body);
            for (long next = from; body.available() > 0; ) {
                ShardTick tick = codec.read(next);
                ticks.add(tick.tick() + " " + tick.mark() + " " + tick.batches().size());
                next = tick.tick() + 1;
            }
        }
        return ticks;
    }

    @Test
    void aClusterWhoseLeaseHasRunOutStillListsTheQueriesOfItsOwnTicks() {
        try (TestGateway replaced = new TestGateway(Schedule.WALL)) {
            replaced.cluster.now = 1_000_000;
            replaced.cluster.book.tenure = new Tenure(
                    Tenure.Role.OWNING, 0, 0, null, null, new Enlistment("next", List.of(), 1, 900, true, 0, false));

            replaced.get("/v1/queries").assertRefused(503, "lease has run out");
            assertThat(replaced.get("/v1/queries/history").json().has("queries"))
                    .isTrue();
        }
    }

    @Test
    void whatASuccessorNeverGotIsNotPassedOffAsEmpty() throws InterruptedException {
        api.cluster.book.fix(20);
        api.cluster.book.tenure = new Tenure(Tenure.Role.OWNING, 10, 10, null);

        assertThat(read(0, 5, 10)).containsExactly("9 GONE", "10 WHOLE");
        api.get("/v1/positions?from=9").assertRefused(404, "only from tick 10");
    }

    private void forceAt20WithCopiesOf11And12() {
        api.cluster.book.fix(25);
        var copy = new Tenure.Copy("old", List.of(), 19, true, null, null, false, new Tenure.Span(11, 12));
        api.cluster.book.tenure = new Tenure(Tenure.Role.OWNING, 20, 20, null, copy, null);
    }

    @Test
    void aForcedSuccessorStillGivesWhatItHadCopied() throws InterruptedException {
        forceAt20WithCopiesOf11And12();

        assertThat(read(0, 5, 20)).containsExactly("10 GONE", "11 WHOLE", "12 WHOLE", "19 GONE", "20 WHOLE");
        assertThat(reader.describe().copies()).isEqualTo(new LogDescription.Copies(11, true));
    }

    @Test
    void aStreamEndsAtAHandoverAndNeverPassesToAnotherTenure() throws InterruptedException {
        api.cluster.book.fix(5);
        LogDescription log = reader.describe();
        try (ShardStream stream = reader.open(log, 0, 5, Query.FOREVER)) {
            assertThat(stream.next()).isPresent();
            handOverAt(6);
            assertThat(stream.next()).isEmpty();
        }
        api.get("/v1/positions?from=6").assertRefused(503, "taken over");
        assertThat(api.get("/v1/queries/history").json().path("fixed_through").asLong())
                .isEqualTo(5);

        api.cluster.book.tenure = new Tenure(Tenure.Role.OWNING, 100, 0, null);
        try (ShardStream stream = reader.open(log, 0, 5, Query.FOREVER)) {
            assertThatThrownBy(stream::next).hasMessageContaining("a later tenure");
        }
    }

    @Test
    void placesCountByShardAndAStreamBreaksWithoutAMajority() throws IOException {
        api.get("/v1/log/shards/2?from=0").assertRefused(400, "the shard");
        api.get("/v1/log/shards/0").assertRefused(400, "from is missing");
        List<InputStream> open = new ArrayList<>();
        while (open.size() < 2 * Export.MOST_AT_ONCE) {
            open.add(api.uri("/v1/log/shards/" + open.size() % 2 + "?from=0")
                    .toURL()
                    .openStream());
        }
        api.get("/v1/log/shards/1?from=0").assertRefused(429, "streams of shard 1");

        api.cluster.majority = false;

        open.forEach(in -> assertThatThrownBy(in::readAllBytes).isInstanceOf(IOException.class));
        api.get("/v1/log").assertRefused(503, "majority");
    }
}
