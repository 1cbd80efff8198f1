package io.tailwatch.log.leader;

import io.tailwatch.log.shards.Shards;
import io.tailwatch.transport.DiskRoom;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import java.nio.file.Path;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Watches the room on this server's disk, and tells the others when it runs short. A shard that cannot get by without the
 * short disks refuses positions but goes on sealing, so old ticks leave and make room again.
 */
public final class DiskWatch {
    /** Free and total bytes of the disk that holds the log. */
    public record Disk(long free, long total) {
        public static Disk of(Path folder) {
            return new Disk(folder.toFile().getUsableSpace(), folder.toFile().getTotalSpace());
        }

        /** The room that is kept free while the replicas take so many bytes. */
        public long reserve(double taken) {
            return Math.min(LEAST_RESERVE_BYTES + (long) (taken / RESERVE_DIVISOR), total / 10);
        }
    }

    /** Seals and checkpoints for days. */
    private static final long LEAST_RESERVE_BYTES = 256 << 20;

    /** The reserve also has this part of what the replicas take, which is what they write in about ten seconds. */
    private static final int RESERVE_DIVISOR = 24;

    /** A replica's log is larger than its scratch files, and is purged later. */
    private static final double REPLICA_BYTES_A_SCRATCH_BYTE = 2.5;

    private final Shards shards;
    private final Supplier<Disk> disk;
    private volatile DiskRoom room = DiskRoom.ENOUGH;

    public DiskWatch(Shards shards, Supplier<Disk> disk) {
        this.shards = shards;
        this.disk = disk;
    }

    public boolean isShort() {
        return room == DiskRoom.SHORT;
    }

    /** Called from one thread, several times a second, with the bytes in all scratch files, and those that each replica's will grow to. */
    public void check(long scratchBytes, LongSummaryStatistics fullScratchBytes) {
        Disk space = disk.get();
        double taken = REPLICA_BYTES_A_SCRATCH_BYTE * (double) scratchBytes;
        // A young cluster's logs are still growing, and so is a replica that has just come.
        double withOneMore = REPLICA_BYTES_A_SCRATCH_BYTE
                * (double) (fullScratchBytes.getSum() + Math.max(0, fullScratchBytes.getMax()));
        long reserve = space.reserve(taken);
        // Recovery needs twice the reserve, so that the state does not flap at the line.
        DiskRoom now = space.free() < (isShort() ? 2 : 1) * reserve
                ? DiskRoom.SHORT
                : space.free() + taken < withOneMore + space.reserve(withOneMore) ? DiskRoom.TIGHT : DiskRoom.ENOUGH;
        if (now != room) {
            room = now;
            now.announce(shards.liveness());
        }
    }

    /** A disk that is short already is reported with its drain. */
    public Stream<String> problems() {
        Liveness liveness = shards.liveness();
        return liveness.members().stream()
                .map(Member::id)
                .filter(server -> liveness.isUp(server) && DiskRoom.of(liveness, server) == DiskRoom.TIGHT)
                .map(server -> "server " + server + " has too little free disk to take over a replica: enlarge it");
    }

    /** A short disk that the shard can do without is left to fill, and its replica then stops like a dead server's. */
    boolean mustRefuse(int group) {
        List<Integer> replicas = shards.replicas(group);
        long shortDisks = replicas.stream().filter(this::saysItIsShort).count();
        return shortDisks > 0 && replicas.size() - shortDisks < shards.groups().majority(group);
    }

    private boolean saysItIsShort(int server) {
        return DiskRoom.of(shards.liveness(), server) == DiskRoom.SHORT;
    }
}
