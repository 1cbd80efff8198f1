package io.tailwatch.consensus;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.transport.Member;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a starting server learns from a majority before it opens any replica: whether the cluster is new, and whether
 * its own disk is an older copy. Afterwards it keeps up the counters that let others learn the same.
 *
 * <p>The cluster is founded only when every founder says that it has never seen it founded. The founding names their
 * disks, so a founder that hears of it late, or after a crash, still knows that its disk is not a replacement.
 */
final class DiskCheck {
    /** @param seen the highest counter heard from the asker */
    record Hello(long disk, @Nullable Map<Integer, Long> founding, long seen) {}

    private static final Logger LOG = LoggerFactory.getLogger(DiskCheck.class);
    private static final String SUBJECT = "disk";
    /** Clears any counter of a former disk that only an absent server has seen. */
    private static final long COUNTER_LEAP = 1_000_000;

    private final LocalServer local;
    private final DiskRecord diskRecord;
    private final List<ReplicaFolder> folders;
    private volatile boolean admitted;
    private volatile String waitingFor = "the other servers";

    DiskCheck(LocalServer local, List<ReplicaFolder> folders) {
        this.local = local;
        this.diskRecord = local.diskRecord();
        this.folders = folders;
    }

    boolean admitted() {
        return admitted;
    }

    String waitingFor() {
        return waitingFor;
    }

    Hello hello(int asker) {
        listen();
        return new Hello(diskRecord.disk(), diskRecord.founding(), diskRecord.seen(asker));
    }

    void tryToEnter() throws IOException {
        List<Integer> members = local.members();
        Map<Integer, Hello> hellos = local.messenger()
                .survey(members, Messenger.Kind.HELLO, 0, Hello.class)
                .join();
        hellos.put(local.self(), new Hello(diskRecord.disk(), diskRecord.founding(), 0));
        List<Map<Integer, Long>> foundings = hellos.values().stream()
                .map(Hello::founding)
                .filter(Objects::nonNull)
                .toList();
        List<Integer> founders =
                local.config().members().stream().map(Member::id).toList();
        if (foundings.isEmpty() && !hellos.keySet().containsAll(founders)) {
            waitingFor = "servers " + absent(founders, hellos) + ": a new cluster needs all its founders once";
            return;
        }
        if (hellos.size() <= members.size() / 2) {
            waitingFor = "a majority to vouch for this disk; servers " + absent(members, hellos) + " do not answer";
            return;
        }
        long seen = hellos.values().stream().mapToLong(Hello::seen).max().orElseThrow();
        boolean behind = seen > diskRecord.counter();
        if (behind) {
            LOG.warn(
                    "This disk is empty or older than the one that this server last ran on; its replicas will be rebuilt");
            diskRecord.doubtAll(Doubt.LOST);
        }
        if (diskRecord.founding() == null) {
            Map<Integer, Long> founding = foundings.stream()
                    .max(Comparator.comparing(this::namesThisDisk))
                    .orElseGet(() -> founders.stream()
                            .collect(Collectors.toMap(
                                    id -> id,
                                    id -> Objects.requireNonNull(hellos.get(id)).disk())));
            if (namesThisDisk(founding) && !behind) {
                found();
            }
            diskRecord.setFounding(founding);
        }
        diskRecord.saveAt(behind ? seen + COUNTER_LEAP : diskRecord.counter() + 1);
        announce();
        admitted = true;
    }

    /** Raises this disk's counter, and saves it with the others' and with the replicas' progress. */
    synchronized void advance() throws IOException {
        listen();
        diskRecord.saveAt(diskRecord.counter() + 1);
        announce();
    }

    private boolean namesThisDisk(Map<Integer, Long> founding) {
        return Objects.equals(founding.get(local.self()), diskRecord.disk());
    }

    private void found() throws IOException {
        List<List<Integer>> placement = TargetPlacement.founding(local.config());
        for (int group = 0; group < placement.size(); group++) {
            if (placement.get(group).contains(local.self())) {
                folders.get(group).install(Snapshot.founding(placement.get(group)), false);
                diskRecord.setMark(group, DiskRecord.Mark.FOUNDED);
            }
        }
    }

    private void announce() {
        local.liveness()
                .mention(
                        SUBJECT,
                        new ByteWriter(8).unsigned(diskRecord.counter()).toArray());
    }

    private void listen() {
        for (int server : local.members()) {
            local.liveness()
                    .announced(server, SUBJECT)
                    .ifPresent(bytes -> diskRecord.saw(server, new ByteReader(bytes).unsigned()));
        }
    }

    private static List<Integer> absent(List<Integer> servers, Map<Integer, Hello> hellos) {
        return servers.stream().filter(server -> !hellos.containsKey(server)).toList();
    }
}
