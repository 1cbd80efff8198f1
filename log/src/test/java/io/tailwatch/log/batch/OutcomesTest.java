package io.tailwatch.log.batch;

import static io.tailwatch.model.Outcome.ACCEPTED;
import static io.tailwatch.model.Outcome.CONFLICT;
import static io.tailwatch.model.Outcome.EXPIRED;
import static io.tailwatch.model.Outcome.LATE;
import static io.tailwatch.model.Outcome.UNAVAILABLE;
import static io.tailwatch.model.Outcome.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.log.Overload;
import org.junit.jupiter.api.Test;

class OutcomesTest {
    private final Outcomes settled = new Outcomes(new byte[] {ACCEPTED.code(), CONFLICT.code(), LATE.code()});

    @Test
    void finalOutcomesStandWhateverOtherAttemptsShow() {
        assertThat(Outcomes.HIDDEN.then(settled).codes()).isEqualTo(settled.codes());
        assertThat(settled.then(Outcomes.HIDDEN).codes()).isEqualTo(settled.codes());
        assertThat(settled.then(Outcomes.NOT_PROPOSED).codes()).isEqualTo(settled.codes());
    }

    @Test
    void nothingElseEndsADoubt() {
        for (Overload refusal : Overload.values()) {
            var later = new Outcomes(new byte[] {refusal.code(), EXPIRED.code(), UNAVAILABLE.code(), ACCEPTED.code()});
            assertThat(Outcomes.HIDDEN.then(later).codes())
                    .containsExactly(UNKNOWN.code(), UNKNOWN.code(), UNKNOWN.code(), ACCEPTED.code());
            assertThat(Outcomes.NOT_PROPOSED.then(later).codes()).isEqualTo(later.codes());
        }
    }
}
