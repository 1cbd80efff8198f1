package io.tailwatch.consensus.ratis;

import static io.tailwatch.consensus.ratis.TestCluster.SHARD;
import static io.tailwatch.consensus.ratis.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.disk.RatisNames;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnfinishedSwapTest {
    private static final int LEAVER = 2;
    private static final int JOINER = 3;

    @TempDir
    Path folder;

    private volatile int proposer = -1;
    private final Set<LogEntryProto> listsSent = ConcurrentHashMap.newKeySet();

    @Test
    void aGroupGoesOnIfItsLeaderDiesWhenOnlyTheLeaverHasTheJointVoters() {
        try (var cluster = new TestCluster(folder, 4, 1, TestCluster.WHOLE_LOG)) {
            cluster.startAll();
            cluster.commit(SHARD, 3, 8);
            cluster.awaitWhole(SHARD, 0, 1, LEAVER);
            cluster.lose((to, request) -> notesProposalOfSwap(request) && to != LEAVER);
            cluster.all().forEach(server -> server.place(Set.of(LEAVER), Set.of()));
            await("the joint voters at the leaver", () -> {
                Replica replica = cluster.get(LEAVER).keeper(SHARD).replica();
                return replica != null && !replica.keepsVoter(LEAVER);
            });

            long term = cluster.get(LEAVER).replica(SHARD).last().getTerm();
            cluster.stop(proposer);
            cluster.lose((_, request) -> {
                appendIn(request).getEntriesList().stream()
                        .filter(LogEntryProto::hasConfigurationEntry)
                        .forEach(listsSent::add);
                return false;
            });
            cluster.commit(SHARD, 3, 8);

            await(
                    "all entries at the joiner",
                    () -> cluster.tally(JOINER, SHARD).count() == 6);
            await("a leader that stays", () -> cluster.findLeader(SHARD).orElse(LEAVER) != LEAVER);
            cluster.commit(SHARD, 1, 8);
            assertThat(cluster.get(LEAVER).keeper(SHARD).isDamaged()).isFalse();
            LogEntryProto opening = listsSent.stream()
                    .filter(entry -> entry.getTerm() > term)
                    .min(Comparator.comparing(TermIndex::valueOf))
                    .orElseThrow();
            assertThat(opening.getConfigurationEntry().getOldPeersList())
                    .as("the old voters in the next leader's first entry")
                    .hasSize(3);
        }
    }

    private boolean notesProposalOfSwap(byte[] request) {
        AppendEntriesRequestProto append = appendIn(request);
        if (append.getEntriesList().stream()
                .noneMatch(entry -> entry.getConfigurationEntry().getOldPeersCount() > 0)) {
            return false;
        }
        int sender =
                RatisNames.server(RaftPeerId.valueOf(append.getServerRequest().getRequestorId()));
        if (sender != LEAVER) {
            proposer = sender;
        }
        return true;
    }

    /** An empty one for any other request. */
    private static AppendEntriesRequestProto appendIn(byte[] request) {
        if (request.length < Messenger.HEADER
                || request[0] != Arrays.binarySearch(Messenger.Kind.values(), Messenger.Kind.APPEND)
                || Messenger.group(request) != SHARD) {
            return AppendEntriesRequestProto.getDefaultInstance();
        }
        try {
            return Messenger.parse(AppendEntriesRequestProto.parser(), request, Messenger.HEADER);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
