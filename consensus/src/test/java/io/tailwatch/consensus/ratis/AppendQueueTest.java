package io.tailwatch.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

class AppendQueueTest {
    private static final byte[] WRITTEN = {1};

    private final List<AppendEntriesRequestProto> passed = new ArrayList<>();
    private final List<CompletableFuture<byte[]>> writes = new ArrayList<>();
    private final AppendQueue queue = new AppendQueue(
            request -> {
                passed.add(request);
                writes.add(new CompletableFuture<>());
                return writes.getLast();
            },
            Runnable::run);

    private static AppendEntriesRequestProto append(long term, long after, long through, long committed) {
        return AppendEntriesRequestProto.newBuilder()
                .setLeaderTerm(term)
                .setLeaderCommit(committed)
                .setPreviousLog(TermIndex.valueOf(1, after).toProto())
                .addAllEntries(LongStream.rangeClosed(after + 1, through)
                        .mapToObj(index -> LogEntryProto.newBuilder()
                                .setTerm(1)
                                .setIndex(index)
                                .build())
                        .toList())
                .build();
    }

    @Test
    void thoseThatComeDuringAWriteFollowItAsOneAndAreAnsweredOnlyOnceThatIsWritten() {
        var _ = queue.add(append(1, 0, 2, 0));
        var held = List.of(queue.add(append(1, 2, 3, 0)), queue.add(append(1, 3, 3, 1)), queue.add(append(1, 3, 5, 2)));
        assertThat(passed).hasSize(1);

        writes.getFirst().complete(WRITTEN);
        assertThat(passed).containsExactly(append(1, 0, 2, 0), append(1, 2, 5, 2));
        assertThat(held).noneMatch(CompletableFuture::isDone);

        writes.getLast().complete(WRITTEN);
        held.forEach(reply -> assertThat(reply).isCompletedWithValue(WRITTEN));
    }

    @Test
    void aHeartbeatPassesThem() {
        var heartbeat = AppendEntriesRequestProto.newBuilder().setLeaderTerm(1).build();
        var _ = queue.add(append(1, 0, 2, 0));
        var held = queue.add(append(1, 2, 3, 0));

        var _ = queue.add(heartbeat);

        assertThat(passed).endsWith(heartbeat);
        assertThat(held).isNotDone();
    }

    @Test
    void anotherLeadersAppendIsNeverJoinedToThem() {
        var _ = queue.add(append(1, 0, 2, 0));
        var held = queue.add(append(1, 2, 3, 0));

        var _ = queue.add(append(2, 3, 3, 3));
        writes.getFirst().complete(WRITTEN);

        assertThat(held).isCompletedWithValue(Messenger.REFUSED);
        assertThat(passed).containsExactly(append(1, 0, 2, 0), append(2, 3, 3, 3));
    }

    @Test
    void aWriteThatNeverEndsHoldsUpNoLeaderThatStartsOver() {
        var _ = queue.add(append(1, 0, 2, 0));
        var _ = queue.add(append(1, 2, 3, 0));

        var _ = queue.add(append(1, 0, 3, 0));
        writes.getLast().complete(WRITTEN);
        var _ = queue.add(append(1, 3, 4, 3));

        assertThat(passed).endsWith(append(1, 3, 4, 3));
    }
}
