package io.tailwatch.transport;

import java.util.List;

/** This server's newest list of the cluster's members. Thread-safe. */
public interface MemberView {
    /** All the cluster's servers, up or not, in order of id. */
    List<Member> members();

    /** The members that a majority is counted among. */
    default List<Member> counted() {
        return members().stream().filter(member -> !member.joining()).toList();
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
