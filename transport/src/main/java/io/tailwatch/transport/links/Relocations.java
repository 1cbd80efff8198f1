package io.tailwatch.transport.links;

import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Where the members are called. The list has their first addresses, and the operator's files overrule it after a move. */
record Relocations(Map<Integer, Member> overruled) {
    /**
     * @param described the added servers as the files beside the configuration have them
     * @param listed whether a server is, or may be, a member. The file of any other may be from an addition that was refused
     */
    static Relocations of(ClusterConfig config, List<Member> described, MemberFile file, IntPredicate listed) {
        return new Relocations(Stream.of(
                        file.moved().stream(),
                        described.stream().filter(server -> listed.test(server.id())),
                        config.members().stream())
                .flatMap(servers -> servers)
                .collect(Collectors.toMap(Member::id, server -> server, (_, later) -> later)));
    }

    Member locate(Member member) {
        return member.at(overruled.getOrDefault(member.id(), member));
    }
}
