package io.tailwatch.transport;

import static io.tailwatch.transport.DetectorTimes.STEP;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.model.wire.Json;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * Asks other servers for a newer list of members. Nobody sends beats to a server that a restore has left out, and it
 * could go on with its like for ever. So it asks on each new connection, and then one member after another. As it starts
 * it also asks the former members, since the backup may be theirs. Network thread only.
 */
final class RollCall {
    private static final Duration ASK_EVERY = Duration.ofSeconds(1);
    private static final long STEPS_BETWEEN_ASKS = ASK_EVERY.toNanos() / STEP;

    /** For how long a silent server is awaited at the start. It is counted in steps, so a pause does not use it up. */
    private static final long FIRST_STEPS = Duration.ofSeconds(3).toNanos() / STEP;

    private final Links links;
    private final Map<Integer, Link> formerMembers = new HashMap<>();
    private final Set<Integer> answered = new HashSet<>();
    private final Map<Integer, MemberList> formerLists = new HashMap<>();
    private final long startedNanos;
    private long withoutMajorityNanos;
    private long steps;

    /** Whether a member has had a majority since before this server started. */
    private boolean clusterRan;

    private boolean heardEnough;

    /** @param known every server that has been a member, as far as this one knows */
    RollCall(Links links, Hello hello, List<Member> known) {
        this.links = links;
        startedNanos = links.nanos();
        withoutMajorityNanos = startedNanos;
        List<Member> members = links.detector.members();
        for (Member server : known) {
            if (server.id() != hello.server()
                    && members.stream().noneMatch(member -> member.id() == server.id() || member.clashesWith(server))) {
                formerMembers.put(server.id(), new Link(links, server, new PeerAddress(server), hello));
            }
        }
    }

    /** A request has the caller's version, and whether this server is joining there. A reply has the time for which this server has had a majority, and then its list if that is newer. */
    void serve(Handlers handlers) {
        handlers.put(Topic.MEMBERS, (caller, request) -> {
            var in = new ByteReader(request);
            long version = in.signed();
            links.detector.outrankIfUndone(caller, version, in.unsigned() != 0);
            MemberList own = links.detector.memberList();
            return CompletableFuture.completedFuture(new ByteWriter(16)
                    .unsigned(links.detector.hasMajority() ? links.nanos() - withoutMajorityNanos : 0)
                    .block(own.version() > version ? Json.write(own) : new byte[0])
                    .toArray());
        });
    }

    /** Until then this server may count no majority. */
    boolean hasHeardEnough() {
        return heardEnough && !doubtsTheMembers();
    }

    /** Meanwhile this server must help no other to a majority. */
    boolean doubtsTheMembers() {
        return !formerLists.isEmpty();
    }

    void ask(int server, Link link) {
        MemberList own = links.detector.memberList();
        byte[] request = new ByteWriter(16)
                .signed(own.version())
                .unsigned(own.joining().contains(server) ? 1 : 0)
                .toArray();
        var reply = new CompletableFuture<byte[]>();
        var _ = reply.thenAccept(bytes -> {
            var in = new ByteReader(bytes);
            boolean former = formerMembers.containsKey(server);
            clusterRan |= in.unsigned() > links.nanos() - startedNanos && !former;
            byte[] newer = in.block();
            if (newer.length > 0) {
                BiConsumer<Integer, MemberList> take = former ? formerLists::put : links.detector::offer;
                take.accept(server, Json.read(newer, MemberList.class));
            }
            answered.add(server);
        });
        link.call(Topic.MEMBERS, request, ASK_EVERY, reply, () -> {});
    }

    void step(List<Member> members) {
        if (++steps % STEPS_BETWEEN_ASKS == 0 && !members.isEmpty()) {
            int server = members.get((int) (steps / STEPS_BETWEEN_ASKS % members.size()))
                    .id();
            links.to(server).filter(route -> route.urgent.isOpen()).ifPresent(route -> ask(server, route.urgent));
        }
        if (!links.detector.hasMajority()) {
            withoutMajorityNanos = links.nanos();
        }
        weighFormerLists(members);
        if (steps >= FIRST_STEPS) {
            heardEnough = true;
            close();
        }
        formerMembers.values().forEach(Link::keepOpen);
        // A member that is up has been through this itself.
        heardEnough = heardEnough
                || members.stream().anyMatch(member -> links.detector.isUp(member.id()))
                || !awaitsAnyOf(members, formerMembers);
    }

    /** A restore stops every server. So while the cluster runs, a former member's newer list is only that server's old disk. */
    private void weighFormerLists(List<Member> members) {
        if (clusterRan) {
            formerLists.clear();
        } else if (doubtsTheMembers() && (steps >= FIRST_STEPS || !awaitsAnyOf(members, Map.of()))) {
            formerLists.forEach(links.detector::offer);
            formerLists.clear();
        }
    }

    void close() {
        formerMembers.values().forEach(Link::retire);
        formerMembers.clear();
    }

    private boolean awaitsAnyOf(List<Member> members, Map<Integer, Link> others) {
        Map<Integer, Link> awaited = new HashMap<>(others);
        members.forEach(member -> links.to(member.id()).ifPresent(route -> awaited.put(member.id(), route.urgent)));
        awaited.keySet().removeAll(answered);
        return !awaited.values().stream().allMatch(Link::refused);
    }
}
