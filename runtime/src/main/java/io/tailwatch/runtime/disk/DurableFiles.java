package io.tailwatch.runtime.disk;

import io.tailwatch.model.BadInputException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** Small private files that are written whole and survive a power cut. A sealed one is CRC32C, format, contents. */
public final class DurableFiles {
    /** The file was read, and is not what was written. Any other failure to read may pass. */
    public static final class DamagedException extends IOException {
        private static final long serialVersionUID = 1;

        DamagedException(Path file) {
            super(file + " is damaged");
        }
    }

    private static final int FORMAT = 1;
    private static final int HEADER = 8;

    private DurableFiles() {}

    public static byte[] seal(byte[] contents) {
        ByteBuffer file = ByteBuffer.allocate(HEADER + contents.length);
        file.putInt(0).putInt(FORMAT).put(contents);
        return file.putInt(0, checksum(file.array())).array();
    }

    /** The contents of a sealed file. Fails if it is missing or damaged. */
    public static byte[] read(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        ByteBuffer header = ByteBuffer.wrap(bytes);
        if (bytes.length < HEADER || header.getInt() != checksum(bytes)) {
            throw new DamagedException(file);
        }
        int format = header.getInt();
        if (format != FORMAT) {
            throw new BadInputException(file + " has format " + format + ", and this version reads format " + FORMAT);
        }
        return Arrays.copyOfRange(bytes, HEADER, bytes.length);
    }

    public static void replace(Path file, byte[] bytes) throws IOException {
        Path draft = draft(file);
        Files.deleteIfExists(draft);
        create(draft, bytes);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        sync(parent(file));
    }

    /** Fails if the file exists. Its name is durable only once its folder is synced. */
    private static void create(Path file, byte[] bytes) throws IOException {
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PrivateFiles.FILE));
        sync(Files.write(file, bytes));
    }

    /** Never replaces a file. */
    public static void writeNew(Path file, byte[] bytes) throws IOException {
        createFolder(parent(file));
        create(file, bytes);
        sync(parent(file));
    }

    public static Path draft(Path file) {
        return file.resolveSibling(file.getFileName() + ".draft");
    }

    public static void publish(Path draft, Path file) throws IOException {
        sync(draft);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        sync(parent(file));
    }

    public static void createFolder(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            createFolder(parent(folder));
            Files.createDirectories(folder, PosixFilePermissions.asFileAttribute(PrivateFiles.FOLDER));
            sync(parent(folder));
        }
    }

    public static void deleteTree(Path root) throws IOException {
        if (Files.exists(root)) {
            try (Stream<Path> paths = Files.walk(root)) {
                for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                    Files.delete(path);
                }
            }
        }
    }

    /** Syncs all that is in a folder, and the folder's own name. */
    public static void syncTree(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.toList()) {
                sync(path);
            }
        }
        sync(parent(root));
    }

    public static void sync(Path fileOrFolder) throws IOException {
        try (FileChannel channel = FileChannel.open(fileOrFolder, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    private static Path parent(Path path) {
        return Objects.requireNonNull(path.toAbsolutePath().getParent());
    }

    private static int checksum(byte[] file) {
        CRC32C crc = new CRC32C();
        crc.update(file, Integer.BYTES, file.length - Integer.BYTES);
        return (int) crc.getValue();
    }
}
