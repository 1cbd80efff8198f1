package io.tailwatch.region;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.engine.Engine;
import io.tailwatch.engine.Watch;
import io.tailwatch.engine.search.PredictingEngine;
import io.tailwatch.model.Query;
import io.tailwatch.paths.VehiclePath;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.Workers;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.roads.distance.RoadIndexes;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The limit that a costly rider's probes get. */
class GuessTest {
    private static final int WINDOW = 4;
    private static final long SCORE_DM = 200_000;
    private static final long JUMP_DM = 180_000;
    private static final long REMOTE_NANOS = 100_000;

    private final Engine engine =
            new PredictingEngine(RoadIndexes.build(CityGenerator.generate(200, 1)), new Window(WINDOW));
    private final Watches watches = new Watches(engine);
    private final LocalQuery local = new LocalQuery(new Query(1, 7, 10, "", List.of(), 0, Query.FOREVER), 0, 0, WINDOW);

    @BeforeEach
    void searchOnce() {
        engine.beginLoad(0, Workers.INLINE);
        engine.add(new VehiclePath(7, new long[WINDOW], 0));
        engine.endLoad(Workers.INLINE);
        assertThat(local.search(watches, 0, Watch.NO_LIMIT, () -> false)).isNotNull();
        local.found(SCORE_DM, REMOTE_NANOS);
        pass(0, SCORE_DM);
    }

    private long guessAfter(long jumpDm) {
        local.follow(new long[WINDOW], (_, _) -> jumpDm);
        return local.guess(watches, 0);
    }

    private void pass(long jumpDm, long scoreDm) {
        var _ = guessAfter(jumpDm);
        local.found(scoreDm, REMOTE_NANOS);
    }

    @Test
    void aNewJumpIsAllowedForButNotOneThatItsMatchesShare() {
        pass(0, SCORE_DM);
        assertThat(guessAfter(JUMP_DM)).isGreaterThan(SCORE_DM + JUMP_DM);
        local.found(SCORE_DM + 2000, REMOTE_NANOS);

        assertThat(guessAfter(JUMP_DM)).isBetween(SCORE_DM + 4000, SCORE_DM * 11 / 10);
    }

    @Test
    void aNarrowGuessThatFailsIsRaisedToTheWideOne() {
        pass(JUMP_DM, SCORE_DM);
        long narrow = guessAfter(JUMP_DM);

        assertThat(narrow).isLessThan(SCORE_DM * 11 / 10);
        assertThat(local.raise(narrow)).isBetween(SCORE_DM + JUMP_DM, 2 * (SCORE_DM + JUMP_DM));
    }

    @Test
    void aScoreThatHasLatelyJumpedKeepsTheWideGuess() {
        pass(JUMP_DM, SCORE_DM + JUMP_DM);
        pass(JUMP_DM, SCORE_DM);

        assertThat(guessAfter(JUMP_DM)).isGreaterThan(SCORE_DM + JUMP_DM);
    }
}
