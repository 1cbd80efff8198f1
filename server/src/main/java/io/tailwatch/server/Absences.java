package io.tailwatch.server;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.HostedGroups;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;

/**
 * The servers and replicas that the whole cluster lacks, for {@code problems}. They are found by what is missing, and not
 * by its cause, so a fault that nobody foresaw is reported too. One thread reviews, and any may read.
 */
final class Absences {
    private static final String SUBJECT = "ready";

    /** An election, or a replica that catches up after a stall, is over by then. */
    private static final Duration REPORTED_AFTER = Duration.ofSeconds(10);

    private final int self;
    private final int shards;
    private final Liveness liveness;
    private final HostedGroups groups;
    private final LongSupplier nanos;

    /** By what is missing, whose description may change meanwhile. */
    private final Map<String, Long> since = new LinkedHashMap<>();

    private volatile List<String> problems = List.of();

    Absences(int self, int shards, Liveness liveness, HostedGroups groups, LongSupplier nanos) {
        this.self = self;
        this.shards = shards;
        this.liveness = liveness;
        this.groups = groups;
        this.nanos = nanos;
    }

    List<String> problems() {
        return problems;
    }

    /**
     * @param home see {@link ReadinessGate}
     * @param retirement what a server waits for, if it is retiring
     */
    void review(boolean ready, boolean home, IntFunction<Optional<String>> retirement) {
        liveness.gossip(SUBJECT, new byte[] {(byte) (ready ? 1 : 0), (byte) (home ? 1 : 0)});
        long now = nanos.getAsLong();
        Map<String, String> found = find(retirement);
        since.keySet().retainAll(found.keySet());
        found.keySet().forEach(what -> since.putIfAbsent(what, now));
        problems = found.entrySet().stream()
                .filter(lack -> now - since.getOrDefault(lack.getKey(), now) >= REPORTED_AFTER.toNanos())
                .map(lack -> lack.getKey() + " " + lack.getValue())
                .toList();
    }

    private Map<String, String> find(IntFunction<Optional<String>> retirement) {
        if (!liveness.hasMajority()) {
            return Map.of(
                    "server " + self, "is not ready: it has no majority of the servers, or they disagree on the time");
        }
        Map<String, String> found = new LinkedHashMap<>();
        for (Member member : liveness.members()) {
            if (!liveness.isUp(member.id())) {
                found.put("server " + member.id(), "is down");
            } else if (!isReady(member.id())) {
                found.put("server " + member.id(), "is not ready");
            } else if (liveness.announced(member.id(), SUBJECT)
                    .filter(said -> said[1] == 0)
                    .isPresent()) {
                found.put("server " + member.id(), "has started, and waits for its region");
            }
            retirement
                    .apply(member.id())
                    .ifPresent(obstacle -> found.put("server " + member.id() + " cannot retire yet:", obstacle));
        }
        if (groups.leader(Groups.CONTROL).isEmpty()) {
            found.put(Groups.name(Groups.CONTROL), "has no leader, so streams get no ticks");
        }
        for (int group : groups.current(shards).toArray()) {
            if (group != Groups.CONTROL
                    && groups.leader(group).isEmpty()
                    && groups.foundersFor(Groups.shardOf(group)).isEmpty()) {
                found.put(Groups.name(group), "cannot be renewed: too few servers are up with disks that work");
            }
            List<Integer> absent = groups.absentFrom(group);
            if (!absent.isEmpty()) {
                found.putIfAbsent(
                        Groups.name(group), "lacks a replica: those on servers " + absent + " are away or behind");
            }
        }
        return found;
    }

    private boolean isReady(int server) {
        return liveness.announced(server, SUBJECT).filter(said -> said[0] == 1).isPresent();
    }
}
