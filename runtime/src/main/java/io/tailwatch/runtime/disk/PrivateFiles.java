package io.tailwatch.runtime.disk;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps files from every user but their owner. */
public final class PrivateFiles {
    static final Set<PosixFilePermission> FILE = PosixFilePermissions.fromString("rw-------");
    static final Set<PosixFilePermission> FOLDER = PosixFilePermissions.fromString("rwx------");

    private static final Logger LOG = LoggerFactory.getLogger(PrivateFiles.class);

    private PrivateFiles() {}

    /** Sets the process's umask, which is the only way to reach the files that libraries create. */
    @SuppressWarnings("restricted")
    public static void fromNowOn() {
        Linker linker = Linker.nativeLinker();
        var umask = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("umask"), FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT));
        try {
            umask.invokeExact(0b000_111_111);
        } catch (Throwable impossible) {
            throw new IllegalStateException(impossible);
        }
    }

    /** Replaces a file whole. Written by root, it goes to its old owner or its folder's, so that a server can still read it. */
    public static void replace(Path file, byte[] bytes) throws IOException {
        Path folder = Objects.requireNonNull(file.toAbsolutePath().getParent());
        Path draft = DurableFiles.draft(file);
        Files.deleteIfExists(draft);
        DurableFiles.writeNew(draft, bytes);
        if (Files.getOwner(draft).getName().equals("root")) {
            Files.setOwner(draft, Files.getOwner(Files.exists(file) ? file : folder));
        }
        DurableFiles.publish(draft, file);
    }

    /**
     * Restricts the entries whose names are ours, with all below them. The folder itself is restricted only if it holds
     * nothing else, since it may be a home or {@code /var/lib}.
     */
    public static void restrict(Path folder, Predicate<String> isOurs) throws IOException {
        List<Path> entries;
        try (Stream<Path> listed = Files.list(folder)) {
            entries = listed.filter(entry -> !entry.endsWith("lost+found")).toList();
        }
        List<Path> ours = entries.stream()
                .filter(entry -> isOurs.test(String.valueOf(entry.getFileName())))
                .toList();
        for (Path entry : ours) {
            try (Stream<Path> below = Files.walk(entry.toRealPath())) {
                below.forEach(PrivateFiles::restrict);
            }
        }
        if (ours.size() == entries.size()) {
            restrict(folder.toRealPath());
        }
    }

    private static void restrict(Path path) {
        try {
            Set<PosixFilePermission> allowed = Files.getPosixFilePermissions(path, LinkOption.NOFOLLOW_LINKS);
            if (allowed.retainAll(FOLDER) && !Files.isSymbolicLink(path)) {
                Files.setPosixFilePermissions(path, allowed);
            }
        } catch (IOException notOurs) {
            LOG.warn("Other users may be able to read {}: {}", path, notOurs.toString());
        }
    }
}
