package io.tailwatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LauncherTest {
    @TempDir
    Path release;

    private Path write(String name, String text) throws IOException {
        Path file = release.resolve(name);
        Files.createDirectories(file.getParent());
        return Files.setPosixFilePermissions(
                Files.writeString(file, text), PosixFilePermissions.fromString("rwx------"));
    }

    @Test
    void passesOnEveryLineOfItsFlags() throws IOException {
        write("lib/tailwatch-cli.jar", "");
        write("conf/server-jvm.options", "-Xss1m\n");
        write("jdk/release", "JAVA_VERSION=\"25\"\n");
        write("jdk/bin/java", "#!/bin/sh\necho \"$@\"\n");
        var launcher = new ProcessBuilder(
                "bash",
                write("bin/tailwatch", Files.readString(Path.of("../tailwatch")))
                        .toString(),
                "server");
        launcher.environment()
                .putAll(Map.of(
                        "TAILWATCH_JAVA_HOME",
                        release + "/jdk\n",
                        "TAILWATCH_CACHE",
                        "off\n",
                        "TAILWATCH_JAVA_OPTS",
                        "-Da=*\r\n  -Xmx600m\n"));

        assertThat(launcher.redirectErrorStream(true).start().getInputStream())
                .asString(UTF_8)
                .startsWith("-Xss1m")
                .contains(" -Da=* -Xmx600m -cp ");
    }

    @ParameterizedTest
    @CsvSource({
        "server, TAILWATCH_JAVA_OPTS, -XX:ActiveProcessorCount=1, G1",
        "status, TAILWATCH_JAVA_OPTS, -XX:ActiveProcessorCount=1, G1",
        "bench, TAILWATCH_JAVA_OPTS, -Xmx600m, Z",
        "server, TAILWATCH_JAVA_OPTS, -XX:+UseZGC, Z",
        "server, JAVA_TOOL_OPTIONS, -XX:+UseSerialGC, Serial",
        "status, JDK_JAVA_OPTIONS, -XX:+UseParallelGC, Parallel",
        "bench, JAVA_TOOL_OPTIONS, -XX:+UseG1GC, G1"
    })
    void theUsersCollectorReplacesItsOwn(String command, String variable, String flag, String collector)
            throws IOException {
        write("lib/tailwatch-cli.jar", "");
        write("conf/server-jvm.options", Files.readString(Path.of("../server/src/main/resources/server-jvm.options")));
        write("jdk/release", "JAVA_VERSION=\"25\"\n");
        write(
                "jdk/bin/java",
                "#!/bin/sh\nexec '" + System.getProperty("java.home")
                        + "/bin/java' -XX:+PrintCommandLineFlags \"$@\"\n");
        var launcher = new ProcessBuilder(
                "bash",
                write("bin/tailwatch", Files.readString(Path.of("../tailwatch")))
                        .toString(),
                command);
        launcher.environment()
                .putAll(Map.of("TAILWATCH_JAVA_HOME", release + "/jdk", "TAILWATCH_CACHE", "off", variable, flag));

        assertThat(launcher.redirectErrorStream(true).start().getInputStream())
                .asString(UTF_8)
                .contains("-XX:+Use" + collector + "GC", "Could not find or load main class");
    }
}
