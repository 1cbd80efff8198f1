package io.tailwatch.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.QueryNames;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.Json;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each release wrote its own files: a log with every kind of entry and its reply, checkpoints, and what then stood. */
class ReleasedFormatsTest {
    private static byte[] read(String name) throws IOException {
        try (InputStream in = ReleasedFormatsTest.class.getResourceAsStream("/control/" + name)) {
            return in.readAllBytes();
        }
    }

    private static List<String> lines(String name) throws IOException {
        return new String(read(name), UTF_8).lines().toList();
    }

    /** Those releases had only the default measure, and no names. Anything else is left in, and fails the comparison. */
    private static String asReleased(Object value) {
        return new String(Json.write(value), UTF_8)
                .replace(",\"measure\":\"SAME_TICK\"", "")
                .replace(",\"names\":" + new String(Json.write(QueryNames.NONE), UTF_8), "")
                .replace(",\"trails\":0", "")
                .replaceFirst(",\"excluded\":\\d+", "");
    }

    /** Written by c7d8627. */
    @ParameterizedTest
    @ValueSource(ints = {0, 80, 160})
    void aCheckpointAndTheEntriesAfterItMeanWhatTheyDid(int checkpointed) throws IOException {
        AppliedLog log = new AppliedLog(Schedule.WALL);
        if (checkpointed > 0) {
            log.state = ControlState.restore(read("checkpoint-2-after-" + checkpointed), false);
        }
        for (String line : lines("entries-1.tsv").subList(checkpointed, 160)) {
            String[] entryAndReply = line.split("\t", -1);
            CommandReply reply = log.apply(
                    ControlEntry.split(entryAndReply[0].getBytes(UTF_8)).getFirst());
            long[] ticks = reply.lastEnded() == null
                    ? reply.ticks()
                    : new long[] {
                        reply.lastEnded().firstTick(), reply.lastEnded().lastTick()
                    };
            assertThat(reply.refusal() + Arrays.toString(ticks)).as(line).isEqualTo(entryAndReply[1]);
        }

        ControlState released = ControlState.restore(read("checkpoint-2-after-160"), false);
        long fixed = released.clusterState().fixedThrough();
        for (AppliedLog either : List.of(log, log.restored())) {
            assertThat(either.state.version()).isEqualTo(160);
            assertThat(either.state.clusterState()).isEqualTo(released.clusterState());
            assertThat(either.state.queries().load())
                    .isEqualTo(released.queries().load());
            assertThat(LongStream.of(fixed - 30, fixed - 10, fixed + 1)
                            .boxed()
                            .flatMap(tick -> either.at(tick).stream().map(query -> tick + "\t" + asReleased(query))))
                    .containsExactlyElementsOf(lines("queries-after-160.tsv"));
        }
    }

    /** Written by 55da99f. Both checkpoints hold a backfill, and many entries ask for an id whose query ran out. */
    @ParameterizedTest
    @CsvSource({"wall, 0", "wall, 1", "wall, 2", "manual, 0", "manual, 1", "manual, 2"})
    void aLogWithBackfillsMeansWhatItDid(String clock, int fromCheckpoint) throws IOException {
        boolean manual = clock.equals("manual");
        AppliedLog log = new AppliedLog(manual ? Schedule.MANUAL : Schedule.WALL);
        List<String> lines = lines("control-3-" + clock + ".txt");
        int checkpoints = 0;
        for (String line : lines) {
            String[] words = line.split(" ", -1);
            if (words[0].equals("checkpoint") && ++checkpoints == fromCheckpoint) {
                log.state = ControlState.restore(Base64.getDecoder().decode(words[1]), manual);
            } else if (words[0].equals("entry") && checkpoints >= fromCheckpoint) {
                assertThat(ControlEntry.split(Base64.getDecoder().decode(words[1])).stream()
                                .map(log::apply)
                                .map(reply -> reply.refusal()
                                        + Arrays.toString(reply.ticks()).replace(" ", "")
                                        + reply.ended()))
                        .as(line)
                        .containsExactly(words[2].split(";", -1));
            }
        }

        for (AppliedLog either : List.of(log, log.restored())) {
            ClusterState state = either.state.clusterState();
            long fixed = state.fixedThrough();
            assertThat(state.rewoundTo()).isNull();
            assertThat(List.of(
                            List.of(
                                    either.state.version(),
                                    fixed,
                                    state.firstNamed(),
                                    state.published(),
                                    state.plans(),
                                    either.state.queries().load()),
                            state.membership(),
                            either.at(fixed - 60),
                            either.at(fixed - 20),
                            either.at(fixed + 1)))
                    .map(part -> "stood " + asReleased(part))
                    .containsExactlyElementsOf(lines.subList(lines.size() - 5, lines.size()));
        }
    }

    /** Written by 16a7ad5a. Ids are used again, ended with no query, and forgotten between its checkpoints. */
    @Test
    void replicasOfRelease060GetTheSameRowsFromAnyCheckpoint() throws IOException {
        List<AppliedLog> replicas = new ArrayList<>(List.of(new AppliedLog(Schedule.WALL)));
        for (String line : lines("control-9-wall.txt")) {
            String[] words = line.split(" ", -1);
            if (words[0].equals("checkpoint")) {
                replicas.add(new AppliedLog(Schedule.WALL));
                replicas.getLast().state =
                        ControlState.restore(Base64.getDecoder().decode(words[1]), false);
                continue;
            }
            for (AppliedLog replica : replicas) {
                CommandReply reply = replica.apply(words[1].getBytes(UTF_8));
                assertThat(reply.refusal() + Arrays.toString(reply.ticks()).replace(" ", "") + reply.ended())
                        .as(line)
                        .isEqualTo(words[2]);
            }
        }

        ControlState released = replicas.getLast().state;
        long now = released.clusterState().fixedThrough();
        assertThat(replicas)
                .hasSize(6)
                .allSatisfy(replica -> assertThat(replica.state.snapshot()).isEqualTo(released.snapshot()));
        replicas.forEach(replica -> replica.pass(now, now + 200));
        ControlState upgraded = replicas.getLast().state;
        assertThat(upgraded.rows().bytes()).isPositive();
        assertThat(replicas)
                .allSatisfy(replica -> assertThat(replica.state.snapshot()).isEqualTo(upgraded.snapshot()));
    }

    /** Written by d8e8f431: random changes with a version, a time, both or neither, and their late copies. */
    @Test
    void aLogOfRelease070GetsItsRepliesAndReachesEachOfItsCheckpoints() throws IOException {
        AppliedLog log = new AppliedLog(Schedule.WALL);
        for (String line : lines("control-10-wall.txt")) {
            String[] words = line.split(" ", -1);
            if (words[0].equals("checkpoint")) {
                ControlState released = ControlState.restore(Base64.getDecoder().decode(words[1]), false);
                assertThat(log.state.snapshot()).isEqualTo(released.snapshot());
                log.state = released;
                continue;
            }
            CommandReply reply = log.apply(words[1].getBytes(UTF_8));
            List<String> receipts = reply.receipts().stream()
                    .map(one -> one.outcome() + "/" + one.firstTick() + "/" + one.lastTick() + "/" + one.addedVersion())
                    .toList();
            assertThat((reply.refusal() + Arrays.toString(reply.ticks()) + reply.ended() + receipts).replace(" ", ""))
                    .as(line)
                    .isEqualTo(words[2]);
        }
    }
}
