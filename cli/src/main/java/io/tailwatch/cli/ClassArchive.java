package io.tailwatch.cli;

import io.tailwatch.tools.Folders;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Replays a tiny recording to learn which classes a command and its servers load, and archives them parsed and verified.
 * The launcher runs it once, with the JVM flags and class path that the archive must suit.
 */
public final class ClassArchive {
    private static final String LIST_CLASSES = "-XX:DumpLoadedClassList=%p.loaded";
    private static final String REPLAY =
            "replay --graph . --positions positions.csv --queries queries.csv --out results.jsonl --report report.json";

    private final Path folder;

    private ClassArchive(Path folder) {
        this.folder = folder;
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        Path archive = Path.of(arguments[0]).toAbsolutePath();
        Path folder = Files.createTempDirectory(archive.getParent(), "training");
        try {
            ClassArchive training = new ClassArchive(folder);
            training.writeRecording();
            training.java(LIST_CLASSES + " " + Main.class.getName() + " " + REPLAY);
            Files.write(folder.resolve("classes"), training.loadedClasses());
            training.java("-Xshare:dump -XX:SharedClassListFile=classes -XX:SharedArchiveFile=archive");
            Files.move(folder.resolve("archive"), archive);
        } finally {
            Folders.delete(folder);
        }
    }

    private void writeRecording() throws IOException {
        write("nodes.csv", "id,lat,lon 1,0,0 2,0,0.001 3,0.001,0.001 4,0.001,0");
        write("edges.csv", "id,from,to,length_m 1,1,2,120 2,2,3,120 3,3,4,120 4,4,1,120 5,1,3,170");
        write("queries.csv", "query,rider,k,from_tick,until_tick 1,1,10,0,9 2,2,10,0,9");
        StringBuilder positions = new StringBuilder("tick,vehicle,edge,offset_m");
        for (int row = 0; row < 150; row++) {
            positions.append(" %d,%d,%d,5.5".formatted(row / 15, row % 15, 1 + row % 3));
        }
        write("positions.csv", positions.toString());
    }

    private void write(String file, String rows) throws IOException {
        Files.writeString(folder.resolve(file), rows.replace(' ', '\n') + "\n");
    }

    /** The lists of all the processes as one, without each list's own numbering or classes from other loaders. */
    private Set<String> loadedClasses() throws IOException {
        Set<String> classes = new LinkedHashSet<>();
        try (DirectoryStream<Path> lists = Files.newDirectoryStream(folder, "*.loaded")) {
            for (Path list : lists) {
                Files.readAllLines(list).stream()
                        .filter(line -> !line.contains(" source: "))
                        .forEach(line -> classes.add(line.replaceFirst(" id: \\d+$", "")));
            }
        }
        return classes;
    }

    private void java(String arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of("-cp", System.getProperty("java.class.path")));
        command.addAll(List.of(arguments.split(" ", -1)));
        ProcessBuilder builder =
                new ProcessBuilder(command).directory(folder.toFile()).inheritIO();
        builder.environment().put("TAILWATCH_JAVA_OPTS", LIST_CLASSES);
        if (builder.start().waitFor() != 0) {
            throw new IOException("failed: java " + arguments);
        }
    }
}
