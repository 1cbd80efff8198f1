package io.tailwatch.cli;

import io.tailwatch.model.BadInputException;
import io.tailwatch.roads.GraphFolder;
import io.tailwatch.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Keeps what a command writes from destroying what it reads, or what the user has. */
final class Outputs {
    interface Filler {
        void fill(Path folder) throws IOException;
    }

    private Outputs() {}

    /** Refuses outputs that are one of the inputs, a file of the graph, or each other, under any name. */
    static void requireApart(List<Path> outputs, Path graph, Path... inputs) throws IOException {
        List<Path> read = Stream.concat(Stream.of(inputs), GraphFolder.files(graph).stream())
                .toList();
        for (int i = 0; i < outputs.size(); i++) {
            Path output = outputs.get(i);
            for (Path input : read) {
                if (areSame(output, input)) {
                    throw new BadInputException(output + " is one of the inputs, and would be overwritten");
                }
            }
            for (Path earlier : outputs.subList(0, i)) {
                if (!OutputFile.isDevice(output) && areSame(output, earlier)) {
                    throw new BadInputException(output + " is named for two outputs; give each a file of its own");
                }
            }
        }
    }

    static boolean areSame(Path one, Path other) throws IOException {
        return (Files.exists(one) && Files.exists(other))
                ? Files.isSameFile(one, other)
                : one.toFile().getCanonicalFile().equals(other.toFile().getCanonicalFile());
    }

    /** Has files written in a draft folder, and moves them in once all are whole. Others of their names need force. */
    static void fill(Path folder, boolean force, Filler filler) throws IOException {
        Path draft = Files.createTempDirectory(Files.createDirectories(folder), "part-");
        try {
            filler.fill(draft);
            List<Path> names;
            try (Stream<Path> files = Files.list(draft)) {
                names = files.map(file -> Objects.requireNonNull(file.getFileName()))
                        .toList();
            }
            for (Path name : force ? List.<Path>of() : names) {
                Path file = folder.resolve(name);
                if (Files.exists(file)
                        ? Files.mismatch(file, draft.resolve(name)) >= 0
                        : Files.exists(folder.resolve(name + ".gz"))) {
                    throw new BadInputException(
                            "%s has another %s already; give another folder, or --force".formatted(folder, name));
                }
            }
            // A crash must not leave old files that pass for the new ones' fellows.
            for (Path name : names) {
                Files.deleteIfExists(folder.resolve(name));
            }
            for (Path name : names) {
                DurableFiles.publish(draft.resolve(name), folder.resolve(name));
            }
        } finally {
            DurableFiles.deleteTree(draft);
        }
    }
}
