package io.tailwatch.consensus.disk;

import io.tailwatch.consensus.LogPlace;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.protocol.TermIndex;

/** Our numbers as Ratis's ids. Peers have no address, because {@code PeerRpc} finds them by id. */
public final class RatisNames {
    private RatisNames() {}

    public static RaftPeerId peerId(int server) {
        return RaftPeerId.valueOf(Integer.toString(server));
    }

    public static RaftPeer peer(int server) {
        return RaftPeer.newBuilder().setId(peerId(server)).build();
    }

    public static int server(RaftPeerId id) {
        return Integer.parseInt(id.toString());
    }

    public static LogPlace place(TermIndex entry) {
        return new LogPlace(entry.getTerm(), entry.getIndex());
    }

    public static RaftGroupId groupId(String cluster, int group) {
        UUID ofCluster = UUID.nameUUIDFromBytes(cluster.getBytes(StandardCharsets.UTF_8));
        return RaftGroupId.valueOf(
                new UUID(ofCluster.getMostSignificantBits(), ofCluster.getLeastSignificantBits() ^ group));
    }
}
