package io.tailwatch.consensus.ratis;

import static io.tailwatch.consensus.ratis.TestCluster.SHARD;
import static io.tailwatch.consensus.ratis.TestCluster.await;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PipelinedAppendsTest {
    @TempDir
    Path folder;

    private TestCluster distantCluster() {
        var cluster = new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG).distant();
        cluster.startAll();
        cluster.commit(SHARD, 3, 10);
        cluster.awaitWhole(SHARD, 0, 1, 2);
        await(
                "the distances",
                () -> IntStream.range(0, 9)
                        .allMatch(pair -> pair / 3 == pair % 3
                                || cluster.networks.get(pair / 3).liveness().isDistant(pair % 3)));
        return cluster;
    }

    private static List<LogEntryProto> entriesIn(byte[] request) {
        try {
            return Messenger.kind(request) == Messenger.Kind.APPEND && Messenger.group(request) == SHARD
                    ? Messenger.parse(AppendEntriesRequestProto.parser(), request, Messenger.HEADER)
                            .getEntriesList()
                    : List.of();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Test
    void anEntryLeavesWhileTheAppendBeforeItIsUnanswered() {
        try (var cluster = distantCluster()) {
            RatisGroups leader = cluster.get(cluster.leader(SHARD));
            Set<Long> sent = ConcurrentHashMap.newKeySet();
            Set<Long> sentAfterAnUnansweredOne = ConcurrentHashMap.newKeySet();
            cluster.lose((_, request) -> {
                List<LogEntryProto> entries = entriesIn(request);
                if (!entries.isEmpty() && sent.contains(entries.getFirst().getIndex() - 1)) {
                    sentAfterAnUnansweredOne.add(entries.getFirst().getIndex());
                }
                entries.forEach(entry -> sent.add(entry.getIndex()));
                return !entries.isEmpty();
            });

            var _ = leader.propose(SHARD, Tally.entry(4, 10));
            await("the first append", () -> !sent.isEmpty());
            var _ = leader.propose(SHARD, Tally.entry(5, 10));
            await("the second", () -> !sentAfterAnUnansweredOne.isEmpty());

            cluster.lose((_, _) -> false);
            cluster.commit(SHARD, 3, 10);
            cluster.awaitWhole(SHARD, 0, 1, 2);
        }
    }

    /** The cluster itself fails the test if an entry comes after a gap. */
    @Test
    void appendsThatFollowARefusedOneLeaveNoGap() {
        try (var cluster = distantCluster()) {
            RatisGroups leader = cluster.get(cluster.leader(SHARD));
            var appends = new AtomicInteger();
            cluster.refuse((_, request) -> !entriesIn(request).isEmpty() && appends.incrementAndGet() % 7 == 0);

            List<CompletableFuture<byte[]>> replies = new ArrayList<>();
            for (int number = 4; number <= 400; number++) {
                replies.add(leader.propose(SHARD, Tally.entry(number, 100)));
                LockSupport.parkNanos(Duration.ofMillis(3).toNanos());
            }
            await("every reply", () -> replies.stream().allMatch(CompletableFuture::isDone));

            cluster.commit(SHARD, 1, 10);
            cluster.forgetAfter(
                    SHARD, cluster.tally(cluster.leader(SHARD), SHARD).count());
            cluster.awaitWhole(SHARD, 0, 1, 2);
        }
    }
}
