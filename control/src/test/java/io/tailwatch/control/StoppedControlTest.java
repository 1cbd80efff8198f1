package io.tailwatch.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.disk.DataStamp;
import io.tailwatch.consensus.disk.ReplicaFolder;
import io.tailwatch.consensus.disk.Snapshot;
import io.tailwatch.consensus.disk.StoppedControlLog;
import io.tailwatch.log.lease.Enlistment;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.Json;
import io.tailwatch.runtime.disk.DurableFiles;
import io.tailwatch.transport.ClusterConfig;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Before its first checkpoint, a log does not say whether its cluster began as a standby. */
class StoppedControlTest {
    private static final ClusterConfig CONFIG = AppliedLog.config(Schedule.WALL);

    @TempDir
    Path data;

    private final AppliedLog owner = new AppliedLog(Schedule.WALL);
    private final Command addition = owner.adding(1000, Query.of(7, 1, 10));

    @Test
    void aFounderThatHasBegunToCopyFromItsSuccessorKeepsItsQueries() throws IOException {
        owner.apply(addition);

        QuerySnapshot replayed = replay(List.of(
                addition,
                new Command.Limit(1040, "new", List.of("http://new.invalid")),
                new Command.Confirm(1040, "new"),
                new Command.Fix(1039),
                new Command.Follow(1040, "new"),
                copyOfTheOwner().getFirst()));

        assertThat(replayed.tenure().role()).isEqualTo(Tenure.Role.HANDED_OVER);
        assertThat(fileOf(replayed).nextId().orElseThrow().lives())
                .extracting(life -> life.query().id())
                .containsExactly(7L);
        assertThat(replayed.fixedThrough()).isEqualTo(1039);
    }

    @Test
    void aClusterThatBeganAsAStandbyHasWhatItCopied() throws IOException {
        owner.apply(addition);

        assertThat(fileOf(replay(copyOfTheOwner())).nextId().orElseThrow().lives())
                .extracting(life -> life.query().id())
                .containsExactly(7L);
    }

    /** A copy begins with a command that has no rows, and each later one has a thousand. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aStandbyThatStoppedInTheMiddleOfACopyGivesNoPartOfABatch(int copied) throws IOException {
        owner.apply(addition);
        List<Command> commands = new ArrayList<>(copyOfTheOwner());
        owner.add(
                1001,
                LongStream.range(10, 2510).mapToObj(id -> Query.of(id, id, 1)).toArray(Query[]::new));
        commands.addAll(copyOfTheOwner().subList(0, copied));

        QueryFileReader file = fileOf(replay(commands));

        assertThat(file.nextId().orElseThrow().lives())
                .extracting(life -> life.query().id())
                .containsExactly(7L);
        assertThat(file.nextId()).isEmpty();
    }

    @Test
    void aStandbyWithNoWholeCopyGivesNone() throws IOException {
        owner.apply(addition);

        assertThat(stoppedAfter(List.of(new Command.Fix(900), copyOfTheOwner().getFirst()))
                        .queries())
                .isEmpty();
    }

    @Test
    void aStandbyThatWasForcedHasItsOwnChangesToo() throws IOException {
        List<Command> commands = new ArrayList<>();
        commands.add(new Command.FeedFrom("old", new Tenure.Feed("founded from-0", 500)));
        commands.addAll(copyOfTheOwner());
        commands.add(new Command.Copied("old", 900, 0, true, 0));
        commands.add(new Command.AllowForce("new"));
        commands.add(new Command.Grant(new Enlistment("new", List.of(), commands.size(), 930, true, 0, false), false));
        commands.add(new Command.Force(931, 0));
        commands.add(new Command.AddQueries(
                1000,
                QueryCodec.encode(List.of(Query.of(7, 1, 10))),
                (long) commands.size(),
                QueryLimit.NONE,
                true,
                Command.AT_ONCE));

        assertThat(fileOf(replay(commands)).nextId().orElseThrow().lives())
                .extracting(life -> life.query().id())
                .containsExactly(7L);
    }

    private List<Command> copyOfTheOwner() throws IOException {
        var copy = new QueryCopy(fileOf(new QuerySnapshot(owner.state)), QueryLimit.NONE);
        List<Command> commands = new ArrayList<>();
        while (!copy.isDone()) {
            commands.add(copy.next(ControlState.founding(CONFIG)));
        }
        return commands;
    }

    private static QueryFileReader fileOf(QuerySnapshot queries) throws IOException {
        var bytes = new ByteArrayOutputStream();
        queries.file(QueryFile.Source.of(CONFIG, "graph"), 0, OptionalLong.empty())
                .forEachRemaining(bytes::writeBytes);
        return new QueryFileReader(new ByteArrayInputStream(bytes.toByteArray()), "the file");
    }

    private QuerySnapshot replay(List<Command> commands) throws IOException {
        return stoppedAfter(commands).queries().orElseThrow();
    }

    private StoppedControl stoppedAfter(List<Command> commands) throws IOException {
        var _ = DataStamp.require(data, CONFIG, "graph");
        var replica = new ReplicaFolder(data.resolve("raft"), CONFIG.clusterId(), Groups.CONTROL);
        Path segment = Files.createDirectories(replica.vote().getParent()).resolve("log_inprogress_1");
        DurableFiles.replace(
                data.resolve("raft/ledger"), DurableFiles.seal(Json.write(Map.of("cluster", CONFIG.clusterId()))));
        DurableFiles.replace(
                replica.root().resolve("checkpoint"),
                DurableFiles.seal(Snapshot.founding(List.of(0)).encode()));
        try (var out = new DataOutputStream(Files.newOutputStream(segment))) {
            out.write("RaftLog1".getBytes(UTF_8));
            long index = 0;
            for (Command command : commands) {
                var checksum = new CRC32C();
                LogEntryProto.newBuilder()
                        .setTerm(1)
                        .setIndex(++index)
                        .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder()
                                .setLogData(ByteString.copyFrom(Json.write(command))))
                        .build()
                        .writeDelimitedTo(new CheckedOutputStream(out, checksum));
                out.writeInt((int) checksum.getValue());
            }
        }
        return StoppedControl.replay(StoppedControlLog.in(data).orElseThrow());
    }
}
