package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.kafka.Shipments.Origin;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two devices whose ids have one hash. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NamingTest {
    static final String ONE = "car-0bf78e0e51069037";
    static final String OTHER = "car-20d67af0a5be8ee3";

    private final MemoryState state = new MemoryState();
    private final List<String> refused = new ArrayList<>();

    private Naming task() {
        return new Naming(state.open(), position -> refused.add(position.device()));
    }

    /** Returns those that are sent. */
    private static List<String> report(Naming task, String... devices) throws InterruptedException {
        List<String> sent = new ArrayList<>();
        for (String device : devices) {
            if (!task.holds(new Position(Records.of("{}"), device, Ids.of(device), 0, null, 0, 0), Origin.NEW)) {
                sent.add(device);
            }
        }
        task.release((position, origin) -> sent.add(position.device()));
        return sent;
    }

    @ParameterizedTest
    @CsvSource({ONE + "," + OTHER, OTHER + "," + ONE})
    void theSecondIsRefusedInTheSameBatchLaterAndByANewTask(String first, String second) throws InterruptedException {
        Naming task = task();
        assertThat(report(task, first, second)).containsExactly(first);
        assertThat(report(task, second, first)).containsExactly(first);
        assertThat(report(task(), second, first)).containsExactly(first);
        assertThat(refused).containsExactly(second, second, second);
        assertThat(state.keys).noneMatch(key -> key.contains(second));
    }

    @Test
    void aTaskThatMayOnlyWriteGoesOnWithTheNamesThatItKnows() throws InterruptedException {
        state.writeOnly = true;
        assertThat(report(task(), ONE, OTHER)).containsExactly(ONE);
    }

    @Test
    void twoTasksThatHaveEachStoredOneAgreeOnceTheyHaveReadOn() throws InterruptedException {
        Naming first = task();
        Naming second = task();
        report(second, "ana");
        report(first, ONE);
        report(second, OTHER);

        state.prompt = true;
        List<String> sent = new ArrayList<>();
        while (sent.size() != 1) {
            sent = report(first, ONE);
            sent.addAll(report(second, OTHER));
        }
        assertThat(report(task(), ONE, OTHER)).isEqualTo(sent);
        Collections.reverse(state.keys);
        assertThat(report(task(), ONE, OTHER)).as("after compaction").isEqualTo(sent);
    }

    @Test
    @ExpectedToFail(value = "journal/bug-kafka-merged-ids.md", withExceptions = AssertionError.class)
    void aTaskThatHasNotReadTheFirstNameYetRefusesTheSecondToo() throws InterruptedException {
        Naming behind = task();
        report(behind, "ana");
        report(task(), ONE);
        assertThat(report(behind, OTHER)).isEmpty();
    }
}
