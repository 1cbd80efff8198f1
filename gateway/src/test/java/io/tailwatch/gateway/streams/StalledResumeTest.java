package io.tailwatch.gateway.streams;

import static io.tailwatch.gateway.streams.SteppedGateway.START;
import static io.tailwatch.gateway.streams.SteppedGateway.WALL;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tailwatch.gateway.http.FakeCluster;
import io.tailwatch.region.results.ResultSpace;
import io.tailwatch.region.results.TickResults;
import io.tailwatch.transport.Member;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StalledResumeTest {
    @Test
    void aStreamWhoseTickIsPutOffEndsAtOnceWithNoEvent() {
        var gateway = new SteppedGateway(ResultSpace.HEAP_ONLY);
        gateway.add("a", 2, LongStream.range(0, 3));
        gateway.begin(10);
        var streamLoop = gateway.time.newLoop("stalled");
        var stalled = new FakeCluster(WALL, new Member(0, "a", 1, 2)) {
            @Override
            public synchronized void collect(List<TickResults> ticks, Runnable onNews) {
                streamLoop.execute(() -> {
                    ticks.forEach(TickResults::putOff);
                    onNews.run();
                });
            }
        };
        var streams = new Streams(
                gateway.platform,
                streamLoop,
                WALL,
                gateway.cluster,
                gateway.cluster.book,
                stalled,
                stalled,
                1,
                new SimpleMeterRegistry());
        SteppedGateway.Client client = gateway.new Client();

        var _ = streams.open(
                        new SubscriptionRequest(
                                new Subject.Feed("a"), Format.BINARY, OptionalLong.of(START - 5), 15_000),
                        client)
                .orElseThrow();
        gateway.pass(100);

        assertThat(client.events).isEmpty();
        assertThat(client.ended).isTrue();
    }
}
