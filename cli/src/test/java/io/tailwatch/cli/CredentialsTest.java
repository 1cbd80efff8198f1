package io.tailwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.gateway.http.tokens.Tokens;
import io.tailwatch.gateway.http.tokens.Tokens.Right;
import io.tailwatch.tools.ClusterFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsTest {
    @TempDir
    Path path;

    private Tokens tokensWithout(String... names) throws IOException {
        Path file = new ClusterFolder(path).tokensFile();
        Tokens all = Tokens.create(file);
        Tokens left = all.with(all.tokens().stream()
                .filter(token -> !List.of(names).contains(token.name()))
                .toList());
        Files.write(file, left.toJson());
        return left;
    }

    @Test
    void aCommandTakesATokenThatHasTheRightWhichItNeeds() throws IOException {
        Tokens tokens = tokensWithout("all");

        for (Right right : Right.values()) {
            String secret = Objects.requireNonNull(Credentials.secretWith(new ClusterFolder(path), right));
            assertThat(tokens.find(secret).orElseThrow().rights()).contains(right);
        }
    }

    @Test
    void aRightThatNoTokenHasIsNamed() throws IOException {
        var _ = tokensWithout("all", "export");

        assertThatThrownBy(() -> Credentials.secretWith(new ClusterFolder(path), Right.EXPORT))
                .hasMessageContaining("has no token with export");
    }
}
