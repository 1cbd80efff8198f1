package io.tailwatch.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.Run;
import io.tailwatch.log.lease.Lease;
import io.tailwatch.model.Schedule;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An old shard answers for its ticks as long as any other would, and no longer. */
class OldGenerationsTest {
    private static final int KEPT = 241;
    private static final long START = 1000;
    private static final long SUCCEEDED = START + Lease.TICKS + 1;
    private static final long AFTER_OUTAGE = SUCCEEDED + 10_000;

    enum Succession {
        RENEWAL,
        RESHARDING
    }

    private AppliedLog log = new AppliedLog(Schedule.WALL);

    @ParameterizedTest
    @EnumSource
    void anOutageCountsAsOneTick(Succession succession) {
        log.apply(new Command.KeepEnded(KEPT));
        succeed(succession);
        log = log.restored();

        fix(AFTER_OUTAGE, AFTER_OUTAGE + KEPT - 5);
        assertThat(isForgotten()).isFalse();
        fix(AFTER_OUTAGE + KEPT - 4, AFTER_OUTAGE + KEPT + 1);
        assertThat(isForgotten()).isTrue();
    }

    /** Its servers deleted the files, and its later entries may found the next layout. */
    @ParameterizedTest
    @EnumSource
    void theLogOfRelease070ForgetsWhatItForgotThen(Succession succession) {
        log.apply("{\"v1\":\"KeepEnded\",\"ticks\":%d}".formatted(KEPT).getBytes(UTF_8));
        succeed(succession);

        fix(AFTER_OUTAGE, AFTER_OUTAGE);
        assertThat(isForgotten()).isTrue();
    }

    private void succeed(Succession succession) {
        fix(START - 2 * KEPT, START);
        switch (succession) {
            case RENEWAL -> {
                log.apply(new Command.Suspend(0, 0, 0));
                log.apply(new Command.Renew(0, 0, List.of()));
            }
            case RESHARDING -> {
                log.apply(new Command.BeginResharding(12, 12, Collections.nCopies(20, List.<Run>of())));
                log.apply(new Command.CutOver(12, 0));
                log.apply(new Command.SettleCopy(12, true));
            }
        }
        fix(START + 1, SUCCEEDED + 3);
        assertThat(isForgotten()).isFalse();
    }

    private void fix(long fromTick, long untilTick) {
        LongStream.rangeClosed(fromTick, untilTick).forEach(tick -> log.apply(new Command.Fix(tick)));
    }

    private boolean isForgotten() {
        return log.state.clusterState().generations().hasForgotten(Groups.of(0, 0));
    }
}
