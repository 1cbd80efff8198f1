package io.tailwatch.consensus.ratis;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.disk.DataStamp;
import io.tailwatch.consensus.disk.DiskRecord;
import io.tailwatch.consensus.disk.Founder;
import io.tailwatch.consensus.disk.ReplicaFolder;
import io.tailwatch.consensus.disk.Snapshot;
import io.tailwatch.consensus.placement.TargetPlacement;
import io.tailwatch.consensus.proof.Doubt;
import io.tailwatch.consensus.proof.UnprovenRestart;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.MemberList;
import io.tailwatch.transport.links.Founding;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a starting server learns from a majority before its replicas take part: whether the cluster is new, and whether
 * its own disk is an older copy. Afterwards it keeps up the counters that let others learn the same.
 *
 * <p>The cluster is founded only when every founder has never seen it founded, and its {@link Founder} agrees. The
 * founding names their disks, so a founder that hears of it late, or after a crash, still knows that its disk is not a
 * replacement.
 */
final class DiskCheck {
    /**
     * @param seen by group, the highest counter that the asker announced while it had a replica of it
     * @param brokenAtMillis see {@link Groups#brokenAtMillis}
     * @param knowsGraph it has both a stamp and a replica that has been whole. Only servers of one graph answer each other
     */
    record Hello(
            long disk,
            @Nullable Map<Integer, Long> founding,
            boolean wouldFound,
            Map<Integer, Long> seen,
            long brokenAtMillis,
            boolean knowsGraph) {}

    private static final Logger LOG = LoggerFactory.getLogger(DiskCheck.class);
    private static final String SUBJECT = "disk";

    private final LocalServer local;
    private final DiskRecord diskRecord;
    private final Founding founding;
    private final Founder founder;
    private final List<ReplicaFolder> folders;
    private final long startedAt = LocalServer.millis();
    private volatile Optional<DataStamp.Lost> lostStamp;
    private volatile boolean wouldFound;
    private volatile boolean admitted;
    private volatile String waitingFor = "the other servers";

    DiskCheck(LocalServer local, Founder founder, List<ReplicaFolder> folders, Optional<DataStamp.Lost> lostStamp) {
        this.lostStamp = lostStamp;
        this.local = local;
        this.diskRecord = local.diskRecord();
        this.founding = local.founding();
        this.founder = founder;
        this.folders = folders;
    }

    /**
     * Up to release 0.4.0 a cluster of one could grow. A snapshot from before that looks like a whole cluster, and only its
     * operator can tell.
     */
    static void requireNeverGrown(ClusterConfig config, MemberList known, Path folder) {
        Path confirmation = folder.resolve("never-grew");
        if (config.format() == 1 && known.members().size() == 1 && Files.notExists(confirmation)) {
            throw new BadInputException(
                    ("this is a cluster of one from a release that let it grow, so its folder may be from before other servers came."
                                    + " If it has never had another, create the file %s. If it has, start this server beside them with an empty data folder")
                            .formatted(confirmation));
        }
    }

    boolean admitted() {
        return admitted;
    }

    String waitingFor() {
        return waitingFor;
    }

    Hello hello(int asker) {
        listen();
        Map<Integer, Long> seen = new HashMap<>();
        Stream.concat(IntStream.range(0, local.groups()).boxed(), diskRecord.groups().stream())
                .filter(group -> diskRecord.seen(asker, group) > 0)
                .forEach(group -> seen.put(group, diskRecord.seen(asker, group)));
        boolean knowsGraph = lostStamp.isEmpty()
                && diskRecord.groups().stream()
                        .anyMatch(group -> diskRecord.mark(group).doubt() != Doubt.LOST);
        return new Hello(
                diskRecord.disk(), diskRecord.founding(), wouldFound, seen, diskRecord.brokenAtMillis(), knowsGraph);
    }

