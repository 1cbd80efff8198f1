package io.tailwatch.net;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** This server's two links to every other member. Network thread only. */
final class Links {
    /** Bulk replies never queue in front of heartbeats and saves. */
    record Pair(Link urgent, Link bulk, Detour detour) {
        Link of(Topic topic) {
            return topic.bulk() ? bulk : urgent;
        }

        void keepOpen() {
            urgent.keepOpen();
            if (urgent.isOpen()) {
                bulk.keepOpen();
            }
        }

        void reopenIfOlderThan(long nanos) {
            urgent.reopenIfOlderThan(nanos);
            bulk.reopenIfOlderThan(nanos);
        }

        void retire() {
            urgent.retire();
            bulk.retire();
        }
    }

    private final Link.Dialler dialler;
    private final IntPredicate isUp;
    private final Map<Integer, Pair> byServer = new HashMap<>();
    private List<Member> members = List.of();

    Links(Link.Dialler dialler, IntPredicate isUp) {
        this.isUp = isUp;
        this.dialler = dialler;
    }

    @Nullable
    Pair to(int server) {
        return byServer.get(server);
    }

    private int anyResponsive() {
        int[] servers = byServer.entrySet().stream()
                .filter(other ->
                        isUp.test(other.getKey()) && !other.getValue().detour().isSuspected())
                .mapToInt(Map.Entry::getKey)
                .toArray();
        return servers.length == 0
                ? Detour.NOBODY
                : servers[ThreadLocalRandom.current().nextInt(servers.length)];
    }

    void follow(List<Member> current) {
        if (current.equals(members)) {
            return;
        }
        members = current;
        List<Pair> gone = byServer.values().stream()
                .filter(pair -> !current.contains(pair.urgent().peer()))
                .toList();
        byServer.values().removeAll(gone);
        for (Member member : current) {
            if (member.id() != dialler.hello().server()) {
                var address = new PeerAddress(member);
                byServer.computeIfAbsent(
                        member.id(),
                        _ -> new Pair(
                                new Link(dialler, member, address, false),
                                new Link(dialler, member, address, true),
                                new Detour(dialler.vertx(), member.id(), this::to, this::anyResponsive)));
            }
        }
        gone.forEach(Pair::retire);
    }
}
