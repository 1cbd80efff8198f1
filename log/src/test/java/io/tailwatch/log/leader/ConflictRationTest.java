package io.tailwatch.log.leader;

import static io.tailwatch.model.Outcome.ACCEPTED;
import static io.tailwatch.model.Outcome.CONFLICT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.log.batch.Outcomes;
import io.tailwatch.log.batch.PackedPositions;
import io.tailwatch.model.Outcome;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Rations in a memory that has room for little more than one a vehicle. */
class ConflictRationTest {
    private static final long[] FLEET = LongStream.range(0, 4000).toArray();
    private static final long OWNER = 1;
    private static final long GUESSER = 3;

    private long room = 5000;
    private long tick = 100;
    private final ConflictRation rations =
            new ConflictRation(() -> Duration.ofSeconds(tick).toNanos(), _ -> true, () -> room);

    @Test
    void anyNumberOfTokensKeepToTheRoomAndWithholdNothingFromAFleetThatReportsTwiceATick() {
        for (; tick < 250; tick++) {
            for (long stranger = 11; stranger < 91; stranger += 8) {
                told(stranger, CONFLICT, FLEET);
                assertThat(rations.accounts()).isLessThanOrEqualTo(room);
            }
            assertThat(told(OWNER, ACCEPTED, FLEET) + told(OWNER, CONFLICT, FLEET))
                    .isEqualTo(2L * FLEET.length);
            rations.sweep();
        }
    }

    @Test
    void crowdingOutItsOwnAccountsRenewsNoGuessersRation() {
        long answered = 0;
        for (; tick < 600; tick++) {
            answered += told(GUESSER, CONFLICT, 7);
            told(
                    GUESSER,
                    CONFLICT,
                    LongStream.range(10_000 * tick, 10_000 * tick + 6000).toArray());
        }
        assertThat(answered).isBetween(1L, 300L + 500 / 60);
    }

    @Test
    void aServerThatNoLongerLeadsKeepsOnlyTheHeavyAccounts() {
        told(GUESSER, CONFLICT, FLEET);
        for (int request = 0; request < 4; request++, tick += 10) {
            told(GUESSER, CONFLICT, new long[100]);
        }
        room = 0;
        rations.sweep();

        assertThat(rations.accounts()).isEqualTo(1);
        assertThat(told(GUESSER, CONFLICT, new long[100])).isLessThan(2);
        assertThat(told(GUESSER, CONFLICT, 7)).isEqualTo(1);
    }

    private long told(long sender, Outcome found, long... vehicles) {
        var batch = PackedPositions.pack(tick, vehicles, new long[vehicles.length], vehicles.length);
        long told = 0;
        for (byte code :
                rations.disclose(sender, batch, Outcomes.all(found.code())).forEachOf(vehicles.length)) {
            told += code == found.code() ? 1 : 0;
        }
        return told;
    }
}
