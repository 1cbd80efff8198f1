package io.tailwatch.consensus.ratis;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;

/**
 * Ratis's reply to an append, with what a leader must know before it leans on the follower.
 *
 * @param usable the last index applied, or -1 while the follower may not vote, or could vouch for no other after a crash
 */
record AppendReply(long usable, AppendEntriesReplyProto proto) {
    /** Sent instead by a server that has no replica to append to. */
    static final byte[] NEEDS_SNAPSHOT = {0};

    static AppendReply decode(byte[] bytes) {
        try {
            return new AppendReply(
                    ByteBuffer.wrap(bytes).getLong(),
                    Messenger.parse(AppendEntriesReplyProto.parser(), bytes, Long.BYTES));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    byte[] encode() {
        return ByteBuffer.wrap(Messenger.serialize(Long.BYTES, proto))
                .putLong(usable)
                .array();
    }
}
