package io.tailwatch.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.tailwatch.gateway.http.tokens.Tokens;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.Json;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.tls.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdentityTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"tokens.json", "ca.pem", "ca.pem tokens.json"})
    void aSecuredServerOnLoopbackDoesNotStartWithoutItsFiles(String away) throws IOException {
        Member self = new Member(0, "127.0.0.1", 1, 2);
        var config = new ClusterConfig(ClusterConfig.FORMAT, "c", List.of(self), 1, 60, Schedule.WALL, "cost");
        var options = new ServerOptions(
                Files.write(folder.resolve("config.json"), Json.write(config)), 0, folder, folder, 1, null);
        assertThat(Identity.read(options).tokens())
                .as("a cluster that was never secured")
                .isNull();
        CertificateAuthority.create(folder, "c")
                .issue(self, folder.resolve("server-0.pem"), folder.resolve("server-0.key"));
        Tokens.create(folder.resolve("tokens.json"));
        assertThat(Identity.read(options).tokens()).isNotNull();

        List<String> files = List.of(away.split(" "));
        for (String file : files) {
            Files.delete(folder.resolve(file));
        }

        assertThatExceptionOfType(BadInputException.class)
                .isThrownBy(() -> Identity.read(options))
                .withMessageContaining(files.getFirst());
    }
}
