package io.tailwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.tools.Ports;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What docs/deployment.md tells an operator to do, with a server process. */
class DeploymentTest {
    @TempDir
    Path folder;

    private final int port = Ports.freeRun(2, 0, 0);

    @Test
    void initSyncsAllThatItWritesAndKeepsItPrivate() throws IOException {
        Path out = folder.resolve("new/marrow");
        try (var recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            Run.succeeding(folder, "init --hosts alpha,bravo --out @/new/marrow");
            recording.dump(folder.resolve("syncs.jfr"));
        }
        assertThat(RecordingFile.readAllEvents(folder.resolve("syncs.jfr")))
                .map(sync -> Path.of(sync.getString("path").replace(".draft", "")))
                .containsAll(tree(out))
                .contains(out.getParent(), folder);
        assertThat(tree(out)).hasSize(10).allMatch(DeploymentTest::isPrivate);
    }

    @Test
    void newAndExistingDataIsPrivate() throws IOException, InterruptedException {
        init("127.0.0.1");
        Path data = folder.resolve("data");
        runServer(() -> {});
        assertThat(tree(data)).hasSizeGreaterThan(10).allMatch(DeploymentTest::isPrivate);

        for (Path path : tree(data)) {
            String mode = Files.isDirectory(path) ? "rwxr-xr-x" : "rw-r--r--";
            Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(mode));
        }
        runServer(() -> {});
        assertThat(tree(data)).allMatch(DeploymentTest::isPrivate);
    }

    /** The server's hosts file is Debian's. This JVM stands for another machine, which calls another address. */
    @Test
    void aServerIsReachedThoughItsOwnNameIsLoopbackAndNoNativeLibraryLoads() throws IOException, InterruptedException {
        init("alpha");
        Path hosts = Files.writeString(folder.resolve("hosts"), "127.0.0.1 localhost\n127.0.1.1 alpha\n");
        runServer(
                () -> {
                    new Socket(InetAddress.ofLiteral("127.0.0.2"), port).close();
                    new Socket(InetAddress.ofLiteral("127.0.0.2"), port + 1).close();
                },
                "-Djdk.net.hosts.file=" + hosts,
                "-Dio.netty.handler.ssl.noOpenSsl=true");
    }

    private interface Check {
        void run() throws IOException;
    }

    private void init(String host) {
        Run.succeeding(folder, "graph generate --intersections 300 --seed 1 --out @/g");
        Run.succeeding(folder, "init --hosts %s:%d --clock manual --shards 1 --out @/marrow".formatted(host, port));
    }

    /** Runs a server, under the usual umask, until it has written a log. */
    private void runServer(Check check, String... flags) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of("sh", "-c", "umask 022; exec \"$@\"", "sh"));
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(List.of("-Xmx256m", "--add-modules=jdk.incubator.vector", "--enable-native-access=ALL-UNNAMED"));
        command.addAll(List.of(flags));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName(), "server"));
        command.addAll(List.of("--config marrow/config.json --id 0 --graph g --data data".split(" ", -1)));
        Path log = folder.resolve("server.log");
        Process server = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        try {
            while (!Files.readString(log).contains("listens on") || !hasLog()) {
                assertThat(server.isAlive()).as(Files.readString(log)).isTrue();
                Thread.sleep(50);
            }
            check.run();
        } finally {
            server.destroy();
            server.waitFor();
        }
    }

    private boolean hasLog() {
        try {
            return tree(folder.resolve("data")).toString().contains("log_inprogress");
        } catch (IOException | UncheckedIOException renamedMeanwhile) {
            return false;
        }
    }

    private static List<Path> tree(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.toList();
        }
    }

    private static boolean isPrivate(Path path) {
        try {
            return PosixFilePermissions.toString(Files.getPosixFilePermissions(path))
                    .endsWith("------");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
