package io.tailwatch.faults.inject;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A small folder as a snapshot below the file system keeps it: each file returns with its inode and its times. */
final class VolumeSnapshot {
    @SuppressWarnings("ArrayRecordComponent")
    private record Kept(Path file, Path link, byte[] bytes, FileTime modified) {}

    private final Path folder;
    private final Path links;
    private final List<Kept> files = new ArrayList<>();

    /** The links lie in the folder, since it may be a mount point. */
    VolumeSnapshot(Path folder) throws IOException {
        this.folder = folder;
        List<Path> all = Disks.below(folder);
        links = Files.createDirectory(folder.resolve("snapshot"));
        for (Path file : all) {
            if (Files.isRegularFile(file)) {
                Path link = Files.createLink(links.resolve(Integer.toString(files.size())), file);
                files.add(new Kept(file, link, Files.readAllBytes(file), Files.getLastModifiedTime(file)));
            }
        }
    }

    void restore() throws IOException {
        for (Path path : Disks.below(folder).reversed()) {
            if (!path.startsWith(links)) {
                Files.delete(path);
            }
        }
        for (Kept kept : files) {
            Files.createDirectories(Objects.requireNonNull(kept.file().getParent()));
            Files.move(kept.link(), kept.file());
            Files.setLastModifiedTime(Files.write(kept.file(), kept.bytes()), kept.modified());
        }
        Files.delete(links);
    }
}
