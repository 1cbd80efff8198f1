package io.tailwatch.transport;

import static io.tailwatch.transport.DetectorTimes.STEP;

import io.tailwatch.model.wire.Json;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks other servers for a newer list of members. Nobody sends beats to a server that a restore has left out, and it
 * could go on with its like for ever. So it asks on each new connection, and then one member after another. As it starts
 * it also asks the former members, since the backup may be theirs. Network thread only.
 */
final class RollCall {
    /**
     * @param addsYou the server that is asked is joining in the caller's list
     * @param caller with its address, if it is no founder
     */
    private record Question(
            long version, boolean addsYou, @Nullable Member caller) {}

    /**
     * @param majorityNanos for how long the server has had a majority
     * @param servedNanos how long ago it first had one, or 0
     * @param moved see {@link Whereabouts#inReach}
     */
    private record Answer(
            long majorityNanos, long servedNanos, @Nullable MemberList newer, List<Member> moved) {}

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
    private long unservedNanos;
    private boolean hasServed;
    private long steps;

    /** Whether a member has had a majority since before this server started. */
    private boolean clusterRan;

    /** Whether a member that still runs had a majority at any time before this server started. */
    private boolean joinedLate;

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

    void serve(Handlers handlers) {
        handlers.put(Topic.MEMBERS, (caller, request) -> {
            Question question = Json.read(request, Question.class);
            links.detector.outrankIfUndone(caller, question.version(), question.addsYou());
            Optional.ofNullable(question.caller()).ifPresent(links.whereabouts::hearClaim);
            MemberList own = links.detector.memberList();
            return CompletableFuture.completedFuture(Json.write(new Answer(
                    links.detector.hasMajority() ? links.nanos() - withoutMajorityNanos : 0,
                    hasServed ? links.nanos() - unservedNanos : 0,
                    own.version() > question.version() ? own : null,
                    links.whereabouts.inReach(links))));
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
        byte[] request = Json.write(new Question(
                own.version(),
                own.joining().contains(server),
                links.whereabouts.ownClaim().orElse(null)));
        var reply = new CompletableFuture<byte[]>();
        var _ = reply.thenAccept(bytes -> {
            Answer answer = Json.read(bytes, Answer.class);
            boolean former = formerMembers.containsKey(server);
            clusterRan |= answer.majorityNanos() > links.nanos() - startedNanos && !former;
            joinedLate |= answer.servedNanos() > links.nanos() - startedNanos && !former;
            MemberList newer = answer.newer();
            if (newer != null) {
                BiConsumer<Integer, MemberList> take = former ? formerLists::put : links.detector::offer;
                take.accept(server, newer);
            }
            if (!former) {
                answer.moved().forEach(moved -> links.whereabouts.hearWitness(links, moved));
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
        if (!hasServed) {
            unservedNanos = links.nanos();
            hasServed = links.detector.hasMajority();
        }
        weighFormerLists(members);
        if (steps >= FIRST_STEPS) {
            heardEnough = true;
            close();
            links.whereabouts.seekTheSilent(links, joinedLate);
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
