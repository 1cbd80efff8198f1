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

    /** What the launcher and this script in Java's place print. */
    private String launch(String script, String command, Map<String, String> variables) throws IOException {
        write("lib/tailwatch-cli.jar", "");
        write("jdk/release", "JAVA_VERSION=\"25\"\n");
        write("jdk/bin/java", "#!/bin/sh\n" + script + "\n");
        var launcher = new ProcessBuilder(
                "bash",
                write("bin/tailwatch", Files.readString(Path.of("../tailwatch")))
                        .toString(),
                command);
        launcher.environment().putAll(Map.of("TAILWATCH_JAVA_HOME", release + "/jdk\n", "TAILWATCH_CACHE", "off\n"));
        launcher.environment().putAll(variables);
        return new String(
                launcher.redirectErrorStream(true).start().getInputStream().readAllBytes(), UTF_8);
    }

    private static String javaWith(String flag) {
        return "exec '" + System.getProperty("java.home") + "/bin/java' " + flag + " \"$@\"";
    }

    @Test
    void passesOnEveryLineOfItsFlags() throws IOException {
        write("conf/server-jvm.options", "-Xss1m\n");

        assertThat(launch("echo \"$@\"", "server", Map.of("TAILWATCH_JAVA_OPTS", "-Da=*\r\n  -Xmx600m\n")))
                .startsWith("-Xss1m")
                .contains(" -Da=* -Xmx600m -cp ");
    }

    @Test
    void argumentsAreUtf8WhereNoLocaleIsSet() throws IOException {
        write("conf/server-jvm.options", "");

        assertThat(launch(javaWith("-XshowSettings:properties"), "status", Map.of("LC_ALL", "C")))
                .contains("sun.jnu.encoding = UTF-8");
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
        write("conf/server-jvm.options", Files.readString(Path.of("../server/src/main/resources/server-jvm.options")));

        assertThat(launch(javaWith("-XX:+PrintCommandLineFlags"), command, Map.of(variable, flag)))
                .contains("-XX:+Use" + collector + "GC", "Could not find or load main class");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            server | JAVA_TOOL_OPTIONS | -XX:MaxRAMPercentage=25              | MaxHeapSize = 536870912
            status | JDK_JAVA_OPTIONS  | -Da="b c" -XX:MaxRAMPercentage=25.0  | MaxHeapSize = 536870912
            server | JAVA_TOOL_OPTIONS | -XX:-ExitOnOutOfMemoryError          | ExitOnOutOfMemoryError = false
            server | JAVA_TOOL_OPTIONS | -XX:G1HeapRegionSize=4m              | G1HeapRegionSize = 4194304
            server | JAVA_TOOL_OPTIONS | -Xlog:gc+init                        | [gc,init] Heap Max Capacity
            """)
    void theUsersSettingsInJavasOwnVariablesWin(String command, String variable, String flags, String printed)
            throws IOException {
        write("conf/server-jvm.options", Files.readString(Path.of("../server/src/main/resources/server-jvm.options")));

        assertThat(launch(javaWith("-XX:MaxRAM=2g -XX:+PrintFlagsFinal"), command, Map.of(variable, flags)))
                .containsIgnoringWhitespaces(printed);
    }

    @Test
    void noAgentIsGivenTwiceAndItsOwnVariableHasTheLastWord() throws IOException {
        write("conf/server-jvm.options", "");
        Map<String, String> variables =
                Map.of("JAVA_TOOL_OPTIONS", "-javaagent:a.jar -Xmx1g", "TAILWATCH_JAVA_OPTS", "-Xmx2g");

        assertThat(launch("echo \"$@\"", "server", variables))
                .contains("-Xmx1g -Xmx2g -cp")
                .doesNotContain("javaagent");
    }
}
