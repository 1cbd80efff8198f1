package io.tailwatch.consensus;

import io.tailwatch.consensus.repair.Moves;
import io.tailwatch.simulation.world.World;
import java.util.List;
import java.util.OptionalInt;

/** Runs the real {@link Moves} for one reign, and takes their steps as Raft would. A change of voters commits in one go. */
final class SimulatedMoves implements Moves.Leader {
    /** As Ratis is set up. */
    private static final int STAGING_MILLIS = 5_000;

    private static final int TRANSFER_MILLIS = 300;

    private final SimulatedGroup group;
    private final Reign reign;
    private final World world;
    private final Moves moves;

    /** The voters once the joiners have caught up, which takes at least until {@link #caughtUpMillis}. Null if none is catching up. */
    private List<Integer> staged;

    private double caughtUpMillis;

    SimulatedMoves(SimulatedGroup group, Reign reign) {
        this.group = group;
        this.reign = reign;
        world = reign.server.jvm.world;
        moves = reign.server.newMoves(group.number);
    }

    List<Integer> joining() {
        return moves.joining();
    }

    List<Integer> copyingTo() {
        return moves.copyingTo();
    }

    List<Integer> ready() {
        return moves.ready(this, voters());
    }

    /** Only while the reign can commit. */
    void tend() {
        long now = world.millis();
        if (staged != null
                && now >= caughtUpMillis
                && joining().stream().allMatch(joiner -> keptUpMillis(joiner) >= 0)) {
            List<Integer> voters = staged;
            staged = null;
            end(group.changeVoters(voters));
        } else if (now >= caughtUpMillis + STAGING_MILLIS) {
            giveUpCatchUp();
        }
        moves.toCall(this, now).stream()
                .filter(group::answersRollCall)
                .forEach(server -> moves.rollCall().noteAnswer(server, group.rollCallAnswer(server), now));
        moves.tend(this, now).ifPresent(this::take);
    }

    void giveUpCatchUp() {
        if (staged != null) {
            staged = null;
            end(false);
        }
    }

    private void take(Moves.Step step) {
        world.trace("group " + group.number + ": " + step);
        switch (step) {
            case Moves.Step.CatchUp(List<Integer> voters) -> {
                staged = voters;
                caughtUpMillis = world.millis() + world.spread(300, 2000);
            }
            case Moves.Step.Readmit(List<Integer> voters) -> end(group.changeVoters(voters));
            case Moves.Step.Drop(List<Integer> voters) -> end(group.changeVoters(voters));
            case Moves.Step.HandOver(OptionalInt successor) -> end(group.handOver(successor, TRANSFER_MILLIS));
            case Moves.Step.GiveUpCatchUp _ -> giveUpCatchUp();
        }
    }

    private void end(boolean succeeded) {
        moves.ended(succeeded, world.millis());
    }

    @Override
    public boolean leads() {
        return reign.isEstablished();
    }

    @Override
    public List<Integer> voters() {
        return group.voters();
    }

    @Override
    public boolean votersSettled() {
        return true;
    }

    @Override
    public long keptUpMillis(int follower) {
        return follower == reign.server.id() ? -1 : group.keptUpMillis(follower);
    }
}
