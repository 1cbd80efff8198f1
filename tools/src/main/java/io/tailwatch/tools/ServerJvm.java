package io.tailwatch.tools;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import com.sun.management.VMOption;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The Java command of a server that shares this machine with others. */
public final class ServerJvm {
    private static final String MAIN_CLASS = "io.tailwatch.cli.Main";
    private static final String VECTOR_MODULE = "--add-modules=jdk.incubator.vector";
    private static final long MIN_HEAP_MB = 512;
    private static final long MAX_HEAP_MB = 5632;

    /** Leaves the rest for the index, the servers' native memory and a load generator. */
    private static final double HEAPS_SHARE_OF_MEMORY = 0.5;

    private ServerJvm() {}

    /** Each server's share of the cores. Without it, every JVM would size its pools for the whole machine. */
    static int fairThreads(int servers) {
        return Math.max(1, Math.ceilDiv(Runtime.getRuntime().availableProcessors(), servers));
    }

    /** The command up to the name of the main class. */
    static List<String> command(int servers, int threads, PlannedLoad plannedLoad) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(commonFlags());
        command.addAll(
                switch (plannedLoad) {
                    case LIGHT -> lightened(launchersFlags());
                    case RUSH -> rushed(launchersFlags());
                    case HEAVY -> launchersFlags();
                });
        command.add("-Xmx" + heapMegabytes(servers) + "m");
        command.add("-XX:ActiveProcessorCount=" + Math.max(2, threads));
        Arrays.stream(System.getenv().getOrDefault("TAILWATCH_JAVA_OPTS", "").split("\\s+"))
                .filter(flag -> !flag.isEmpty())
                .forEach(command::add);
        command.addAll(List.of("-cp", classPath(), MAIN_CLASS));
        return command;
    }

    private static List<String> commonFlags() throws IOException {
        try (InputStream file = Objects.requireNonNull(ServerJvm.class.getResourceAsStream("/server-jvm.options"))) {
            return new String(file.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("-") && !line.equals(VECTOR_MODULE))
                    .toList();
        }
    }

    /** Vector code is slow until the optimising compiler has had it, so its scalar twins run instead. */
    private static List<String> lightened(List<String> flags) {
        return Stream.concat(
                        flags.stream().filter(flag -> !flag.equals(VECTOR_MODULE) && !flag.contains("server-trained")),
                        Stream.of(
                                "-Dtailwatch.vectors=false", "-XX:TieredStopAtLevel=1", "-XX:-UseTransparentHugePages"))
                .toList();
    }

    /**
     * Copying a growing heap into untouched memory pauses a server for so long that the others take its region. With
     * small regions large arrays are never copied, and the rest is copied once.
     */
    private static List<String> rushed(List<String> flags) {
        return Stream.concat(flags.stream(), Stream.of("-XX:G1HeapRegionSize=1m", "-XX:MaxTenuringThreshold=0"))
                .toList();
    }

    /** Either the ahead-of-time cache or the vector module. */
    private static List<String> launchersFlags() {
        return System.getProperty("tailwatch.serverFlags", VECTOR_MODULE)
                .lines()
                .toList();
    }

    private static long heapMegabytes(int servers) {
        return Math.clamp((long) (memoryBytes() * heapsShareOfMemory() / servers) >> 20, MIN_HEAP_MB, MAX_HEAP_MB);
    }

    /** What the JVMs that this one starts may take together. It is less if the user has allowed this one less. */
    public static double heapsShareOfMemory() {
        VMOption allowed = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("MaxRAMPercentage");
        return allowed.getOrigin() == VMOption.Origin.DEFAULT
                ? HEAPS_SHARE_OF_MEMORY
                : Math.min(HEAPS_SHARE_OF_MEMORY, Double.parseDouble(allowed.getValue()) / 100);
    }

    /** The machine's, or else the container's. */
    public static double memoryBytes() {
        return (double)
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    }

    private static String classPath() {
        return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
    }
}
