package io.tailwatch.server.trace;

import io.tailwatch.testkit.SimulatedTime;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** One server's view of a cluster in which all are up, and hear at once what is told. */
public record HealthyView(int id, int servers, SimulatedTime time, Map<String, byte[]> told) implements Liveness {
    @Override
    public List<Member> members() {
        return IntStream.range(0, servers)
                .mapToObj(each -> new Member(each, "host", 0, 0))
                .toList();
    }

    @Override
    public void setMembers(long version, List<Member> members) {}

    @Override
    public boolean hasMajority() {
        return true;
    }

    @Override
    public boolean isUp(int server) {
        return true;
    }

    @Override
    public long nowMillis() {
        return time.wall().millis();
    }

    @Override
    public void announce(String subject, byte[] value) {
        told.put(subject + id, value);
    }

    @Override
    public Optional<byte[]> announced(int server, String subject) {
        return Optional.ofNullable(told.get(subject + server));
    }
}
