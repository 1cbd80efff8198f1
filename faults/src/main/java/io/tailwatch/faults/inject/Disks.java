package io.tailwatch.faults.inject;

import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Harms a data folder, knowing nothing of what its files are for. */
final class Disks {
    private static final int FILES_FLIPPED = 6;

    private Disks() {}

    static List<Path> below(Path folder) throws IOException {
        try (Stream<Path> paths = Files.walk(folder)) {
            return paths.skip(1).sorted().toList();
        }
    }

    /** Keeps the folder itself, which may be a mount point. */
    static void empty(Path folder) throws IOException {
        for (Path path : below(folder).reversed()) {
            Files.delete(path);
        }
    }

    /** Makes one folder equal to another. Files that both have are written over, and so keep their identity. */
    static void mirror(Path from, Path to) throws IOException {
        Files.createDirectories(to);
        for (Path path : below(to).reversed()) {
            if (!Files.exists(from.resolve(to.relativize(path)))) {
                Files.delete(path);
            }
        }
        for (Path path : below(from)) {
            Path copy = to.resolve(from.relativize(path));
            if (Files.isDirectory(path)) {
                Files.createDirectories(copy);
            } else {
                Files.write(copy, Files.readAllBytes(path));
            }
        }
    }

    /** Deletes one file, halves another and changes a byte in several. Returns what it did. */
    static List<String> damage(Path folder, SplittableRandom random) throws IOException {
        List<Path> files = new ArrayList<>(below(folder));
        files.removeIf(path -> !Files.isRegularFile(path) || path.toFile().length() == 0);
        Collections.shuffle(files, random);
        List<String> done = new ArrayList<>();
        Path deleted = files.removeLast();
        Files.delete(deleted);
        done.add("deleted " + folder.relativize(deleted));
        Path halved = files.removeLast();
        try (RandomAccessFile file = new RandomAccessFile(halved.toFile(), "rw")) {
            file.setLength(file.length() / 2);
        }
        done.add("halved " + folder.relativize(halved));
        for (Path flipped : files.subList(0, Math.min(FILES_FLIPPED, files.size()))) {
            byte[] bytes = Files.readAllBytes(flipped);
            int at = random.nextInt(bytes.length);
            bytes[at] = (byte) ~bytes[at];
            Files.write(flipped, bytes);
            done.add("changed byte " + at + " of " + folder.relativize(flipped));
        }
        return done;
    }

    /** Grows a file until its disk has no room left. */
    static void fill(Path ballast) throws IOException {
        byte[] page = new byte[4096];
        try (OutputStream out = Files.newOutputStream(ballast, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
            while (true) {
                out.write(page);
            }
        } catch (IOException e) {
            if (!String.valueOf(e.getMessage()).contains("No space left")) {
                throw e;
            }
        }
    }
}
