package io.tailwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.roads.GraphFolder;
import io.tailwatch.runtime.Build;
import io.tailwatch.tools.ClusterSettings;
import io.tailwatch.tools.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The examples, against a real server. They need bash, curl and python3. */
@Timeout(120)
class ExamplesTest {
    private static final Path EXAMPLES = Path.of("..", "examples");

    private static LocalCluster cluster;
    private static String url;

    @BeforeAll
    static void startServer() throws IOException, InterruptedException {
        ClusterSettings manual = new ClusterSettings(1, null, "manual", 1, null, null, null, null, null);
        cluster = LocalCluster.startTemporary(GraphFolder.read(EXAMPLES.resolve("corner")), manual, 1);
        url = String.valueOf(cluster.clientOptions().servers().getFirst());
    }

    @AfterAll
    static void stopServer() {
        cluster.close();
    }

    @Test
    void theWalkThroughAndThenThePythonSubscriberPrintWhatTheyPromise() throws IOException, InterruptedException {
        assertThat(output(start("bash", EXAMPLES.resolve("walkthrough.sh").toString(), url)))
                .contains(
                        "{\"query\":7,\"first_tick\":0,\"added_version\":",
                        "\"accepted\":2,\"rejected\":[{\"index\":2,\"reason\":\"invalid\",\"detail\":\"unknown edge 99\"}]",
                        "id: 1\ndata: {\"query\":7,\"tick\":1,\"status\":\"exact\",\"rider_silent_ticks\":0,\"matches\":"
                                + "[{\"vehicle\":2,\"score_m\":1200.0,\"silent_ticks\":0},"
                                + "{\"vehicle\":3,\"score_m\":13190.0,\"silent_ticks\":1}]",
                        "{\"tick\":1,\"edge\":17,\"offset_m\":40.0}");

        Process python = start("python3", EXAMPLES.resolve("follow.py").toString(), "8", "1", "2", url);
        for (long tick = 2; !python.waitFor(200, TimeUnit.MILLISECONDS) && tick < 55; tick++) {
            output(start("curl", "--silent", "--fail", "-X", "POST", url + "/v1/ticks/" + tick + "/close"));
        }
        assertThat(output(python)).matches("(tick \\d+: 2 \\(1200\\.0 m\\), 3 \\([\\d.]+ m\\)\n){2}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"alerts.yml", "grafana.json"})
    void theAlertsAndTheDashboardUseOnlyMetricsThatAServerHas(String file) throws IOException, InterruptedException {
        output(start("curl", "--silent", url + "/refused"));
        String metrics = output(start("curl", "--silent", "--fail", url + "/metrics"));
        assertThat(Pattern.compile("tailwatch_\\w+")
                        .matcher(Files.readString(EXAMPLES.resolve(file)))
                        .results()
                        .map(MatchResult::group))
                .isNotEmpty()
                .allSatisfy(name -> assertThat(metrics).containsPattern("\n" + name + "[ {]"));
    }

    @Test
    void theCommandTheStatusAndTheMetricsNameTheSameRelease() throws IOException, InterruptedException {
        assertThat(new Main.Version().getVersion()[0])
                .matches("tailwatch \\d+\\.\\d+\\.\\d+, commit ([0-9a-f]{7,}(-dirty)?|unknown)");
        assertThat(output(start("curl", "--silent", url + "/v1/status", url + "/metrics")))
                .contains("\"version\":\"%s\",\"commit\":\"%s\"".formatted(Build.VERSION, Build.COMMIT))
                .contains(
                        "tailwatch_build_info{commit=\"%s\",version=\"%s\"} 1".formatted(Build.COMMIT, Build.VERSION));
    }

    private static Process start(String... command) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().put("no_proxy", URI.create(url).getHost());
        return builder.start();
    }

    private static String output(Process process) throws IOException, InterruptedException {
        boolean finished = process.waitFor(60, TimeUnit.SECONDS);
        process.toHandle().destroy();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(finished && process.exitValue() == 0).as(output).isTrue();
        return output;
    }
}
