package io.tailwatch.transport;

import java.util.List;

/** This server's newest list of the cluster's members. Thread-safe. */
public interface MemberView {
    /** All the cluster's servers, up or not, in order of id. */
    List<Member> members();

    /** The members that a majority is counted among. A gateway asks at each region's reply, so it seldom makes a list. */
    default List<Member> counted() {
        List<Member> all = members();
        for (Member member : all) {
            if (member.joining()) {
                return all.stream().filter(each -> !each.joining()).toList();
            }
        }
        return all;
    }

    /** The same with their version. */
    default MemberList memberList() {
        return new MemberList(0, members());
    }

    /** Adopts a newer list of members, and keeps it across restarts. */
    void setMembers(long version, List<Member> members);

    /** The same with its count of replicas. */
    default void setMembers(MemberList list) {
        setMembers(list.version(), list.members());
    }
}
