package io.tailwatch.tools;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.ClientException;
import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.consensus.disk.DataStamp;
import io.tailwatch.consensus.disk.FoundingRecord;
import io.tailwatch.control.Restorer;
import io.tailwatch.model.BadInputException;
import io.tailwatch.roads.GraphFolder;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.runtime.disk.DurableFiles;
import io.tailwatch.runtime.disk.PrivateFiles;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Server processes on this machine's loopback. They stop when it is closed or this JVM exits. */
public final class LocalCluster implements AutoCloseable {
    private static final Duration READY_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration HINT_EVERY = Duration.ofSeconds(5);
    private static final Duration FIRST_TICK_PATIENCE = Duration.ofSeconds(10);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

    private record Listed(URI url, long pid, String data, List<String> command) {}

    private final ClusterFolder folder;
    private final boolean temporary;
    private final PlannedLoad plannedLoad;
    private final List<ServerProcess> servers = new CopyOnWriteArrayList<>();
    private @Nullable FileChannel lock;
    private boolean listed;
    private volatile boolean closed;
    private volatile boolean keepFiles;

    private LocalCluster(Path folder, boolean temporary, PlannedLoad plannedLoad) {
        this.folder = new ClusterFolder(folder.toAbsolutePath().normalize());
        this.temporary = temporary;
        this.plannedLoad = plannedLoad;
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    }

    /**
     * Creates a cluster in the folder, or resumes the one there, and returns once every server is ready.
     *
     * @param settings a new cluster without a port takes any free ones
     * @param threads matching threads for each server, or 0 to share out the cores
     */
    public static LocalCluster start(Path graph, Path folder, ClusterSettings settings, int threads)
            throws IOException, InterruptedException {
        return start(graph, folder, settings, threads, null);
    }

    /** The same, for a cluster that may succeed another. */
    public static LocalCluster start(
            Path graph, Path folder, ClusterSettings settings, int threads, @Nullable Predecessor predecessor)
            throws IOException, InterruptedException {
        return new LocalCluster(folder, false, PlannedLoad.HEAVY).launch(graph, settings, threads, predecessor);
    }

    /** As {@link #start}, in a folder that is deleted at the end unless a server has died. */
    public static LocalCluster startTemporary(
            Path graph, ClusterSettings settings, int threads, PlannedLoad plannedLoad)
            throws IOException, InterruptedException {
        return new LocalCluster(Files.createTempDirectory("tailwatch-"), true, plannedLoad)
                .launch(graph, settings, threads, null);
    }

    /** A temporary cluster for light work on a graph that has no folder yet. */
    public static LocalCluster startTemporary(RoadGraph graph, ClusterSettings settings, int threads)
            throws IOException, InterruptedException {
        LocalCluster cluster = new LocalCluster(Files.createTempDirectory("tailwatch-"), true, PlannedLoad.LIGHT);
        Path graphFolder = cluster.folder.path().resolve("graph");
        GraphFolder.write(graph, graphFolder);
        return cluster.launch(graphFolder, settings, threads, null);
    }

    private LocalCluster launch(Path graph, ClusterSettings settings, int threads, @Nullable Predecessor predecessor)
            throws IOException, InterruptedException {
        boolean ready = false;
        try {
            lockFolder();
            boolean resuming = folder.exists();
            if (resuming) {
                if (predecessor != null) {
                    predecessor.requireSucceededBy(folder);
                }
                settings.requireAgreement(folder.config(), folder.path());
            }
            if (folder.usesTls()) {
                throw new BadInputException(
                        folder.path() + " was made by init: start each of its servers with the server command");
            }
            Files.deleteIfExists(listing());

            List<Member> members = resuming ? folder.members() : newMembers(settings);
            members.forEach(LocalCluster::requireFreePorts);
            String fingerprint = GraphFolder.fingerprint(graph);
            if (resuming) {
                requireData(members, fingerprint);
            }
            // Built once here, so that the servers only map it.
            RoadIndexes.open(graph, fingerprint);
            if (!resuming) {
                folder.create(folder.prepare(settings, members, predecessor));
            }
            startServers(graph, members, threads > 0 ? threads : ServerJvm.fairThreads(members.size()));
            awaitReady();
            if (predecessor != null) {
                predecessor.started(folder, clientOptions());
            }
            if (!folder.config().schedule().manual()) {
                awaitFirstTick();
            }
            writeListing();
            ready = true;
            return this;
        } finally {
            if (!ready) {
                close();
            }
        }
    }

    /** Servers that have all lost their data would wait for each other. */
    private void requireData(List<Member> members, String fingerprint) throws IOException {
        ClusterConfig config = folder.config();
        for (Member member : members) {
            DataStamp.check(folder.dataOf(member), config, fingerprint);
        }
        if (new FoundingRecord(folder.path(), config.clusterId()).saysFounded()
                && members.stream().map(folder::dataOf).noneMatch(Files::exists)) {
            throw new BadInputException("the servers' data is gone from " + folder.path()
                    + ": put it back, or delete that folder to begin a new cluster");
        }
    }

