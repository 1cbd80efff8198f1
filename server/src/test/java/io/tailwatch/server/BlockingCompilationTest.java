package io.tailwatch.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.runtime.DiagnosticCommands;
import io.tailwatch.testkit.SimulatedTime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** With the shipped directives, on this JVM's own compilers. */
class BlockingCompilationTest {
    private static final Path SHIPPED = Path.of("src/main/resources/server-trained.json");
    private static final Duration MOMENT = Duration.ofMillis(1);

    private final SimulatedTime time = new SimulatedTime(1, Instant.EPOCH);
    private final CompletableFuture<Void> warmUp = new CompletableFuture<>();

    @TempDir
    Path folder;

    @AfterEach
    void clearDirectives() {
        DiagnosticCommands.run("compilerDirectivesClear");
    }

    private void start(Path file, boolean realWork) {
        BlockingCompilation.untilWarm(file.toString(), time.newLoop("directives"), warmUp, () -> realWork);
        time.advance(Duration.ofMinutes(1));
    }

    private void endWarmUp() {
        warmUp.complete(null);
        time.advance(MOMENT);
    }

    private static String directives() {
        return DiagnosticCommands.run("compilerDirectivesPrint");
    }

    private static boolean threadsWait() {
        return directives().contains("BackgroundCompilation:false");
    }

    @Test
    void threadsWaitUntilTheWarmUpHasEnded() throws IOException {
        start(Files.copy(SHIPPED, folder.resolve("a name = with spaces.json")), false);
        assertThat(threadsWait()).isTrue();
        endWarmUp();
        assertThat(threadsWait()).isFalse();
    }

    @Test
    void realWorkThatEndsTheWarmUpGetsTimeOfItsOwn() {
        start(SHIPPED, true);
        endWarmUp();
        assertThat(threadsWait()).isTrue();
        time.advance(BlockingCompilation.UNDER_LOAD);
        assertThat(threadsWait()).isFalse();
    }

    @Test
    void theOperatorsDirectivesStayEvenIfOursAreMissing() throws IOException {
        Path own = Files.writeString(folder.resolve("own.json"), "[{match: \"some/Class.method\", Exclude: true}]");
        DiagnosticCommands.run("compilerDirectivesAdd", own.toString());
        start(SHIPPED, false);
        start(folder.resolve("missing.json"), false);
        endWarmUp();
        assertThat(threadsWait()).isFalse();
        assertThat(directives()).contains("some/Class.method");
    }
}
