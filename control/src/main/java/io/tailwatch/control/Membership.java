package io.tailwatch.control;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.MemberList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's servers.
 *
 * @param version rises with each change to {@code members} or {@code replicas}
 * @param retiring members that are handing over their work
 * @param retired ids that may not be used again
 * @param replicas of each shard; null for those that the cluster was founded with
 */
public record Membership(
        long version,
        List<Member> members,
        Set<Integer> retiring,
        Set<Integer> retired,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer replicas) {
    public Membership(long version, List<Member> members, Set<Integer> retiring, Set<Integer> retired) {
        this(version, members, retiring, retired, null);
    }

    public MemberList list() {
        return new MemberList(version, members, replicas);
    }

    public boolean has(int id) {
        return members.stream().anyMatch(member -> member.id() == id);
    }

    /** Why no server can be added with that id or address now. */
    public Optional<String> objectionTo(Member joiner) {
        if (joiner.id() > Member.MAX_ID) {
            return Optional.of("a server's id is at most " + Member.MAX_ID);
        }
        if (retiring.contains(joiner.id()) && isMember(joiner)) {
            return Optional.of("server %d is retiring at that address: add a new one when retire-server has returned"
                    .formatted(joiner.id()));
        }
        if (joiner.httpPort() == joiner.peerPort()) {
            return Optional.of("a server needs two different ports");
        }
        return members.stream()
                .filter(member -> member.id() != joiner.id() && member.clashesWith(joiner))
                .findFirst()
                .map(member -> "server %d has one of those ports on %s".formatted(member.id(), member.host()));
    }

    /** The same for a new request. A server that is alone cannot tell that its disk is from before others came. */
    public Optional<String> objectionToAdding(Member joiner) {
        return members.stream().filter(member -> !member.joining()).count() == 1 && !isMember(joiner)
                ? Optional.of("a cluster of one server does not grow. Found a larger one with --standby-of and switch"
                        + " to it, or with --restore from a backup")
                : objectionTo(joiner);
    }

    private boolean isMember(Member joiner) {
        return members.contains(joiner.withJoining(true)) || members.contains(joiner.withJoining(false));
    }

    /** Only the entries of releases up to 0.3.0 add a server that counts at once, and they must apply as they did. */
    Membership adding(Member joiner) {
        if (isMember(joiner)) {
            return this;
        }
        if (has(joiner.id()) || retired.contains(joiner.id())) {
            throw new QueryBook.ChangeException(
                    QueryBook.ChangeException.Kind.CONFLICT, "server id " + joiner.id() + " is or was in use");
        }
        Optional<String> objection = objectionTo(joiner);
        if (joiner.joining() && objection.isPresent()) {
            throw new QueryBook.ChangeException(QueryBook.ChangeException.Kind.CONFLICT, objection.get());
        }
        if (joiner.zone().isEmpty() != members.getFirst().zone().isEmpty()) {
            throw new QueryBook.ChangeException(
                    QueryBook.ChangeException.Kind.CONFLICT,
                    joiner.zone().isEmpty()
                            ? "this cluster has zones, so a new server needs one"
                            : "this cluster has no zones: give them to all its servers first");
        }
        List<Member> grown = Stream.concat(members.stream(), Stream.of(joiner))
                .sorted(Comparator.comparingInt(Member::id))
                .toList();
        return new Membership(version + 1, grown, retiring, retired, replicas);
    }

    Membership counting(int id) {
        List<Member> counted = members.stream()
                .map(member -> member.id() == id ? member.withJoining(false) : member)
                .toList();
        return counted.equals(members) ? this : new Membership(version + 1, counted, retiring, retired, replicas);
    }

    /** All at once, or replicas would move for each server in turn. */
    Membership inZones(Map<Integer, String> zones) {
        List<Integer> ids = members.stream().map(Member::id).toList();
        if (!zones.keySet().equals(Set.copyOf(ids))) {
            throw new QueryBook.ChangeException(
                    QueryBook.ChangeException.Kind.CONFLICT,
                    "name a zone for each of the servers " + ids + " and no other");
        }
        List<Member> zoned = members.stream()
                .map(member -> member.inZone(Objects.requireNonNull(zones.get(member.id()))))
                .toList();
        return zoned.equals(members) ? this : new Membership(version + 1, zoned, retiring, retired, replicas);
    }

    /** The servers that have run and are not retiring. */
    public List<Integer> staying() {
        return members.stream()
                .filter(member -> !member.joining() && !retiring.contains(member.id()))
                .map(Member::id)
                .toList();
    }

    /** Why each shard cannot have so many replicas now. */
    public Optional<String> objectionToReplicas(int count) {
        int staying = staying().size();
        return staying < count
                ? Optional.of(
                        "%d replicas need that many servers that have run and are not retiring, not %d: add servers first"
                                .formatted(count, staying))
                : Optional.empty();
    }

    Membership withReplicas(int count) {
        if (Objects.equals(replicas, count)) {
            return this;
        }
        objectionToReplicas(count).ifPresent(objection -> {
            throw new QueryBook.ChangeException(QueryBook.ChangeException.Kind.CONFLICT, objection);
        });
        return new Membership(version + 1, members, retiring, retired, count);
    }

    Membership startingToRetire(int id, int foundingReplicas) {
        int needed = Objects.requireNonNullElse(replicas, foundingReplicas);
        if (retired.contains(id) || retiring.contains(id)) {
            return this;
        }
        if (!has(id)) {
            throw new QueryBook.ChangeException(QueryBook.ChangeException.Kind.NOT_FOUND, "there is no server " + id);
        }
        // A server that was never heard holds nothing, but one that is retiring may be counting on it.
        boolean isSpare = members.stream()
                .filter(member -> member.id() == id || retiring.contains(member.id()))
                .allMatch(Member::joining);
        if (!isSpare && members.size() - retiring.size() <= needed) {
            throw new QueryBook.ChangeException(
                    QueryBook.ChangeException.Kind.CONFLICT,
                    "retiring server %d would leave fewer than %s replicas; add a server first"
                            .formatted(id, needed == ClusterConfig.USUAL_REPLICAS ? "three" : "five"));
        }
        return new Membership(version, members, plus(retiring, id), retired, replicas);
    }

    Membership removing(int id) {
        if (!retiring.contains(id)) {
            return this;
        }
        return new Membership(
                version + 1,
                members.stream().filter(member -> member.id() != id).toList(),
                retiring.stream().filter(other -> other != id).collect(Collectors.toUnmodifiableSet()),
                plus(retired, id),
                replicas);
    }

    /** For the entries of release 0.4.0, which must apply as they did. */
    Membership reconciled(Command.ReconcileMembers newest) {
        if (newest.heardVersion() <= version && newest.brokenAtMillis() <= version) {
            return this;
        }
        Map<Integer, Member> kept = new TreeMap<>();
        (newest.heardVersion() > version ? newest.heard() : members).forEach(member -> kept.put(member.id(), member));
        members.stream().filter(Member::joining).forEach(member -> kept.putIfAbsent(member.id(), member));
        return new Membership(
                Math.max(newest.heardVersion() + 1, newest.brokenAtMillis()),
                List.copyOf(kept.values()),
                retiring.stream().filter(kept::containsKey).collect(Collectors.toUnmodifiableSet()),
                Stream.concat(retired.stream(), members.stream().map(Member::id))
                        .filter(id -> !kept.containsKey(id))
                        .collect(Collectors.toUnmodifiableSet()),
                replicas);
    }

    private static Set<Integer> plus(Set<Integer> ids, int id) {
        return Stream.concat(ids.stream(), Stream.of(id)).collect(Collectors.toUnmodifiableSet());
    }
}
