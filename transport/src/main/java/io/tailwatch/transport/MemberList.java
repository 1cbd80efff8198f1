package io.tailwatch.transport;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's servers in order of id. Version 0 is the founding list.
 *
 * @param replicas of each shard; null for those that the cluster was founded with
 */
public record MemberList(
        long version,
        List<Member> members,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer replicas) {
    public MemberList {
        members = members.stream().sorted(Comparator.comparingInt(Member::id)).toList();
    }

    public MemberList(long version, List<Member> members) {
        this(version, members, null);
    }

    /** How many a shard should have now. */
    public int shardReplicas(ClusterConfig founding) {
        return replicas == null ? founding.shardReplicas() : replicas;
    }

    public boolean has(int id) {
        return members.stream().anyMatch(member -> member.id() == id);
    }

    /**
     * Whether a server with this list takes a newer one from that sender. A retired server may run on from an old snapshot,
     * so the sender must be a member, unless every other member has been replaced by a later one.
     */
    public boolean heeds(int sender, MemberList newer, int self) {
        int latest = members.getLast().id();
        return has(sender) || newer.members.stream().allMatch(member -> member.id() == self || member.id() > latest);
    }

    public boolean countsOnly(int id) {
        return members.stream().allMatch(member -> member.joining() == (member.id() != id));
    }

    public int majority() {
        return (int) members.stream().filter(member -> !member.joining()).count() / 2 + 1;
    }

    /** The most that may fail. */
    public int minority() {
        return members.size() - joining().size() - majority();
    }

    public Set<Integer> joining() {
        return members.stream().filter(Member::joining).map(Member::id).collect(Collectors.toSet());
    }

    /** Releases up to 0.3.0 took any id, though no server could run beside a large one. */
    public MemberList withoutLargeIds() {
        return new MemberList(
                version,
                members.stream().filter(member -> member.id() <= Member.MAX_ID).toList(),
                replicas);
    }
}
