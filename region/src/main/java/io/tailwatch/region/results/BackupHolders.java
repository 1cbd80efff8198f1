package io.tailwatch.region.results;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.runtime.Platform;
import io.tailwatch.transport.Drain;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.Zones;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Chooses the servers that hold the copies of this one's results. Thread-safe. */
final class BackupHolders {
    /**
     * What a server announces of its store.
     *
     * @param name random. A new one means that the store may have lost what it held.
     * @param keeps false while it is short of room or about to stop, so that its copies do not count
     */
    record Store(long name, boolean keeps) {
        static final String SUBJECT = "result store";

        byte[] encode() {
            return new ByteWriter(Long.BYTES)
                    .unsigned(name)
                    .unsigned(keeps ? 1 : 0)
                    .toArray();
        }

        static Store decode(byte[] bytes) {
            ByteReader in = new ByteReader(bytes);
            return new Store(in.unsigned(), in.unsigned() == 1);
        }
    }

    private static final long AVOIDED_NANOS = Duration.ofSeconds(10).toNanos();

    private final Platform platform;
    private final Liveness liveness;
    private final int self;
    private final IntSupplier wanted;
    private final Map<Integer, Long> overtakenNanos = new HashMap<>();
    private List<Member> members = List.of();
    private Zones zones = Zones.NONE;

    /** The servers that may be backup holders, this one's usual one first. */
    private List<Integer> ring = List.of();

    /** The others in this one's zone, which the ring leaves out. */
    private List<Integer> neighbours = List.of();

    BackupHolders(Platform platform, Liveness liveness, int self, IntSupplier wanted) {
        this.wanted = wanted;
        this.platform = platform;
        this.liveness = liveness;
        this.self = self;
    }

    /** Those that may be backup holders now. */
    synchronized List<Integer> up() {
        return Stream.concat(ring().stream().filter(liveness::isUp), standIns()).toList();
    }

    synchronized List<Integer> notLost() {
        return Stream.concat(
                        ring().stream().filter(server -> liveness.verdict(server) != Liveness.Verdict.LOST), standIns())
                .toList();
    }

    /** With a zone away, only one server may be left in the others. The third copy then stays in this zone. */
    private Stream<Integer> standIns() {
        long apart = ring.stream().filter(liveness::isUp).count();
        return neighbours.stream()
                .filter(liveness::isUp)
                .limit(apart == 0 ? 0 : Math.max(0, wanted.getAsInt() - apart));
    }

    private List<Integer> ring() {
        if (!members.equals(liveness.members())) {
            members = List.copyOf(liveness.members());
            arrange();
        }
        return ring;
    }

    /**
     * With the servers in a ring, zone by zone, each takes the one that is as many places on as the largest zone has
     * servers. So each is the usual backup holder of just one. It is in another zone, if no zone has over half of them.
     */
    private void arrange() {
        zones = Zones.of(members);
        List<Integer> all = new ArrayList<>(members.stream()
                .sorted(Comparator.comparing(Member::zone).thenComparingInt(Member::id))
                .map(Member::id)
                .toList());
        Collections.rotate(all, -(all.indexOf(self) + zones.sizes(all).getFirst()));
        Zones apart = zonesKeptApart(members);
        neighbours = all.stream()
                .filter(server -> server != self && apart.same(server, self))
                .toList();
        all.removeIf(server -> apart.same(server, self));
        ring = all;
    }

    /** A result's copies are never all in the same one of these. */
    static Zones zonesKeptApart(List<Member> members) {
        Zones zones = Zones.of(members);
        boolean mustSurviveAZone = zones.leaveAMajority(members.stream()
                .filter(member -> !member.joining())
                .map(Member::id)
                .toList());
        return mustSurviveAZone ? zones : Zones.NONE;
    }

    Optional<Store> storeOf(int server) {
        return liveness.announced(server, Store.SUBJECT).map(Store::decode);
    }

    Stream<Integer> serversOf(List<Long> stores) {
        return stores.isEmpty()
                ? Stream.empty()
                : up().stream()
                        .filter(server -> storeOf(server)
                                .filter(store -> stores.contains(store.name()))
                                .isPresent());
    }

    synchronized boolean areAtTwoDistantSites() {
        List<Integer> distant = up().stream().filter(liveness::isDistant).toList();
        return zones.sizes(distant).size() >= 2;
    }

    /** Those among which the parts of a search are shared out. */
    synchronized List<Integer> best() {
        return best(up());
    }

    private List<Integer> best(List<Integer> servers) {
        return prefer(prefer(servers, this::keeps), this::isQuick);
    }

    /** Where the part goes after these have not answered. A whole zone may have fallen silent, so another comes first. */
    synchronized Optional<Integer> next(int partIndex, Collection<Integer> tried) {
        List<Integer> untried =
                up().stream().filter(server -> !tried.contains(server)).toList();
        List<Integer> choice =
                best(prefer(untried, server -> tried.stream().noneMatch(other -> zones.same(server, other))));
        return choice.isEmpty() ? Optional.empty() : Optional.of(choice.get(partIndex % choice.size()));
    }

    /** A server that was asked later has acknowledged a copy before this one did. */
    synchronized void overtaken(int server) {
        overtakenNanos.put(server, platform.nanos());
    }

    boolean keeps(int server) {
        return storeOf(server).map(Store::keeps).orElse(false);
    }

    private boolean isQuick(int server) {
        Long overtaken = overtakenNanos.get(server);
        return (overtaken == null || platform.nanos() - overtaken > AVOIDED_NANOS)
                && !liveness.isQuiet(server)
                && !Drain.of(liveness, server).givesUp(Drain.Work.REGION);
    }

    private static List<Integer> prefer(List<Integer> servers, Predicate<Integer> test) {
        List<Integer> passing = servers.stream().filter(test).toList();
        return passing.isEmpty() ? servers : passing;
    }
}
