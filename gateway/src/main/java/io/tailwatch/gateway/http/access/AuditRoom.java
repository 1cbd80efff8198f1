package io.tailwatch.gateway.http.access;

import io.tailwatch.log.leader.DiskWatch;
import io.tailwatch.transport.DiskRoom;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;

/** Keeps the audit log out of the disk's reserve, which is for saving positions, and off a full volume. One thread's. */
final class AuditRoom {
    /** So much is written between two looks at the disk. */
    private static final int STEP_BYTES = 64 << 10;

    /** So that lines wait whole, and none is cut short by a full volume. */
    private static final int SLACK_BYTES = 4 << 20;

    private final Path folder;
    private final Supplier<DiskRoom> ofData;
    private final Function<Path, DiskWatch.Disk> disks;
    private long granted;

    AuditRoom(Path folder, Supplier<DiskRoom> ofData) {
        this(folder, ofData, DiskWatch.Disk::of);
    }

    AuditRoom(Path folder, Supplier<DiskRoom> ofData, Function<Path, DiskWatch.Disk> disks) {
        this.folder = folder.toAbsolutePath();
        this.ofData = ofData;
        this.disks = disks;
    }

    void take(int bytes) throws IOException {
        if (granted < bytes) {
            if (isNearReserve()) {
                throw new IOException("the disk's last room is kept for positions");
            }
            DiskWatch.Disk own = disks.apply(folder);
            if (own.free() < Math.min(SLACK_BYTES, own.reserve(0))) {
                throw new IOException("the audit log's volume is full");
            }
            granted = STEP_BYTES;
        }
        granted -= bytes;
    }

    /** Whether a token may take more than its own room. */
    boolean isAmple() {
        DiskWatch.Disk disk = disks.apply(folder);
        return disk.free() > disk.total() / 2;
    }

    /** Others fill the disk too. */
    void forget() {
        granted = 0;
    }

    private boolean isNearReserve() throws IOException {
        Path data = Objects.requireNonNull(folder.getParent());
        DiskWatch.Disk disk = disks.apply(data);
        return (ofData.get() != DiskRoom.ENOUGH || disk.free() < 2 * disk.reserve(0))
                && (!Files.isDirectory(folder) || Files.getFileStore(folder).equals(Files.getFileStore(data)));
    }
}
