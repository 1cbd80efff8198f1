package io.tailwatch.faults.inject;

import io.tailwatch.faults.history.Event.Goal;
import io.tailwatch.faults.load.Load;
import io.tailwatch.faults.load.Wire;
import io.tailwatch.transport.ClusterConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * Faults whose servers stay away until the others are exact again without them. They then return with their disks, so every
 * outcome that a lost generation hid must still be told.
 */
record Losses(Testbed bed, Wire wire, Load load, Operator operator) {
    private static final Goal.Limits WITH_RENEWAL = new Goal.Limits(45, 45, 170);
    private static final Goal.Limits WITH_BEST_EFFORT = new Goal.Limits(3, 45, 170);
    private static final Goal.Limits WITHOUT_RENEWAL = new Goal.Limits(30, 30, 30);
    private static final Goal.Limits AFTER_POWER_CUT = new Goal.Limits(60, 60, 180);
    private static final Goal.Limits WITH_FIVE_REPLICAS = new Goal.Limits(5, 5, 5);
    private static final Goal.Limits AFTER_POWER_CUT_OF_FIVE = new Goal.Limits(20, 20, 20);

    private static final Duration PAST_A_RENEWAL = Duration.ofSeconds(35);
    private static final Duration MOMENT = Duration.ofSeconds(3);
    private static final Duration LONG_PAUSE = Duration.ofSeconds(10);
    private static final Duration PAUSE = Duration.ofSeconds(5);
    private static final Duration MINUTE = Duration.ofMinutes(1);

    void loseTwo(List<Integer> lost, Roles roles) throws IOException, InterruptedException {
        if (hasFive(roles)) {
            loseTwo(lost, Duration.ZERO, roles);
            return;
        }
        long fromMs = System.currentTimeMillis();
        bed.kill(lost);
        load.awaitGoal(fromMs, roles.allBut(lost), WITH_BEST_EFFORT);
        for (int server : lost) {
            bed.start(server);
        }
    }

    private static boolean hasFive(Roles roles) {
        return Roles.replicas(roles.status()) == ClusterConfig.MOST_REPLICAS;
    }

    void loseTwoApart(List<Integer> lost, Roles roles) throws IOException, InterruptedException {
        loseTwo(lost, MOMENT, roles);
    }

    private void loseTwo(List<Integer> lost, Duration apart, Roles roles) throws IOException, InterruptedException {
        bed.silence(lost.getFirst());
        Thread.sleep(apart);
        goOnWithout(lost, roles);
    }

    /** The one that wakes has missed too much to be of help at once. */
    void pauseAndLoseAnother(List<Integer> replicas, Roles roles) throws IOException, InterruptedException {
        bed.pause(replicas.getFirst());
        Thread.sleep(LONG_PAUSE);
        bed.resume(replicas.getFirst());
        goOnWithout(replicas.subList(1, 2), roles);
    }

    /** The last of them falls silent now. */
    private void goOnWithout(List<Integer> lost, Roles roles) throws IOException, InterruptedException {
        long fromMs = System.currentTimeMillis();
        bed.silence(lost.getLast());
        load.awaitGoal(fromMs, roles.allBut(lost), WITH_FIVE_REPLICAS);
        Thread.sleep(PAST_A_RENEWAL);
        bed.kill(lost);
        for (int server : lost) {
            bed.start(server);
        }
    }

    /** Its machine is replaced once the others have gone on, so it comes back with an empty disk. */
    void cutPowerAndLose(int lost, Roles roles) throws IOException, InterruptedException {
        List<Integer> others = roles.allBut(List.of(lost));
        bed.kill(roles.servers());
        Disks.empty(bed.server(lost).data());
        long startMs = System.currentTimeMillis();
        for (int server : others) {
            bed.start(server);
        }
        load.awaitGoal(startMs, others, AFTER_POWER_CUT_OF_FIVE);
        Thread.sleep(PAST_A_RENEWAL);
        bed.start(lost);
    }

    /** The second comes before the first has lost its seat. */
    void loseOneAndRestartSoon(List<Integer> replicas, Roles roles) throws IOException, InterruptedException {
        loseOneAndRestart(replicas, roles, PAUSE, hasFive(roles) ? WITHOUT_RENEWAL : WITH_RENEWAL);
    }

    void loseOneAndRestartLater(List<Integer> replicas, Roles roles) throws IOException, InterruptedException {
        loseOneAndRestart(replicas, roles, MINUTE, WITHOUT_RENEWAL);
    }

    private void loseOneAndRestart(List<Integer> replicas, Roles roles, Duration gap, Goal.Limits limits)
            throws IOException, InterruptedException {
        List<Integer> lost = replicas.subList(0, 1);
        bed.silence(lost.getFirst());
        Thread.sleep(gap);
        long fromMs = System.currentTimeMillis();
        bed.kill(replicas.subList(1, 2));
        bed.start(replicas.get(1));
        load.awaitGoal(fromMs, roles.allBut(lost), limits);
        bed.kill(lost);
        bed.start(lost.getFirst());
    }

    /** A shard's leader and a follower sleep until it has a successor, and wake as a majority that has heard nothing of that. */
    void wakeOldGeneration(List<Integer> sleepers, Roles roles) throws IOException, InterruptedException {
        long fromMs = System.currentTimeMillis();
        for (int server : sleepers) {
            bed.pause(server);
        }
        try {
            operator.awaitStatus(
                    roles.allBut(sleepers).getFirst(),
                    "for a new generation",
                    now -> !Roles.generations(now).equals(Roles.generations(roles.status())));
            // Its first tick is still to come.
            Thread.sleep(PAUSE);
        } finally {
            for (int server : sleepers) {
                bed.resume(server);
            }
        }
        load.awaitGoal(fromMs, roles.servers(), WITH_RENEWAL);
    }

    /** Two power cuts. The late server misses the start of the first recovery, and the whole of the second. */
    void restartWithout(int late, Roles roles) throws IOException, InterruptedException {
        for (boolean outlastsTheLease : new boolean[] {false, true}) {
            // Where servers start slowly, the first outlasts the lease too.
            operator.awaitWhole(Duration.ofSeconds(AFTER_POWER_CUT.exactSeconds()));
            List<Integer> others = roles.allBut(List.of(late));
            var recovery = new RecoveryWithout(late, others, Load.status(wire), operator);
            bed.kill(roles.servers());
            Thread.sleep(PAUSE);
            long startMs = System.currentTimeMillis();
            for (int server : others) {
                bed.start(server);
            }
            recovery.awaitAllThatNeedNotWait();
            Thread.sleep(PAUSE);
            recovery.awaitAllThatNeedNotWait();
            if (outlastsTheLease && recovery.controlWaits()) {
                recovery.watchNothingGoOn(MINUTE);
            } else if (outlastsTheLease) {
                recovery.awaitRenewals();
                load.awaitGoal(startMs, others, AFTER_POWER_CUT);
            }
            bed.start(late);
        }
    }
}
