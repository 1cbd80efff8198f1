package io.tailwatch.consensus.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.Json;
import io.tailwatch.runtime.disk.DurableFiles;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.links.LocalNetworks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Flips each bit of each small file that a server trusts. */
class FlippedBitsTest {
    private static final String CLUSTER = "3f2a9c";
    private static final ClusterConfig ALONE = LocalNetworks.config(1, 1, 60, Schedule.WALL);

    private interface Check {
        void run() throws IOException;
    }

    private final Path data;
    private final Path raft;
    private final ReplicaFolder replica;

    FlippedBitsTest(@TempDir Path data) throws IOException {
        this.data = data;
        raft = data.resolve("raft");
        assertThat(DataStamp.require(data, ALONE, "first")).isEmpty();
        var ledger = new DiskRecord(raft, CLUSTER, 0);
        replica = new ReplicaFolder(raft, CLUSTER, 1);
        replica.install(Snapshot.founding(List.of(0)), false);
        ledger.setFounding(Map.of(0, ledger.disk()));
        ledger.setFoundingId("one");
        ledger.setMark(1, DiskRecord.Mark.FOUNDED);
        ledger.save();
    }

    private static void afterEachFlip(Path file, Check check) throws IOException {
        byte[] whole = Files.readAllBytes(file);
        assertThat(whole).isNotEmpty();
        for (int bit = 0; bit < 8 * whole.length; bit++) {
            byte[] flipped = whole.clone();
            flipped[bit / 8] ^= (byte) (1 << (bit % 8));
            Files.write(file, flipped, StandardOpenOption.WRITE);
            check.run();
        }
        Files.write(file, whole);
    }

    @Test
    void aVoteIsLost() throws IOException {
        Files.write(replica.vote(), VoteFile.encode(1_886_900_000_000_000_001L, "2"));
        afterEachFlip(
                replica.vote(),
                () -> assertThat(VoteFile.isLost(replica.vote())).isTrue());
        assertThat(VoteFile.isLost(replica.vote())).isFalse();
    }

    @Test
    void aLedgerVouchesForNothing() throws IOException {
        afterEachFlip(
                raft.resolve("ledger"),
                () -> assertThat(DiskRecord.foundingIdIn(raft)).isNull());
        assertThat(DiskRecord.foundingIdIn(raft)).isEqualTo("one");
    }

    @Test
    void aCheckpointIsNotLoaded() throws IOException {
        afterEachFlip(
                replica.checkpoint(),
                () -> assertThatThrownBy(replica::load).isInstanceOf(DurableFiles.DamagedException.class));
    }

    @Test
    void aFoundingStaysOnRecord() throws IOException {
        var record = new FoundingRecord(data, CLUSTER);
        Files.writeString(data.resolve("founded"), CLUSTER + "\n");
        assertThat(record.saysFounded()).as("as an earlier release wrote it").isTrue();
        record.write();
        afterEachFlip(
                data.resolve("founded"), () -> assertThat(record.saysFounded()).isTrue());
        assertThat(new FoundingRecord(data, "another").saysFounded()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"stamp", "stamp.spare"})
    void aStampStillTellsTheGraphs(String copy) throws IOException {
        afterEachFlip(raft.resolve(copy), () -> {
            assertThatThrownBy(() -> DataStamp.require(data, ALONE, "second"))
                    .hasMessageContaining("another road graph");
            assertThat(DataStamp.check(data, ALONE, "first")).isTrue();
        });
    }

    @Test
    void anOnlyStampThatIsLostAdmitsNoGraph() throws IOException {
        Check refused = () -> assertThatThrownBy(() -> DataStamp.require(data, ALONE, "second"))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("has lost its stamp");
        Files.delete(raft.resolve("stamp.spare"));
        afterEachFlip(raft.resolve("stamp"), refused);

        Files.delete(raft.resolve("stamp"));
        refused.run();
        writeLedgerWithout("version", "bare_votes");
        refused.run();
    }

    /** Releases up to 0.3.0 kept it beside the replicas. */
    @Test
    void aCopyOfTheReplicasAloneOpensOnlyWithItsStamp() throws IOException {
        byte[] stamp = Files.readAllBytes(raft.resolve("stamp"));
        Files.delete(raft.resolve("stamp"));
        Files.delete(raft.resolve("stamp.spare"));
        writeLedgerWithout("version", "bare_votes", "founding_id");

        for (String graph : List.of("first", "second")) {
            assertThatThrownBy(() -> DataStamp.require(data, ALONE, graph))
                    .isInstanceOf(BadInputException.class)
                    .hasMessageContaining("beside raft");
            assertThat(DataStamp.require(data, LocalNetworks.config(3, 1, 60, ALONE.schedule()), graph))
                    .as("it waits for another server's word")
                    .isPresent();
        }

        Files.write(data.resolve("stamp"), stamp);
        assertThat(DataStamp.require(data, ALONE, "first")).isEmpty();
        assertThat(DataStamp.in(data).graph()).isEqualTo("first");
    }

    /** The first is as Ratis's own writer left it. */
    @ParameterizedTest
    @ValueSource(strings = {"#\n#Fri Jan 01 00:00:00 UTC 2027\nvotedFor=2\nterm=1003\n", "term=1003\nvotedFor=2\n"})
    void aVoteOfAnEarlierReleaseIsConvertedOnceWhereverACrashComes(String bare) throws IOException {
        Files.writeString(replica.vote(), bare);
        writeLedgerWithout("version", "bare_votes");
        new DiskRecord(raft, CLUSTER, 0).save();
        byte[] beforeConversion = Files.readAllBytes(raft.resolve("ledger"));

        new DiskRecord(raft, CLUSTER, 0).convertVote(1, replica.vote());
        Files.write(raft.resolve("ledger"), beforeConversion);
        new DiskRecord(raft, CLUSTER, 0).convertVote(1, replica.vote());
        assertThat(replica.vote()).hasBinaryContent(VoteFile.encode(1003, "2"));

        Files.writeString(replica.vote(), bare);
        new DiskRecord(raft, CLUSTER, 0).convertVote(1, replica.vote());
        assertThat(VoteFile.isLost(replica.vote())).isTrue();
    }

    @Test
    void aServerThatHasMetAnotherHistoryStaysStopped() throws IOException {
        DivergenceRecord.requireNone(data);
        DivergenceRecord.write(data, "a cause");
        afterEachFlip(
                DivergenceRecord.in(data),
                () -> assertThatThrownBy(() -> DivergenceRecord.requireNone(data))
                        .isInstanceOf(BadInputException.class)
                        .hasMessageContaining("its files are kept"));
    }

    private void writeLedgerWithout(String... fields) throws IOException {
        Path file = raft.resolve("ledger");
        ObjectNode page = Json.read(DurableFiles.read(file), ObjectNode.class);
        Files.write(file, DurableFiles.seal(Json.write(page.remove(List.of(fields)))));
    }
}
