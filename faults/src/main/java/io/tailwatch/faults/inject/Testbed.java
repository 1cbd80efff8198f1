package io.tailwatch.faults.inject;

import io.tailwatch.client.ClientOptions;
import io.tailwatch.faults.history.Event;
import io.tailwatch.faults.inject.Fault.Kind;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.tools.ClusterSettings;
import io.tailwatch.tools.PlannedLoad;
import io.tailwatch.tools.Ports;
import io.tailwatch.tools.ServerProcess;
import io.tailwatch.transport.Member;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A local cluster with the fittings that a plan's faults need, and the elementary things to do to it. */
public final class Testbed implements AutoCloseable {
    private static final int THREADS = 2;
    private static final int MAX_SERVERS = 16;
    private static final int ZONES = 3;
    private static final Duration STOP_LIMIT = Duration.ofSeconds(25);
    private static final int PORTS_A_SERVER = 2;

    private final ClusterFolder folder;
    private final Path graph;
    private final Consumer<Event> history;
    private final @Nullable Sandbox sandbox;
    private final @Nullable Clocks clocks;
    private final @Nullable Harm harm;
    private final boolean smallDisks;
    private final boolean zoned;
    private final int firstPort = Ports.freeRun(MAX_SERVERS * PORTS_A_SERVER, 0, 0);
    private final List<ServerProcess> servers = new CopyOnWriteArrayList<>();
    private final Map<Integer, Long> pausedSinceMs = new HashMap<>();
    private final Map<Integer, Long> downSinceMs = new HashMap<>();
    private final Map<Integer, Map<String, String>> environments = new HashMap<>();

    public Testbed(Path graph, Path folder, List<Fault> plan, Consumer<Event> history)
            throws IOException, InterruptedException {
        this.graph = graph;
        this.folder = new ClusterFolder(folder.toAbsolutePath().normalize());
        this.history = history;
        Set<Kind> kinds = plan.stream().map(Fault::kind).collect(Collectors.toSet());
        sandbox = kinds.stream().anyMatch(Kind::needsSandbox) ? Sandbox.open() : null;
        clocks = kinds.contains(Kind.CLOCK_AHEAD) || kinds.contains(Kind.CLOCK_BEHIND)
                ? Clocks.in(this.folder.path())
                : null;
        harm = kinds.stream().anyMatch(Kind::needsHarm) ? Harm.in(this.folder.path()) : null;
        zoned = kinds.stream().anyMatch(Kind::needsZones);
        smallDisks = kinds.contains(Kind.FULL_DISK);
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    }

    /** Starts the founders, without waiting for them. */
    public ClientOptions found(ClusterSettings settings) throws IOException, InterruptedException {
        RoadIndexes.open(graph);
        List<Member> members = IntStream.range(0, settings.serverCount())
                .mapToObj(this::member)
                .toList();
        folder.create(settings.newConfig(members));
        for (Member member : members) {
            launch(member);
        }
        return ClientOptions.of(folder.urls());
    }

    /** In a sandbox each server has its own address, so that packets tell who sent them. Clients are 127.0.0.1. */
    private Member member(int id) {
        ClusterSettings.requireRange("the number of servers", id + 1, 1, MAX_SERVERS);
        int port = firstPort + id * PORTS_A_SERVER;
        return new Member(
                id,
                sandbox == null ? "127.0.0.1" : "127.0.0." + (10 + id),
                port,
                port + 1,
                zoned ? "zone-" + id % ZONES : "");
    }

    Member newMember() throws IOException {
        Member member = member(servers.size());
        folder.add(member);
        return member;
    }

    ServerProcess launch(Member member) throws IOException, InterruptedException {
        if (smallDisks) {
            sandbox().mountSmallDisk(folder.dataOf(member));
        }
        Map<String, String> environment = new HashMap<>(harm == null ? Map.of() : harm.environment(member.id()));
        if (clocks != null) {
            // Both name a library to preload.
            clocks.environment(member.id())
                    .forEach((name, value) -> environment.merge(name, value, (first, next) -> first + ":" + next));
        }
        environments.put(member.id(), environment);
        servers.add(ServerProcess.of(folder, member, graph, MAX_SERVERS, THREADS, PlannedLoad.HEAVY));
        start(member.id());
        return server(member.id());
    }

    ServerProcess server(int id) {
        return servers.get(id);
    }

    Path scratch() {
        return folder.path().resolve("scratch");
    }

    Sandbox sandbox() {
        return Objects.requireNonNull(sandbox);
    }

    Clocks clocks() {
        return Objects.requireNonNull(clocks);
    }

    Harm harm() {
        return Objects.requireNonNull(harm);
    }

    /** The servers that share a zone with this one. */
    List<Integer> zoneOf(int server, List<Integer> among) {
        return among.stream().filter(other -> other % ZONES == server % ZONES).toList();
    }

    void start(int id) throws IOException {
        server(id).start(environments.getOrDefault(id, Map.of()));
        Long fromMs = downSinceMs.remove(id);
        if (fromMs != null) {
            history.accept(new Event.Outage(List.of(id), fromMs, System.currentTimeMillis()));
        }
    }

    /** Asks it to stop, and complains unless it exits with 0 in time. */
    void stop(int id) throws InterruptedException {
        downSinceMs.put(id, System.currentTimeMillis());
        Process process = server(id).process();
        process.destroy();
        if (!process.waitFor(STOP_LIMIT) || process.exitValue() != 0) {
            history.accept(new Event.Trouble(
                    System.currentTimeMillis(), "server " + id + " did not exit with 0 in time after SIGTERM"));
        }
        server(id).kill();
    }

    /** Sends every kill before waiting for any, so that no server sees another die. */
    void kill(List<Integer> ids) {
        ids.forEach(this::reportIfEnded);
        ids.forEach(id -> downSinceMs.putIfAbsent(id, System.currentTimeMillis()));
        ids.forEach(id -> server(id).process().destroyForcibly());
        ids.forEach(id -> server(id).process().onExit().join());
    }

    void reportIfEnded(int id) {
        if (!server(id).isAlive()) {
            history.accept(
                    new Event.Trouble(System.currentTimeMillis(), server(id).obituary()));
        }
    }

    void pause(int id) throws IOException, InterruptedException {
        signal(id, "STOP");
        pausedSinceMs.put(id, System.currentTimeMillis());
    }

    /** As a machine without power, it refuses no connection. It must be killed before it starts again. */
    void silence(int id) throws IOException, InterruptedException {
        downSinceMs.put(id, System.currentTimeMillis());
        signal(id, "STOP");
    }

    void resume(int id) throws IOException, InterruptedException {
        signal(id, "CONT");
        history.accept(
                new Event.Paused(id, Objects.requireNonNull(pausedSinceMs.remove(id)), System.currentTimeMillis()));
    }

    private void signal(int id, String name) throws IOException, InterruptedException {
        Tools.run("sh", "-c", "kill -s " + name + " " + server(id).process().pid());
    }

    @Override
    public void close() {
        servers.forEach(ServerProcess::kill);
    }
}
