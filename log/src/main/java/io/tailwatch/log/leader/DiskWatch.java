package io.tailwatch.log.leader;

import io.tailwatch.log.shards.Shards;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;

/**
 * Watches the room on this server's disk, and tells the others when it runs short. A shard that cannot get by without the
 * short disks refuses positions but goes on sealing, so old ticks leave and make room again.
 */
public final class DiskWatch {
    /** Free and total bytes of the disk that holds the log. */
    public record Disk(long free, long total) {
        long reserve() {
            return Math.min(DISK_RESERVE_BYTES, total / 10);
        }

        public static Disk of(Path folder) {
            return new Disk(folder.toFile().getUsableSpace(), folder.toFile().getTotalSpace());
        }
    }

    private static final String SUBJECT = "room";
    private static final int REPLICAS = 3;

    /** Several seconds of the heaviest load, and then seals for days. A small disk keeps a tenth instead. */
    private static final long DISK_RESERVE_BYTES = 256 << 20;

    private final Shards shards;
    private final Supplier<Disk> disk;
    private volatile boolean isShort;

    public DiskWatch(Shards shards, Supplier<Disk> disk) {
        this.shards = shards;
        this.disk = disk;
    }

    public boolean isShort() {
        return isShort;
    }

    /** Called from one thread, several times a second. */
    public void check() {
        Disk space = disk.get();
        // Recovery needs twice the reserve, so that the state does not flap at the line.
        boolean now = space.free() < (isShort ? 2 : 1) * space.reserve();
        if (now != isShort) {
            isShort = now;
            shards.liveness().announce(SUBJECT, new byte[] {(byte) (now ? 1 : 0)});
        }
    }

    /** A short disk that the shard can do without is left to fill, and its replica then stops like a dead server's. */
    boolean mustRefuse(int group) {
        List<Integer> replicas = shards.replicas(group);
        long shortDisks = replicas.stream().filter(this::saysItIsShort).count();
        return shortDisks > 0 && replicas.size() - shortDisks <= REPLICAS / 2;
    }

    private boolean saysItIsShort(int server) {
        return shards.liveness()
                .announced(server, SUBJECT)
                .filter(said -> said[0] == 1)
                .isPresent();
    }
}
