package io.tailwatch.benchmarks.log;

import io.tailwatch.model.Schedule;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.links.Network;
import io.tailwatch.transport.tls.CertificateAuthority;
import io.tailwatch.transport.tls.Keys;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine.Option;

/** The options that say which servers to start, and their networks. */
final class Loopback {
    @Option(names = "--servers")
    int servers = 5;

    @Option(names = "--port", description = "The first of one port a server")
    int port = 21_500;

    @Option(names = "--data", required = true, description = "A new folder")
    Path data;

    @Option(names = "--tls")
    boolean tls;

    ClusterConfig config(int shards) {
        List<Member> members = IntStream.range(0, servers)
                .mapToObj(id -> new Member(id, "127.0.0.1", 0, port + id))
                .toList();
        return new ClusterConfig(ClusterConfig.FORMAT, "benchmark", members, shards, 60, Schedule.WALL, "cost");
    }

    Path dataOf(Member member) {
        return data.resolve("server-" + member.id());
    }

    List<Network> start(ClusterConfig config) {
        CertificateAuthority authority = tls ? CertificateAuthority.create(data, config.clusterId()) : null;
        var networks = new ArrayList<Network>();
        for (Member member : config.members()) {
            Path folder = dataOf(member);
            Keys keys = authority == null
                    ? null
                    : authority.issue(member, folder.resolve("cert.pem"), folder.resolve("key.pem"));
            networks.add(
                    new Network(Network.newVertx(), config, member, folder, "benchmark", keys, InstantSource.system()));
        }
        return networks;
    }
}
