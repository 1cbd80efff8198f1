package io.tailwatch.consensus;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.net.Member;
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
final class Admission {
    /** @param seen the highest counter heard from the asker */
    record Hello(long disk, @Nullable Map<Integer, Long> founding, long seen) {}

    private static final Logger LOG = LoggerFactory.getLogger(Admission.class);
    private static final String SUBJECT = "disk";
    /** Clears any counter of a former disk that only an absent server has seen. */
    private static final long COUNTER_LEAP = 1_000_000;

    private final Host host;
    private final Ledger ledger;
    private final List<ReplicaFolder> folders;
    private volatile boolean admitted;
    private volatile String waitingFor = "the other servers";

    Admission(Host host, List<ReplicaFolder> folders) {
        this.host = host;
        this.ledger = host.ledger();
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
        return new Hello(ledger.disk(), ledger.founding(), ledger.seen(asker));
    }

    void tryToEnter() throws IOException {
        List<Integer> members = host.members();
        Map<Integer, Hello> hellos = host.messenger()
                .survey(members, Messenger.Kind.HELLO, 0, Hello.class)
                .join();
        hellos.put(host.self(), new Hello(ledger.disk(), ledger.founding(), 0));
        List<Map<Integer, Long>> foundings = hellos.values().stream()
                .map(Hello::founding)
                .filter(Objects::nonNull)
                .toList();
        List<Integer> founders =
                host.config().members().stream().map(Member::id).toList();
        if (foundings.isEmpty() && !hellos.keySet().containsAll(founders)) {
            waitingFor = "servers " + absent(founders, hellos) + ": a new cluster needs all its founders once";
            return;
        }
        if (hellos.size() <= members.size() / 2) {
            waitingFor = "a majority to vouch for this disk; servers " + absent(members, hellos) + " do not answer";
            return;
        }
        long seen = hellos.values().stream().mapToLong(Hello::seen).max().orElseThrow();
        boolean behind = seen > ledger.counter();
        if (behind) {
            LOG.warn(
                    "This disk is empty or older than the one that this server last ran on; its replicas will be rebuilt");
            ledger.doubtAll(Doubt.LOST);
        }
        if (ledger.founding() == null) {
            Map<Integer, Long> founding = foundings.stream()
                    .max(Comparator.comparing(this::namesThisDisk))
                    .orElseGet(() -> founders.stream()
                            .collect(Collectors.toMap(
                                    id -> id,
                                    id -> Objects.requireNonNull(hellos.get(id)).disk())));
            if (namesThisDisk(founding) && !behind) {
                found();
            }
            ledger.setFounding(founding);
        }
        ledger.saveAt(behind ? seen + COUNTER_LEAP : ledger.counter() + 1);
        announce();
        admitted = true;
    }

    /** Raises this disk's counter, and saves it with the others' and with the replicas' progress. */
    void advance() throws IOException {
        listen();
        ledger.saveAt(ledger.counter() + 1);
        announce();
    }

    private boolean namesThisDisk(Map<Integer, Long> founding) {
        return Objects.equals(founding.get(host.self()), ledger.disk());
    }

    private void found() throws IOException {
        List<List<Integer>> layout = Layout.founding(host.config());
        for (int group = 0; group < layout.size(); group++) {
            if (layout.get(group).contains(host.self())) {
                folders.get(group).plant(Seed.founding(layout.get(group)), false);
                ledger.setMark(group, Ledger.Mark.FOUNDED);
            }
        }
    }

    private void announce() {
        host.liveness()
                .mention(SUBJECT, new ByteWriter(8).unsigned(ledger.counter()).toArray());
    }

    private void listen() {
        for (int server : host.members()) {
            host.liveness()
                    .announced(server, SUBJECT)
                    .ifPresent(bytes -> ledger.saw(server, new ByteReader(bytes).unsigned()));
        }
    }

    private static List<Integer> absent(List<Integer> servers, Map<Integer, Hello> hellos) {
        return servers.stream().filter(server -> !hellos.containsKey(server)).toList();
    }
}