    void tryToEnter() throws IOException {
        Optional<String> objection = diskRecord.founding() == null ? founder.objection() : Optional.empty();
        wouldFound = diskRecord.founding() == null && objection.isEmpty();
        List<Integer> members = local.members();
        Map<Integer, Hello> hellos = local.messenger()
                .survey(members, Messenger.Kind.HELLO, 0, Hello.class)
                .join();
        hellos.put(local.self(), new Hello(diskRecord.disk(), diskRecord.founding(), wouldFound, Map.of(), 0, false));

        Optional<Map<Integer, Long>> known = hellos.values().stream()
                .map(Hello::founding)
                .filter(Objects::nonNull)
                .max(Comparator.comparing(this::namesThisDisk));
        Optional<String> obstacle =
                known.isPresent() ? obstacleToJoining(hellos) : obstacleToFounding(hellos, objection);
        if (obstacle.isPresent()) {
            waitingFor = obstacle.get();
            return;
        }
        if (!hasStampOrRestoresIt(hellos)) {
            waitingFor =
                    "a server that knows the cluster's road graph, since this data folder has lost its stamp. If all have, then on one: "
                            + DataStamp.CURE;
            return;
        }
        Map<Integer, Long> disks = known.orElseGet(() -> disksOf(hellos));
        if (known.isEmpty()) {
            founder.beginFounding();
            if (!founding.adopt(idOf(disks))) {
                return;
            }
        } else if (hellos.keySet().containsAll(members)) {
            // This takes effect only if every ledger was lost.
            var _ = founding.adopt(DiskRecord.UNNAMED_FOUNDING);
        }
        Map<Integer, Long> ahead = hellos.values().stream()
                .flatMap(hello -> hello.seen().entrySet().stream())
                .filter(seen -> seen.getValue() > diskRecord.counter())
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Math::max));
        enter(disks, hellos, ahead);
    }

    private boolean hasStampOrRestoresIt(Map<Integer, Hello> hellos) throws IOException {
        if (lostStamp.isPresent() && hellos.values().stream().anyMatch(Hello::knowsGraph)) {
            LOG.warn("This data folder had lost its stamp, and other servers have confirmed its road graph");
            lostStamp.get().restore();
            lostStamp = Optional.empty();
        }
        return lostStamp.isEmpty();
    }

    /** Raises this disk's counter, and saves it with the others' and with the replicas' progress. */
    synchronized void advance() throws IOException {
        listen();
        diskRecord.setFoundingId(founding.id());
        diskRecord.saveAt(nextCounter());
        announce();
    }

    /** It is bumped to the time of every {@link UnprovenRestart}, past all that others saw of disks that were rolled back together. */
    private long nextCounter() {
        return Math.max(diskRecord.counter() + 1, diskRecord.lastRestartMillis());
    }

    /** The time also clears any counter of a former disk that only an absent server has seen. */
    private long counterPast(Collection<Long> ahead) {
        long now = local.liveness().nowMillis();
        return ahead.stream().map(seen -> Math.max(seen + 1, now)).reduce(nextCounter(), Math::max);
    }

    private Optional<String> obstacleToFounding(Map<Integer, Hello> hellos, Optional<String> ownObjection) {
        List<Integer> founders = founders();
        if (!local.members().equals(founders) || !founders.contains(local.self())) {
            return Optional.of("a server that holds the cluster's data; servers " + absent(local.members(), hellos)
                    + " do not answer");
        }
        if (ownObjection.isPresent()) {
            return ownObjection;
        }
        if (!hellos.keySet().containsAll(founders)) {
            return Optional.of("servers " + absent(founders, hellos) + ": a new cluster needs all its founders once");
        }
        List<Integer> unwilling = founders.stream()
                .filter(server -> !Objects.requireNonNull(hellos.get(server)).wouldFound())
                .toList();
        if (!unwilling.isEmpty()) {
            return Optional.of("servers " + unwilling + " to agree that the cluster is new; their problems say how");
        }
        return Optional.ofNullable(founding.id())
                .filter(heard -> !heard.equals(idOf(disksOf(hellos))))
                .map(_ -> "a server that holds the cluster's data");
    }

    private Optional<String> obstacleToJoining(Map<Integer, Hello> hellos) {
        List<Integer> counted = local.counted();
        if (counted.stream().filter(hellos::containsKey).count() <= counted.size() / 2) {
            return Optional.of(
                    "a majority to vouch for this disk; servers " + absent(counted, hellos) + " do not answer");
        }
        if (counted.size() > 1) {
            return Optional.empty();
        }
        // Earlier releases let a cluster of one grow, and a disk from before that knows of nobody to ask.
        Optional<Path> growth =
                local.liveness().memberList().version() == 0 ? founder.signOfGrowth() : Optional.empty();
        if (growth.isPresent()) {
            return Optional.of("another disk: this one knows of no other server, but " + growth.get()
                    + " shows that the cluster has had more. Start this server beside them with an empty data folder. If none"
                    + " of them ever ran, delete that file");
        }
        return LocalServer.millis() - startedAt < local.tuning().vouchWait().toMillis()
                ? Optional.of("a call from any other server")
                : Optional.empty();
    }

    private synchronized void enter(
            Map<Integer, Long> foundingDisks, Map<Integer, Hello> hellos, Map<Integer, Long> ahead) throws IOException {
        if (!ahead.isEmpty()) {
            LOG.warn(
                    "This disk is empty or older than the one that this server last ran on; its replicas must catch up");
            ahead.keySet().forEach(group -> diskRecord.doubt(group, diskRecord.isCopy() ? Doubt.OLD_COPY : Doubt.LOST));
        }
        diskRecord.setFoundingId(founding.id());
        if (diskRecord.founding() == null) {
            if (namesThisDisk(foundingDisks) && ahead.isEmpty()) {
                found();
            }
            diskRecord.setFounding(foundingDisks);
        }
        hellos.values().forEach(hello -> diskRecord.noteBreak(hello.brokenAtMillis()));
        diskRecord.saveAt(counterPast(ahead.values()));
        founder.noteFounded();
        announce();
        admitted = true;
    }

    private List<Integer> founders() {
        return local.config().members().stream().map(Member::id).sorted().toList();
    }

    private static Map<Integer, Long> disksOf(Map<Integer, Hello> hellos) {
        return hellos.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, hello -> hello.getValue().disk()));
    }

    /** Disks' ids are random, and founders that act at once get the same from them. */
    private static String idOf(Map<Integer, Long> disks) {
        return Long.toHexString(disks.values().stream().reduce(0L, (a, b) -> a ^ b));
    }

    private boolean namesThisDisk(Map<Integer, Long> disks) {
        return Objects.equals(disks.get(local.self()), diskRecord.disk());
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

    /** Only where this disk has caught up does it outdate another, so a start on a wrong mount condemns nothing. */
    private void announce() {
        var out = new ByteWriter(32).unsigned(diskRecord.counter());
        diskRecord.groups().stream()
                .filter(group -> diskRecord.mark(group).doubt() == Doubt.NONE)
                .forEach(out::unsigned);
        local.liveness().gossip(SUBJECT, out.toArray());
    }

    private void listen() {
        for (int server : local.members()) {
            local.liveness().announced(server, SUBJECT).ifPresent(bytes -> {
                var in = new ByteReader(bytes);
                long counter = in.unsigned();
                while (in.hasMore()) {
                    diskRecord.saw(server, in.unsignedInt(), counter);
                }
            });
        }
    }

    private static List<Integer> absent(List<Integer> servers, Map<Integer, Hello> hellos) {
        return servers.stream().filter(server -> !hellos.containsKey(server)).toList();
    }
}
