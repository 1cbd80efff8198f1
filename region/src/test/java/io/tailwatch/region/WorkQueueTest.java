package io.tailwatch.region;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.paths.Workers;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorkQueueTest {
    private final WorkQueue workQueue = new WorkQueue();
    private final List<String> done = new ArrayList<>();

    private void finish() {
        while (workQueue.size() > 0) {
            workQueue.work(() -> false, () -> false);
        }
    }

    @Test
    void whileThereIsTimeAnswersAndThenTheCostliestGoFirstButNeverAHigherTier() {
        WorkQueue easy = new WorkQueue();
        List<String> taken = new ArrayList<>();
        easy.addSearch(0, () -> taken.add("ordinary"));
        easy.addSearch(1, () -> taken.add("new"));
        easy.addSearch(30, () -> taken.add("costly"));
        easy.addSearch(40, () -> {
            taken.add("costliest");
            easy.takeLongestFirst(false);
        });
        easy.addAnswer(WorkQueue.inTier(1, 0), () -> taken.add("beyond its share"));
        easy.addAnswer(50, () -> taken.add("answer"));
        easy.addMerge(() -> taken.add("merge"));

        easy.takeLongestFirst(true);
        easy.finish(Workers.INLINE);

        assertThat(taken)
                .containsExactly("merge", "answer", "new", "costliest", "ordinary", "costly", "beyond its share");
    }

    @Test
    void theCheapestQueriesGoFirstWhicheverRegionTheyAreFrom() {
        workQueue.addAnswer(2, () -> done.add("costly probe"));
        workQueue.addSearch(1, () -> done.add("new query"));
        workQueue.addSearch(0, () -> {
            done.add("query");
            workQueue.addMerge(() -> done.add("merge"));
        });
        workQueue.addAnswer(0, () -> done.add("probe"));
        finish();
        assertThat(done).containsExactly("probe", "query", "merge", "new query", "costly probe");
    }

    @Test
    void aCostlyQueryGoesEarlyWhereItIsCheap() {
        workQueue.addAnswer(WorkQueue.costlyRank(8_000_000, 2_000_000), () -> done.add("dear everywhere"));
        workQueue.addAnswer(WorkQueue.costlyRank(500_000, 400_000), () -> done.add("dear here"));
        workQueue.addAnswer(WorkQueue.costlyRank(2_000_000, 10_000), () -> done.add("dear elsewhere"));
        workQueue.addSearch(1, () -> done.add("new query"));
        finish();
        assertThat(done).containsExactly("new query", "dear elsewhere", "dear here", "dear everywhere");
    }

    @Test
    void anotherThreadTakesAllTheRestWhileOneSearchGoesOn() {
        workQueue.addSearch(0, () -> {
            finish();
            done.add("long search");
        });
        workQueue.addSearch(0, () -> done.add("its neighbour"));
        workQueue.addAnswer(1, () -> done.add("probe"));
        finish();
        assertThat(done).containsExactly("its neighbour", "probe", "long search");
    }

    @Test
    void aThreadThatIsToldToStopTakesNoMore() {
        workQueue.addAnswer(0, () -> done.add("first"));
        workQueue.addAnswer(0, () -> done.add("second"));
        workQueue.work(() -> true, () -> false);
        assertThat(done).containsExactly("first");
    }
}
