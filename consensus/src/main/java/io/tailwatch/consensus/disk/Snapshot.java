package io.tailwatch.consensus.disk;

import io.tailwatch.consensus.proof.UnprovenRestart;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.model.wire.Json;
import java.io.IOException;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * A checkpoint with all that is needed to start a replica from it.
 *
 * @param voters the log entry that set the voters as of {@code at}
 */
@SuppressWarnings("ArrayRecordComponent")
public record Snapshot(TermIndex at, LogEntryProto voters, byte[] state) {
    /** Every group begins with the same made-up entry 0, so no replica is ever without a checkpoint. */
    public static Snapshot founding(List<Integer> voters) {
        var conf = RaftConfigurationProto.newBuilder();
        voters.forEach(voter -> conf.addPeers(RatisNames.peer(voter).getRaftPeerProto()));
        var entry = LogEntryProto.newBuilder().setTerm(1).setIndex(0).setConfigurationEntry(conf);
        return new Snapshot(TermIndex.valueOf(1, 0), entry.build(), new byte[0]);
    }

    /** Whether it is from when the group had one voter, or was getting its second. No group ever shrinks to one. */
    public boolean hasSoleVoter() {
        RaftConfigurationProto sets = voters.getConfigurationEntry();
        return sets.getPeersCount() == 1 || sets.getOldPeersCount() == 1;
    }

    public static Snapshot decode(byte[] bytes) throws IOException {
        ByteReader in = new ByteReader(bytes);
        return new Snapshot(
                TermIndex.valueOf(in.unsigned(), in.unsigned()), LogEntryProto.parseFrom(in.block()), in.block());
    }

    /**
     * What a follower takes in before the snapshot.
     *
     * @param counter of the sender's disk, so that no replica exists that could not expose an older one
     * @param restarts may have undone something that the follower holds
     */
    public record Preface(int sender, long counter, List<UnprovenRestart> restarts) {}

    public byte[] encodeAfter(Preface preface) {
        return new ByteWriter(state.length + 512)
                .block(Json.write(preface))
                .block(encode())
                .toArray();
    }

    public byte[] encode() {
        return new ByteWriter(state.length + 256)
                .unsigned(at.getTerm())
                .unsigned(at.getIndex())
                .block(voters.toByteArray())
                .block(state)
                .toArray();
    }
}
