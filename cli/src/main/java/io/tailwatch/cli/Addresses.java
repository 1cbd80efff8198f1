package io.tailwatch.cli;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Hosts;
import io.tailwatch.tools.ClusterSettings;
import io.tailwatch.transport.Member;
import java.util.List;

/** Turns {@code host} or {@code host:port} into a member that listens on that port and the one after it. */
final class Addresses {
    private static final int PORTS_PER_SERVER = 2;

    private Addresses() {}

    static Member member(int id, String address) {
        Hosts.Address parsed = Hosts.parseListed(address.strip())
                .orElseThrow(() ->
                        new BadInputException("'" + address + "' is not a host, or a host and port such as bravo:7400"
                                + Hosts.bracketsHint(address.strip())));
        int port = parsed.port() < 0 ? ClusterSettings.DEFAULT_PORT : parsed.port();
        ClusterSettings.requireRange("the port of " + address, port, 1, 65_536 - PORTS_PER_SERVER);
        return new Member(id, parsed.host(), port, port + 1);
    }

    static void requireOwnPorts(Member member, List<Member> others) {
        for (Member other : others) {
            if (other.clashesWith(member)) {
                throw new BadInputException(
                        "servers %d and %d would share a port on %s: each takes %d in a row, from the one in host:port"
                                .formatted(other.id(), member.id(), member.host(), PORTS_PER_SERVER));
            }
        }
    }
}
