package io.tailwatch.transport;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The cluster's servers in order of id. Version 0 is the founding list. */
public record MemberList(long version, List<Member> members) {
    public MemberList {
        members = members.stream().sorted(Comparator.comparingInt(Member::id)).toList();
    }

    public boolean has(int id) {
        return members.stream().anyMatch(member -> member.id() == id);
    }

    int majority() {
        return (int) members.stream().filter(member -> !member.joining()).count() / 2 + 1;
    }

    Set<Integer> joining() {
        return members.stream().filter(Member::joining).map(Member::id).collect(Collectors.toSet());
    }

    /** Releases up to 0.3.0 took any id, though no server could run beside a large one. */
    MemberList withoutLargeIds() {
        return new MemberList(
                version,
                members.stream().filter(member -> member.id() <= Member.MAX_ID).toList());
    }
}
