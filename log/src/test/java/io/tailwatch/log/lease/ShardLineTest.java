package io.tailwatch.log.lease;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.Run;
import io.tailwatch.model.wire.Json;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ShardLineTest {
    private static final List<Run> FOUNDERS = List.of(new Run(1, -7), new Run(2, Long.MAX_VALUE));

    /** Commands come in any order, late or twice, and a leader may go by any view that there has ever been. */
    @Test
    void noTwoViewsGiveOneTickToDifferentGenerations() {
        int renewals = 0;
        for (int seed = 0; seed < 200; seed++) {
            var random = new SplittableRandom(seed);
            Map<Long, Integer> takers = new HashMap<>();
            ShardLine line = ShardLine.FIRST;
            long fixed = -1;
            for (int step = 0; step < 60; step++) {
                int named = Math.max(0, line.newest().number() - random.nextInt(3) / 2);
                switch (random.nextInt(5)) {
                    case 0 -> fixed += random.nextInt(1 << random.nextInt(7));
                    case 1 -> line = line.suspending(named, fixed);
                    case 2 -> line = line.resuming(named);
                    case 3 -> line = line.renewing(named, FOUNDERS, fixed);
                    default -> line = line.forgettingBefore(fixed - 40);
                }
                Lease lease = lease(fixed, line);
                for (int generation = 0; generation <= line.newest().number() + 1; generation++) {
                    for (long tick = 0; tick <= lease.lastTick(Groups.of(0, generation)) + 1; tick++) {
                        if (lease.lets(Groups.of(0, generation), tick)) {
                            assertThat(takers.put(tick, generation)).isIn(null, generation);
                        }
                    }
                }
            }
            renewals += line.newest().number();
        }
        assertThat(renewals).isGreaterThan(200);
    }

    @Test
    void aSuspendedLeaseEndsWhereItWasAndOnlyItsShardsDoes() {
        Lease lease = lease(500, ShardLine.FIRST.suspending(0, 100).suspending(0, 110));
        assertThat(lease.lastTick(Groups.of(0, 0))).isEqualTo(130);
        assertThat(lease.lastTick(Groups.of(1, 0))).isEqualTo(530);
    }

    @Test
    void aRenewalThatIsOvertakenByAReturnChangesNothing() {
        assertThat(ShardLine.FIRST.suspending(0, 100).resuming(0).renewing(0, FOUNDERS, 128))
                .isEqualTo(ShardLine.FIRST);
    }

    @Test
    void aReturnThatIsOvertakenByARenewalChangesNothing() {
        ShardLine suspendedAgain = renewedFrom131(128).suspending(1, 140);
        assertThat(suspendedAgain.resuming(0)).isEqualTo(suspendedAgain);
    }

    @Test
    void aViewLetsNoGenerationThatItDoesNotHave() {
        assertThat(lease(100, ShardLine.FIRST).lastTick(Groups.of(0, 1))).isNegative();
        assertThat(lease(900, renewedFrom131(128).forgettingBefore(700)).lastTick(Groups.of(0, 0)))
                .isNegative();
        assertThat(Lease.NONE.lets(Groups.of(0, 0), 0)).isFalse();
    }

    @Test
    void noLeaseReachesAnotherClustersTicks() {
        var limited = new Tenure(Tenure.Role.OWNING, 0, 0, new Tenure.Limit(120, "next", List.of(), false));
        assertThat(new Lease(100, Generations.FIRST, limited).lastTick(Groups.of(0, 0)))
                .isEqualTo(119);
    }

    @Test
    void ticksAreWholeOnlyWithinOneGeneration() {
        Lease lease = lease(300, renewedFrom131(128));
        assertThat(lease.isWhole(12, 130)).isTrue();
        assertThat(lease.isWhole(13, 131)).isFalse();
        assertThat(lease.isWhole(130, 248)).isFalse();
        assertThat(lease.isWhole(131, 249)).isTrue();
    }

    /** The outcomes of its last ticks may be asked for once the outage has ended. */
    @Test
    void aGenerationThatIsSucceededLongAfterItsLastTickIsKeptFromThenOn() {
        ShardLine line = renewedFrom131(5000);
        assertThat(line.forgettingBefore(5000).at(130)).isPresent();
        assertThat(line.forgettingBefore(5001).at(130)).isEmpty();
    }

    @Test
    void generationsAreStoredAsTheyAre() {
        Generations generations =
                lease(0, renewedFrom131(128).suspending(1, 140)).generations();
        assertThat(Json.read(Json.write(generations), Generations.class)).isEqualTo(generations);
    }

    private static ShardLine renewedFrom131(long namedAt) {
        return ShardLine.FIRST.suspending(0, 100).renewing(0, FOUNDERS, namedAt);
    }

    private static Lease lease(long fixed, ShardLine line) {
        return new Lease(fixed, Generations.FIRST.changing(0, _ -> line), Tenure.FOUNDER);
    }
}
