package io.tailwatch.tools;

import io.tailwatch.transport.Member;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One server of a {@link LocalCluster}. It can be stopped and started again. */
public final class ServerProcess {
    /** The environment variable with the id of a process that the server must not outlive. */
    public static final String ENDS_WITH = "TAILWATCH_ENDS_WITH";

    private final Member member;
    private final URI url;
    private final Path data;
    private final Path log;
    private final List<String> command;
    private volatile @Nullable Process process;
    private volatile long logStart;

    ServerProcess(Member member, URI url, Path data, Path log, List<String> command) {
        this.member = member;
        this.url = url;
        this.data = data;
        this.log = log;
        this.command = List.copyOf(command);
    }

    /** A server of the folder's cluster, not yet started, that shares this machine among so many. */
    public static ServerProcess of(
            ClusterFolder folder, Member member, Path graph, int servers, int threads, PlannedLoad plannedLoad)
            throws IOException {
        Path data = folder.dataOf(member);
        List<String> command = ServerJvm.command(servers, threads, plannedLoad);
        command.addAll(List.of("server", "--config", folder.configFile().toString()));
        command.addAll(List.of("--id", Integer.toString(member.id())));
        command.addAll(List.of("--graph", graph.toAbsolutePath().normalize().toString()));
        command.addAll(List.of("--data", data.toString(), "--threads", Integer.toString(threads)));
        Path log = folder.path().resolve("server-" + member.id() + ".log");
        return new ServerProcess(member, folder.url(member), data, log, command);
    }

    public Member member() {
        return member;
    }

    public URI url() {
        return url;
    }

    public Path data() {
        return data;
    }

    public Path log() {
        return log;
    }

    public List<String> command() {
        return command;
    }

    /** The latest process, which may have ended. */
    public Process process() {
        return Objects.requireNonNull(process, "the server was never started");
    }

    public boolean isAlive() {
        Process latest = process;
        return latest != null && latest.isAlive();
    }

    /** Starts the server, without waiting for it to be ready. */
    public void start() throws IOException {
        start(Map.of());
    }

    /** As {@link #start()}, with more environment variables. */
    public void start(Map<String, String> environment) throws IOException {
        if (isAlive()) {
            throw new IllegalStateException("server " + member.id() + " is running");
        }
        logStart = log.toFile().length();
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
        builder.environment().putAll(environment);
        process = builder.start();
    }

    /** Ends the server as a crash would. */
    public void kill() {
        if (isAlive()) {
            process().destroyForcibly().onExit().join();
        }
    }

    /** One line on why the server has ended. */
    public String obituary() {
        String lastWords = readLog()
                .lines()
                .filter(line -> line.startsWith("tailwatch: "))
                .reduce((_, later) -> later)
                .map(line -> line.substring("tailwatch".length()))
                .orElse("");
        return "server %d ended with code %d%s (log: %s)"
                .formatted(member.id(), process().exitValue(), lastWords, log);
    }

    /** What the latest process wrote. */
    private String readLog() {
        try (InputStream in = Files.newInputStream(log)) {
            in.skipNBytes(logStart);
            return new String(in.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            return "";
        }
    }
}
