package io.tailwatch.transport;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** This server's two links to every other member. Network thread only. */
final class Links implements NoteLinks {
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

        boolean isQuietFor(long nanos) {
            return urgent.isQuietFor(nanos) && bulk.isQuietFor(nanos);
        }

        void retire() {
            urgent.retire();
            bulk.retire();
        }
    }

    private final Supplier<Link.Dialler> diallers;
    private final Map<Integer, Pair> byServer = new HashMap<>();
    private final Set<Integer> overdue = ConcurrentHashMap.newKeySet();
    private List<Member> members = List.of();

    /** The dialler is made after the detector, which is made after these links. */
    Links(Supplier<Link.Dialler> diallers) {
        this.diallers = diallers;
    }

    @Override
    public void send(int server, byte[] note) {
        Pair pair = to(server);
        if (pair != null) {
            pair.urgent().note(Frame.note(Frame.Kind.BEAT, note));
        }
    }

    @Override
    public boolean refuses(int server) {
        Pair pair = to(server);
        return pair != null && pair.urgent().refused();
    }

    @Override
    public boolean tryDetour(int server) {
        Pair pair = to(server);
        if (pair != null) {
            pair.detour().suspect();
        }
        return pair != null && pair.detour().isOpen();
    }

    @Override
    public void redial(int server) {
        Pair pair = to(server);
        if (pair != null) {
            pair.urgent().reopenIfOlderThan(DetectorTimes.LEASE);
            pair.bulk().reopenIfOlderThan(DetectorTimes.LEASE);
        }
    }

    /** On any thread. It wakes none, since callers repeat it many times a tick. */
    void suspect(int server) {
        overdue.add(server);
    }

    void step(FailureDetector detector) {
        follow(detector.members());
        byServer.forEach((server, pair) -> {
            pair.keepOpen();
            if (pair.detour().isSuspected()) {
                detector.doubt(server);
                pair.detour().scout();
            }
            if (overdue.remove(server) && detector.isUp(server)) {
                pair.detour().suspect();
            }
        });
    }

    @Nullable
    Pair to(int server) {
        return byServer.get(server);
    }

    private int anyResponsive() {
        int[] servers = byServer.entrySet().stream()
                .filter(other -> diallers.get().detector().isUp(other.getKey())
                        && !other.getValue().detour().isSuspected())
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
        Link.Dialler dialler = diallers.get();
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
                                new Detour(member.id(), this::to, this::anyResponsive)));
            }
        }
        gone.forEach(Pair::retire);
    }
}
