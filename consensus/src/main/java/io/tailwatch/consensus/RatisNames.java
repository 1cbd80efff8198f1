package io.tailwatch.consensus;

import java.nio.charset.StandardCharsets;
import java.util.UUID;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.protocol.TermIndex;

/** Our numbers as Ratis's ids. Peers have no address, because {@link PeerRpc} finds them by id. */
final class RatisNames {
    private RatisNames() {}

    static RaftPeerId peerId(int server) {
        return RaftPeerId.valueOf(Integer.toString(server));
    }

    static RaftPeer peer(int server) {
        return RaftPeer.newBuilder().setId(peerId(server)).build();
    }

    static int server(RaftPeerId id) {
        return Integer.parseInt(id.toString());
    }

    static LogPlace place(TermIndex entry) {
        return new LogPlace(entry.getTerm(), entry.getIndex());
    }

    static RaftGroupId groupId(String cluster, int group) {
        UUID ofCluster = UUID.nameUUIDFromBytes(cluster.getBytes(StandardCharsets.UTF_8));
        return RaftGroupId.valueOf(
                new UUID(ofCluster.getMostSignificantBits(), ofCluster.getLeastSignificantBits() ^ group));
    }
}