    private synchronized void lockFolder() throws IOException {
        DurableFiles.createFolder(folder.path());
        PrivateFiles.restrict(folder.path(), name -> name.matches("server-\\d+.*|lock|config.json|cluster.json"));
        lock = FileChannel.open(folder.path().resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (lock.tryLock() == null) {
            throw new BadInputException("a cluster is already running from " + folder.path());
        }
    }

    private static List<Member> newMembers(ClusterSettings settings) {
        int count = settings.serverCount();
        int http = Objects.requireNonNullElseGet(settings.port(), () -> Ports.freeRun(count, 0, 0));
        // Leaves as many HTTP ports again for servers added later.
        int inner = Ports.freeRun(count, http, http + 2 * count);
        return IntStream.range(0, count)
                .mapToObj(id -> new Member(id, "127.0.0.1", http + id, inner + id, settings.zoneOf(id)))
                .toList();
    }

    private static void requireFreePorts(Member member) {
        for (int port : new int[] {member.httpPort(), member.peerPort()}) {
            if (!Ports.isFree(port)) {
                throw new BadInputException("port %d is in use, and server %d needs it".formatted(port, member.id()));
            }
        }
    }

    private synchronized void startServers(Path graph, List<Member> members, int threads) throws IOException {
        if (closed) {
            throw new IOException("stopped while starting");
        }
        for (Member member : members) {
            ServerProcess server = ServerProcess.of(folder, member, graph, members.size(), threads, plannedLoad);
            servers.add(server);
            server.start(
                    temporary
                            ? Map.of(
                                    ServerProcess.ENDS_WITH,
                                    Long.toString(ProcessHandle.current().pid()))
                            : Map.of());
        }
    }

    /** Waits until every server says that it is ready, or would be if the ticks were its cluster's. */
    public void awaitReady() throws IOException, InterruptedException {
        long giveUpNanos = System.nanoTime() + READY_TIMEOUT.toNanos();
        long hintNanos = System.nanoTime() + HINT_EVERY.toNanos();
        Set<String> hinted = new HashSet<>();
        try (TailwatchClient client = new TailwatchClient(clientOptions());
                ProgressBar progress = new ProgressBar("Starting servers", servers.size())) {
            for (int ready = 0; ready < servers.size(); ) {
                ServerProcess server = servers.get(ready);
                if (client.hasStarted(server.url())) {
                    ready++;
                    continue;
                }
                requireAllAlive();
                if (System.nanoTime() - giveUpNanos > 0) {
                    keepFiles = true;
                    throw new IOException("server %d is not ready after %d minutes (log: %s)"
                            .formatted(server.member().id(), READY_TIMEOUT.toMinutes(), server.log()));
                }
                if (System.nanoTime() - hintNanos > 0) {
                    showWhatNeedsTheOperator(client, server, hinted);
                    hintNanos = System.nanoTime() + HINT_EVERY.toNanos();
                }
                progress.at(ready);
                Thread.sleep(25);
            }
        }
    }

    /** Such a wait may never end without the operator. Lines that differ only in their numbers are shown once. */
    private static void showWhatNeedsTheOperator(TailwatchClient client, ServerProcess server, Set<String> hinted)
            throws InterruptedException {
        try {
            for (JsonNode line : client.status(server.url()).path("problems")) {
                String problem = line.asText();
                if (problem.startsWith(Restorer.CANNOT)) {
                    throw new BadInputException(problem);
                }
                if (problem.contains("backup") && hinted.add(problem.replaceAll("\\d", ""))) {
                    ProgressBar.note("server " + server.member().id() + ": " + problem);
                }
            }
        } catch (ClientException notListeningYet) {
            // It is asked again.
        }
    }

    /** A region's first tick runs cold code, and would make the first results of a new cluster incomplete. */
    private void awaitFirstTick() throws InterruptedException {
        try (TailwatchClient client = new TailwatchClient(clientOptions())) {
            new TickCosts(client).awaitTick(0, FIRST_TICK_PATIENCE);
        }
    }

    private void requireAllAlive() throws IOException {
        for (ServerProcess server : servers) {
            if (!server.isAlive()) {
                throw new IOException(server.obituary());
            }
        }
    }

    private Path listing() {
        return folder.path().resolve("cluster.json");
    }

    private synchronized void writeListing() throws IOException {
        if (closed) {
            throw new IOException("stopped while starting");
        }
        List<Listed> entries = servers.stream()
                .map(server -> new Listed(
                        server.url(), server.process().pid(), server.data().toString(), server.command()))
                .toList();
        ClusterFolder.writeJson(listing(), Map.of("servers", entries));
        listed = true;
    }

    public ClusterFolder folder() {
        return folder;
    }

    public List<ServerProcess> servers() {
        return List.copyOf(servers);
    }

    public ClientOptions clientOptions() {
        return ClientOptions.of(servers.stream().map(ServerProcess::url).toList());
    }

    public boolean isClosed() {
        return closed;
    }

    @Override
    public synchronized void close() {
        if (closed) {
            return;
        }
        closed = true;
        List<ServerProcess> running =
                servers.stream().filter(ServerProcess::isAlive).toList();
        boolean crashed = servers.stream().anyMatch(LocalCluster::hasCrashed);
        if (!temporary) {
            stopGently(running);
        }
        running.forEach(ServerProcess::kill);
        try {
            if (listed) {
                // Whoever runs the cluster again waits for this file, and must not find the old one.
                Files.deleteIfExists(listing());
            }
            if (lock != null) {
                lock.close();
            }
            if (temporary && !keepFiles && !crashed) {
                Folders.delete(folder.path());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Ctrl-C reaches the servers too, and codes above 128 stand for such signals. */
    private static boolean hasCrashed(ServerProcess server) {
        return !server.isAlive()
                && server.process().exitValue() > 0
                && server.process().exitValue() < 128;
    }

    private static void stopGently(List<ServerProcess> running) {
        running.forEach(server -> server.process().destroy());
        CompletableFuture.allOf(running.stream()
                        .map(server -> server.process().onExit())
                        .toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> true)
                .completeOnTimeout(false, STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }
}
