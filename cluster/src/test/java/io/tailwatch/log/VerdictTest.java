package io.tailwatch.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Outcome;
import java.util.List;
import org.junit.jupiter.api.Test;

class VerdictTest {
    @Test
    void ofTwoCopiesOnlyFinalOutcomesCount() {
        Verdict settled =
                Verdict.decided(new byte[] {Outcome.ACCEPTED.code(), Outcome.CONFLICT.code(), Outcome.LATE.code()});
        assertThat(settled.ofOneCopy()).isSameAs(settled);
        assertThat(List.of(
                        Verdict.NOT_PROPOSED,
                        Verdict.BUSY,
                        Verdict.FULL,
                        Verdict.TOO_MANY_VEHICLES,
                        Verdict.TOO_MANY_REPEATS,
                        Verdict.decided(new byte[] {Outcome.EXPIRED.code()}),
                        Verdict.decided(new byte[] {Outcome.ACCEPTED.code(), Outcome.UNAVAILABLE.code()})))
                .extracting(Verdict::ofOneCopy)
                .containsOnly(Verdict.HIDDEN);
    }
}
