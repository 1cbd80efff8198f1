package io.tailwatch.gateway.http.results;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.gateway.http.EventStream;
import io.tailwatch.gateway.http.TestGateway;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.transport.Member;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class RoomForResumesTest {
    @Test
    void aFullClusterRefusesANewStreamAndTakesOneThatResumes() throws IOException {
        try (var api = new TestGateway(Schedule.MANUAL)) {
            int most = TestGateway.MAX_CONNECTIONS * 4 / 5;
            for (int id = 1; id <= 2; id++) {
                api.cluster.members.add(new Member(id, "127.0.0.1", 1, 2));
                api.cluster.announce(
                        id + " streams",
                        new ByteWriter(0)
                                .unsigned(most)
                                .unsigned(most)
                                .unsigned(0)
                                .toArray());
            }
            api.cluster.book.close(4).join();
            TestGateway.await("it has heard the others", () -> api.gauge("tailwatch.streams.room") == 0);

            api.get("/v1/feeds/a/results").assertRefused(429, "room for those of a lost server");
            try (EventStream resumed = api.stream("/v1/feeds/a/results", "Last-Event-ID", "3")) {
                assertThat(resumed.nextSummary()).isEqualTo("4 []");
            }
        }
    }
}
