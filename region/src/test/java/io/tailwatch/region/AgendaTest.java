package io.tailwatch.region;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.paths.Workers;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AgendaTest {
    private final Agenda agenda = new Agenda();
    private final List<String> done = new ArrayList<>();

    private void finish() {
        while (agenda.size() > 0) {
            agenda.work(() -> false, () -> false);
        }
    }

    @Test
    void whileThereIsTimeAnswersAndThenTheCostliestGoFirstButNeverAHigherTier() {
        Agenda easy = new Agenda();
        List<String> taken = new ArrayList<>();
        easy.addSearch(0, () -> taken.add("ordinary"));
        easy.addSearch(1, () -> taken.add("new"));
        easy.addSearch(30, () -> taken.add("costly"));
        easy.addSearch(40, () -> {
            taken.add("costliest");
            easy.takeLongestFirst(false);
        });
        easy.addAnswer(Agenda.inTier(1, 0), () -> taken.add("beyond its share"));
        easy.addAnswer(50, () -> taken.add("answer"));
        easy.addMerge(() -> taken.add("merge"));

        easy.takeLongestFirst(true);
        easy.finish(Workers.INLINE);

        assertThat(taken)
                .containsExactly("merge", "answer", "new", "costliest", "ordinary", "costly", "beyond its share");
    }

    @Test
    void theCheapestQueriesGoFirstWhicheverRegionTheyAreFrom() {
        agenda.addAnswer(2, () -> done.add("costly probe"));
        agenda.addSearch(1, () -> done.add("new query"));
        agenda.addSearch(0, () -> {
            done.add("query");
            agenda.addMerge(() -> done.add("merge"));
        });
        agenda.addAnswer(0, () -> done.add("probe"));
        finish();
        assertThat(done).containsExactly("probe", "query", "merge", "new query", "costly probe");
    }

    @Test
    void aCostlyQueryGoesEarlyWhereItIsCheap() {
        agenda.addAnswer(Agenda.costlyRank(8_000_000, 2_000_000), () -> done.add("dear everywhere"));
        agenda.addAnswer(Agenda.costlyRank(500_000, 400_000), () -> done.add("dear here"));
        agenda.addAnswer(Agenda.costlyRank(2_000_000, 10_000), () -> done.add("dear elsewhere"));
        agenda.addSearch(1, () -> done.add("new query"));
        finish();
        assertThat(done).containsExactly("new query", "dear elsewhere", "dear here", "dear everywhere");
    }

    @Test
    void anotherThreadTakesAllTheRestWhileOneSearchGoesOn() {
        agenda.addSearch(0, () -> {
            finish();
            done.add("long search");
        });
        agenda.addSearch(0, () -> done.add("its neighbour"));
        agenda.addAnswer(1, () -> done.add("probe"));
        finish();
        assertThat(done).containsExactly("its neighbour", "probe", "long search");
    }

    @Test
    void aThreadThatIsToldToStopTakesNoMore() {
        agenda.addAnswer(0, () -> done.add("first"));
        agenda.addAnswer(0, () -> done.add("second"));
        agenda.work(() -> true, () -> false);
        assertThat(done).containsExactly("first");
    }
}
