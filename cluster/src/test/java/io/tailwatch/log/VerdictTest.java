package io.tailwatch.log;

import static io.tailwatch.model.Outcome.ACCEPTED;
import static io.tailwatch.model.Outcome.CONFLICT;
import static io.tailwatch.model.Outcome.EXPIRED;
import static io.tailwatch.model.Outcome.LATE;
import static io.tailwatch.model.Outcome.UNAVAILABLE;
import static io.tailwatch.model.Outcome.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class VerdictTest {
    private final Verdict settled = new Verdict(new byte[] {ACCEPTED.code(), CONFLICT.code(), LATE.code()});

    @Test
    void finalOutcomesStandWhateverOtherAttemptsShow() {
        assertThat(Verdict.HIDDEN.then(settled).codes()).isEqualTo(settled.codes());
        assertThat(settled.then(Verdict.HIDDEN).codes()).isEqualTo(settled.codes());
        assertThat(settled.then(Verdict.NOT_PROPOSED).codes()).isEqualTo(settled.codes());
    }

    @Test
    void nothingElseEndsADoubt() {
        for (Verdict.Refusal refusal : Verdict.Refusal.values()) {
            var later = new Verdict(new byte[] {refusal.code(), EXPIRED.code(), UNAVAILABLE.code(), ACCEPTED.code()});
            assertThat(Verdict.HIDDEN.then(later).codes())
                    .containsExactly(UNKNOWN.code(), UNKNOWN.code(), UNKNOWN.code(), ACCEPTED.code());
            assertThat(Verdict.NOT_PROPOSED.then(later).codes()).isEqualTo(later.codes());
        }
    }
}
