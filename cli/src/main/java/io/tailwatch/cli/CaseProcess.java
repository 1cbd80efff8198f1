package io.tailwatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailwatch.gateway.http.cases.CaseSource;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.CaseRequest;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.wire.Json;
import io.tailwatch.tools.ServerJvm;
import io.tailwatch.tools.archive.Archive;
import io.tailwatch.tools.archive.AskedTicks;
import io.tailwatch.tools.archive.Incident;
import io.tailwatch.tools.archive.Wording;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * Works out each case in a process of its own, at the lowest priority. A case can take gigabytes and every core, and must
 * neither pause the archive's writing nor end it.
 *
 * <p>The request is one line on the process's input, since others can read its arguments. It answers with a line that names
 * the rider and then the GeoJSON, or with a line that has the cause of its refusal. It ends when its input does.
 */
final class CaseProcess implements CaseSource {
    static final int MOST_TICKS = 7200;

    /** A browser has to hold the answer. */
    private static final int MOST_BYTES = 64 << 20;

    private static final int SLICE_BYTES = 64 << 10;

    /** What the two JVMs take beside their heaps: this much, and a share of the machine for their collectors. */
    private static final long NATIVE_BYTES = 256 << 20;

    private static final double COLLECTORS_SHARE = 0.05;
    private static final long LEAST_HEAP = 64 << 20;

    /** What ExitOnOutOfMemoryError exits with. */
    private static final int OUT_OF_MEMORY = 3;

    private static final List<String> JVM_FLAGS = List.of(
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-Xms" + LEAST_HEAP,
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:+DisplayVMOutputToStderr",
            "-Xlog:disable");

    private final Archive archive;
    private final long heapBytes =
            heapBytes(ServerJvm.memoryBytes(), Runtime.getRuntime().maxMemory());
    private final List<String> command = new ArrayList<>(List.of("nice", "-n", "19"));

    CaseProcess(Archive archive, List<Path> graphs) {
        this.archive = archive;
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(JVM_FLAGS);
        command.add("-Xmx" + heapBytes);
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), CaseProcess.class.getName()));
        command.add(archive.path().toString());
        graphs.forEach(graph -> command.add(graph.toString()));
    }

    /** Only what the archive can never take. Out of memory, a container's processes are killed together. */
    static long heapBytes(double memory, long archivesHeap) {
        double left = memory * (1 - COLLECTORS_SHARE) - NATIVE_BYTES - archivesHeap;
        return Math.max(LEAST_HEAP, (long) Math.min(left, memory * ServerJvm.heapsShareOfMemory()));
    }

    @Override
    public String write(CaseRequest request, OutputStream geoJson) throws IOException, InterruptedException {
        AskedTicks ticks = AskedTicks.ofRemote(archive, request);
        if (ticks.count() > MOST_TICKS) {
            throw new BadInputException("a case has at most %s, not %s; ask for a shorter time"
                    .formatted(ticks.wording().span(MOST_TICKS), ticks.wording().span(ticks.count())));
        }
        Process process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try (OutputStream input = process.getOutputStream()) {
            input.write(Json.write(request));
            input.write('\n');
            input.flush();
            // A read from a pipe cannot be interrupted.
            var reading = new FutureTask<>(() -> read(process.getInputStream(), geoJson));
            Thread.ofPlatform().daemon().name("archive-case-reader").start(reading);
            byte[] line = reading.get();
            return switch (process.waitFor()) {
                case 0 -> Json.read(line, String.class);
                case Main.BAD_INPUT -> throw new BadInputException(Json.read(line, String.class));
                case OUT_OF_MEMORY ->
                    throw new IOException(
                            "it needs more than the %d MB of memory that the archive can spare; ask for a shorter time"
                                    .formatted(heapBytes >> 20));
                default ->
                    throw new IOException(
                            "its process exited with %d; see the archive's log".formatted(process.exitValue()));
            };
        } catch (ExecutionException e) {
            if (e.getCause() instanceof BadInputException refusal) {
                throw refusal;
            }
            throw new IOException(e.getCause());
        } finally {
            var _ = process.destroyForcibly().onExit().join();
        }
    }

    /** Gives the first line, and passes the rest on. */
    private static byte[] read(InputStream answer, OutputStream rest) throws IOException {
        var line = new ByteArrayOutputStream();
        for (int next = answer.read(); next >= 0 && next != '\n'; next = answer.read()) {
            line.write(next);
        }
        long bytes = 0;
        for (byte[] slice = answer.readNBytes(SLICE_BYTES); slice.length > 0; slice = answer.readNBytes(SLICE_BYTES)) {
            bytes += slice.length;
            if (bytes > MOST_BYTES) {
                throw new BadInputException(
                        "the case is over %d MB; ask for a shorter time or a smaller k".formatted(MOST_BYTES >> 20));
            }
            rest.write(slice);
        }
        return line.toByteArray();
    }

    /** Takes the archive's folder, and then each graph's. */
    public static void main(String[] args) throws IOException {
        var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        CaseRequest request = Json.read(Objects.requireNonNull(input.readLine()).getBytes(UTF_8), CaseRequest.class);
        Thread.ofPlatform().daemon().start(() -> haltAfter(System.in));
        offerToTheOomKiller();
        List<Path> folders = Arrays.stream(args).map(Path::of).toList();
        int exitCode = 0;
        try {
            var archive = new Archive(folders.getFirst());
            AskedTicks ticks = AskedTicks.ofRemote(archive, request);
            answer(Incident.of(archive, folders.subList(1, folders.size()), request, ticks), ticks.wording());
        } catch (BadInputException refusal) {
            System.out.writeBytes(Json.write(String.valueOf(refusal.getMessage())));
            exitCode = Main.BAD_INPUT;
        }
        System.out.flush();
        System.exit(exitCode);
    }

    private static void answer(Incident incident, Wording wording) throws IOException {
        List<Result> results = incident.results();
        Incident.Findings findings = incident.findings(results);
        byte[] report = Json.write(Map.of("report", IncidentReport.of(incident, results, findings, wording, _ -> "")));
        Query query = incident.query();
        System.out.writeBytes(
                Json.write(Objects.requireNonNullElse(query.names().rider(), Long.toString(query.rider()))));
        System.out.write('\n');
        // The two objects are joined as text, since a tree of the paths takes ten times their size.
        System.out.write(report, 0, report.length - 1);
        System.out.write(',');
        System.out.write(findings.geoJson(), 1, findings.geoJson().length - 1);
    }

    private static void haltAfter(InputStream input) {
        try {
            input.transferTo(OutputStream.nullOutputStream());
        } catch (IOException _) {
            // The archive has gone either way.
        }
        Runtime.getRuntime().halt(Main.FAILED);
    }

    private static void offerToTheOomKiller() {
        try {
            Files.writeString(Path.of("/proc/self/oom_score_adj"), "1000");
        } catch (IOException _) {
            // Only Linux has it.
        }
    }
}
