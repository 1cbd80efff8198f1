package io.tailwatch.consensus;

import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.MemberList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** What server 0's heartbeats tell it, as a test sets it. */
public final class SetLiveness implements Liveness {
    public final Set<Integer> down = new HashSet<>();
    /** Those of them that are not yet lost. */
    public final Set<Integer> suspected = new HashSet<>();

    public boolean majority = true;
    /** The server whose announcements are heard. */
    public int speaker;

    private MemberList list;
    private final Map<String, byte[]> announced = new HashMap<>();

    public SetLiveness(List<Member> members) {
        list = new MemberList(0, members);
    }

    @Override
    public List<Member> members() {
        return list.members();
    }

    @Override
    public MemberList memberList() {
        return list;
    }

    @Override
    public void setMembers(MemberList list) {
        this.list = list;
    }

    @Override
    public void setMembers(long version, List<Member> members) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean hasMajority() {
        return majority;
    }

    @Override
    public boolean isUp(int server) {
        return !down.contains(server);
    }

    @Override
    public Verdict verdict(int server) {
        return suspected.contains(server) ? Verdict.SUSPECTED : Liveness.super.verdict(server);
    }

    @Override
    public long nowMillis() {
        return 1_800_000_000_000L;
    }

    @Override
    public void announce(String subject, byte[] value) {
        announced.put(subject, value);
    }

    @Override
    public Optional<byte[]> announced(int server, String subject) {
        return Optional.ofNullable(server == speaker ? announced.get(subject) : null);
    }
}
