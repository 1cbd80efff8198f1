package io.tailwatch.log;

import io.tailwatch.transport.Member;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Watches this server's disk, and tells the others when it runs short. Replicas move off a short disk if
 * they can. A shard that cannot get by refuses positions but goes on sealing, so old ticks leave and make room again.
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

    private static final Logger LOG = LoggerFactory.getLogger(DiskWatch.class);
    private static final String SUBJECT = "room";
    private static final byte ENOUGH = 0;
    private static final byte NO_DISK = 1;
    private static final byte NO_DISK_LATELY = 2;
    private static final int REPLICAS = 3;

    /** Replicas that leave a disk free it, and would fill it again if they came straight back. */
    private static final long LATELY_NANOS = TimeUnit.MINUTES.toNanos(10);
    /** Several seconds of the heaviest load, and then seals for days. A small disk keeps a tenth instead. */
    private static final long DISK_RESERVE_BYTES = 256 << 20;

    private final Shards shards;
    private final Supplier<Disk> disk;
    private final LongSupplier nanos;
    private byte own = ENOUGH;
    private long noDiskAt;

    DiskWatch(Shards shards, Supplier<Disk> disk, LongSupplier nanos) {
        this.shards = shards;
        this.disk = disk;
        this.nanos = nanos;
        noDiskAt = nanos.getAsLong() - LATELY_NANOS;
    }

    /** Those that are full, and as many of those that were lately as leaves a place for each of a shard's replicas. */
    Set<Integer> serversShortOfDisk() {
        return Stream.concat(
                        serversIn(NO_DISK), serversIn(NO_DISK_LATELY).limit(Math.max(0, serversWithRoom() - REPLICAS)))
                .collect(Collectors.toSet());
    }

    private Stream<Integer> serversIn(byte state) {
        return shards.liveness().members().stream().map(Member::id).filter(server -> stateOf(server) == state);
    }

    /** Called from one thread, several times a second. */
    void check() {
        byte now = measure();
        if (now != own) {
            switch (now) {
                case NO_DISK ->
                    LOG.error("The disk is nearly full: its replicas move away if they can, and stop when it is full");
                case NO_DISK_LATELY -> LOG.info("The disk has room again: replicas that left return in ten minutes");
                default -> LOG.info("There is room for positions again");
            }
            own = now;
            shards.liveness().announce(SUBJECT, new byte[] {now});
        }
    }

    /** A short disk that the shard can do without is left to fill, and its replica then stops like a dead server's. */
    boolean mustRefuse(int shard) {
        List<Byte> states = shards.replicas(shard).stream().map(this::stateOf).toList();
        int shortDisks = Collections.frequency(states, NO_DISK);
        return shortDisks > 0 && states.size() - shortDisks <= REPLICAS / 2;
    }

    private long serversWithRoom() {
        return Stream.concat(serversIn(ENOUGH), serversIn(NO_DISK_LATELY))
                .filter(shards.liveness()::isUp)
                .count();
    }

    private byte measure() {
        Disk space = disk.get();
        long reserve = space.reserve();
        // Recovery needs twice the reserve, so that the state does not flap at the line.
        if (space.free() < (own == NO_DISK ? 2 * reserve : reserve)) {
            noDiskAt = nanos.getAsLong();
            return NO_DISK;
        }
        return nanos.getAsLong() - noDiskAt < LATELY_NANOS ? NO_DISK_LATELY : ENOUGH;
    }

    private byte stateOf(int server) {
        return shards.liveness()
                .announced(server, SUBJECT)
                .map(state -> state[0])
                .orElse(ENOUGH);
    }
}
