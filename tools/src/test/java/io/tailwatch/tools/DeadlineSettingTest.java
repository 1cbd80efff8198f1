package io.tailwatch.tools;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.control.QueryFile;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.Json;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeadlineSettingTest {
    private static final List<Member> MEMBERS = List.of(new Member(0, "alpha", 7400, 7401));

    private static ClusterSettings settings(@Nullable Long tickMillis, @Nullable Long deadlineMillis) {
        return new ClusterSettings(1, null, null, null, null, tickMillis, null, null, null, null, deadlineMillis);
    }

    @Test
    void theDefaultIsWrittenAsEarlierReleasesReadIt() {
        ClusterConfig config = settings(null, 1000L).newConfig(MEMBERS);

        assertThat(config.format()).isEqualTo(ClusterConfig.FORMAT);
        assertThat(new String(Json.write(config.schedule()), UTF_8))
                .isEqualTo("{\"manual\":false,\"tick_millis\":1000,\"close_delay_millis\":500}");
        assertThat(new String(Json.write(QueryFile.Settings.of(config)), UTF_8)).doesNotContain("slack");
    }

    @Test
    void aLongerOneIsStoredInAFormatThatEarlierReleasesRefuse() {
        ClusterConfig config = Json.read(Json.write(settings(null, 1500L).newConfig(MEMBERS)), ClusterConfig.class);

        assertThat(config.format()).isEqualTo(ClusterConfig.NEWEST_FORMAT);
        assertThat(config.schedule().deadlineMillis(10)).isEqualTo(13_000);
        assertThatThrownBy(() -> settings(null, 1200L).requireAgreement(config, Path.of("marrow")))
                .hasMessageContaining("--deadline-ms 1500, not 1200");
    }

    @ParameterizedTest
    @ValueSource(longs = {-1, 999, 2001})
    void itIsFromOneTickToTwo(long millis) {
        assertThatThrownBy(() -> settings(null, millis).newConfig(MEMBERS))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("from 1000 to 2000");
    }

    @Test
    void aSuccessorKeepsTheSlackAsFarAsItsTickAllowsUnlessItNamesItsOwn() {
        var theirs = Json.read(
                Json.write(QueryFile.Settings.of(settings(null, 1500L).newConfig(MEMBERS))), QueryFile.Settings.class);

        assertThat(settings(null, null).orElse(theirs, 1).deadlineDelayMillis()).isEqualTo(1500);
        assertThat(settings(200L, null).orElse(theirs, 1).deadlineDelayMillis()).isEqualTo(400);
        assertThat(settings(null, 1000L).orElse(theirs, 1).deadlineDelayMillis())
                .isEqualTo(1000);
    }

    @Test
    void aStatusThatNamesNoneMeansOneTick() throws IOException {
        String status = "{\"clock\":\"wall\",\"tick_ms\":1000,\"close_delay_ms\":500%s}";

        assertThat(Schedule.ofStatus(Json.MAPPER.readTree(status.formatted(""))))
                .isEqualTo(Schedule.WALL);
        assertThat(Schedule.ofStatus(Json.MAPPER.readTree(status.formatted(",\"deadline_delay_ms\":1500"))))
                .isEqualTo(new Schedule(false, 1000, 500, 500));
    }
}
