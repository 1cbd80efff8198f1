package io.tailwatch.transport;

import java.util.Comparator;
import java.util.List;

/** The cluster's servers in order of id. Version 0 is the founding list. */
public record MemberList(long version, List<Member> members) {
    public MemberList {
        members = members.stream().sorted(Comparator.comparingInt(Member::id)).toList();
    }

    int majority() {
        return members.size() / 2 + 1;
    }
}
