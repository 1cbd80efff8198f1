package io.tailwatch.consensus;

import io.tailwatch.consensus.placement.LeaderDirectory;
import io.tailwatch.consensus.proof.Doubt;
import io.tailwatch.consensus.proof.ReplicaStatus;
import io.tailwatch.consensus.repair.ReopenPolicy;
import io.tailwatch.consensus.repair.RollCall;
import io.tailwatch.simulation.world.World;
import io.tailwatch.transport.Drain;
import io.tailwatch.transport.Liveness;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * One group's committed log, and who leads it. An entry is committed when its leader is in touch with most voters, and
 * votes go by the logs and the fences. The run fails if that elects a voter which lacks a committed entry.
 */
final class SimulatedGroup {
    /** How long a leader carries on without its voters. */
    private static final int STEP_DOWN_MILLIS = 1200;

    /** After this silence a follower no longer names its leader, nor the leader counts it as caught up. */
    private static final int SILENCE_MILLIS = 700;

    final int number;
    final CommittedLog log;

    /** How many faults keep all its messages from passing. */
    int silenced;

    private final SimulatedConsensus consensus;
    private final World world;

    private final Map<Long, byte[]> replies = new HashMap<>();

    /** Of all that vote, have voted or have been fed. */
    private final Map<Integer, SimulatedReplica> replicas = new TreeMap<>();

    private final List<Reign> deposed = new ArrayList<>();
    private Reign reign;
    private double electionMillis;
    private long stuckAtMillis;
    private boolean forgotten;

    /** @param held by each founder at first */
    SimulatedGroup(SimulatedConsensus consensus, int number, List<Integer> founders, long held) {
        this.consensus = consensus;
        this.number = number;
        world = consensus.world;
        log = new CommittedLog(founders);
        founders.forEach(server -> replicas.put(server, new SimulatedReplica(this, world, held)));
        stuckAtMillis = world.millis();
    }

    int leader() {
        return reign == null || reign.isOver() ? -1 : reign.server.id();
    }

    List<Integer> voters() {
        return log.votersAt(log.end());
    }

    void compare(long index, byte[] reply) {
        if (!Arrays.equals(reply, replies.computeIfAbsent(index, _ -> reply))) {
            world.fail("replicas of group %d disagree about entry %d".formatted(number, index), null);
        }
    }

    Reign followedBy(int server) {
        SimulatedReplica replica = replicas.get(server);
        return replica != null && world.millis() - replica.heardMillis < SILENCE_MILLIS ? replica.followed : null;
    }

    void reopen(SimulatedGroups server) {
        Optional.ofNullable(replicas.get(server.id())).ifPresent(replica -> replica.reopen(server));
    }

    void checkpoint(int server) {
        Optional.ofNullable(replicas.get(server)).ifPresent(SimulatedReplica::checkpoint);
    }

    void begin(SimulatedGroups founder) {
        Optional.ofNullable(replicas.get(founder.id())).ifPresent(replica -> replica.begin(founder));
    }

    void forgetAt(SimulatedGroups server) {
        forgotten = true;
        Optional.ofNullable(server.reigns.get(number)).ifPresent(Reign::stepDown);
        wipe(server.id());
    }

    boolean hasElected() {
        return reign != null;
    }

    boolean hasFilesAt(int server) {
        return replicas.containsKey(server) && !replicas.get(server).isEmpty();
    }

    boolean isReplayedAt(int server) {
        return replicas.containsKey(server) && replicas.get(server).isReplaying();
    }

    long workingMillis() {
        return world.millis() - stuckAtMillis;
    }

    boolean survivesLossOf(int server) {
        if (forgotten || !hasFilesAt(server)) {
            return true;
        }
        List<Integer> voters = voters();
        return replicas.values().stream().noneMatch(replica -> replica.rolledBack)
                && voters.stream().allMatch(voter -> replicas.get(voter).isSound())
                && (!voters.contains(server) || voters.stream().anyMatch(other -> other != server && isWhole(other)));
    }

    boolean mayBeStalledBy(int server) {
        if (forgotten || !voters().contains(server)) {
            return false;
        }
        SimulatedReplica replica = replicas.get(server);
        return voters().size() == 2
                ? replica.isEmpty() || replica.damaged
                : replica.damaged && replica.reopenPolicy.state() != ReopenPolicy.State.DAMAGED;
    }

    boolean isCatchingUpAt(int server) {
        return replicas.get(server).takesPart() && !replicas.get(server).caughtUp();
    }

    boolean isDamagedAt(int server) {
        return hasFilesAt(server) && replicas.get(server).damaged;
    }

    boolean awaitsDiskAt(int server) {
        return hasFilesAt(server) && replicas.get(server).reopenPolicy.state() == ReopenPolicy.State.AWAITING_DISK;
    }

    void damage(int server) {
        if (!forgotten && hasFilesAt(server)) {
            replicas.get(server).damaged = true;
        }
    }

    Runnable snapshot(int server) {
        return replicas.get(server).snapshot();
    }

    /** Whether files that work have the log so far. */
    boolean keeps(long index) {
        return forgotten || replicas.values().stream().anyMatch(replica -> !replica.damaged && replica.held >= index);
    }

    boolean awaitsRefillAt(int server) {
        return voters().contains(server) && !replicas.get(server).isSound();
    }

    void wipe(int server) {
        Optional.ofNullable(replicas.get(server)).ifPresent(SimulatedReplica::wipe);
    }

    void rollBack(int server) {
        if (!forgotten && hasFilesAt(server)) {
            replicas.get(server).rollBack();
        }
    }

    /** At its proof's word. */
    void delete(int server) {
        Optional.ofNullable(consensus.running(server).reigns.get(number)).ifPresent(Reign::stepDown);
        wipe(server);
    }

    void fetchSnapshot(SimulatedGroups server, int source) {
        if (areInTouch(server.id(), source)
                && hasFilesAt(source)
                && replicas.get(source).isOpen()) {
            replicas.get(server.id()).installIfBehind(replicas.get(source), server);
        }
    }

    /** Empty while its files are closed, and may yet open. */
    Optional<ReplicaStatus> statusAt(int server) {
        SimulatedReplica replica = replicas.get(server);
        if (!hasFilesAt(server) || replica.reopenPolicy.state() == ReopenPolicy.State.DAMAGED) {
            return Optional.of(ReplicaStatus.ABSENT);
        }
        if (!replica.isOpen()) {
            return Optional.empty();
        }
        return Optional.of(new ReplicaStatus(
                replica.doubt,
                replica.highestTerm(),
                log.place(replica.held).term(),
                replica.held,
                List.of(log.votersAt(replica.held)),
                log.votersIndex(replica.held),
                replica.fence != null,
                replica.caughtUp(),
                consensus.running(server).leads(number),
                false,
                ReplicaStatus.Delay.of(replica.defers(), replica.isReplaying()),
                log.restartsThrough(replica.held)));
    }

    RollCall.Answer rollCallAnswer(int server) {
        return RollCall.Answer.of(statusAt(server).orElseThrow(), true);
    }

    boolean isVouchedForAt(int server) {
        return statusAt(server)
                .filter(status -> status.fenced() && status.doubt() == Doubt.NONE)
                .isPresent();
    }

    boolean answersRollCall(int server) {
        return areInTouch(leader(), server)
                && statusAt(server).isPresent()
                && consensus.running(server).hasWorkingDisk();
    }

    long keptUpMillis(int follower) {
        return reign.equals(followedBy(follower)) ? world.millis() - replicas.get(follower).steadySinceMillis : -1;
    }

    /** Stands in for a {@code LeaderProbe}. */
    void hurry() {
        if (electionMillis > 0 && leader() >= 0 && !reign.server.jvm.isAwake()) {
            electionMillis = Math.min(electionMillis, world.millis() + 100.0);
        }
    }

    void tend() {
        long now = world.millis();
        replicas.forEach((server, replica) -> {
            if (consensus.isAwake(server) && consensus.running(server).hosts(number)) {
                replica.tend(consensus.running(server));
            }
        });
        deposed.removeIf(Reign::isOver);
        for (Reign old : deposed) {
            if (areInTouch(old.server.id(), reign.server.id())) {
                old.stepDown();
            }
            doubt(old);
        }
        if (leader() >= 0 && meetsLaterTerm()) {
            reign.stepDown();
        }
        if (canCommit(reign)) {
            reign.quorumMillis = now;
            electionMillis = 0;
            replicate(0, 1);
            if (!replaceDrainedLeader()) {
                reign.moves.tend();
                claim();
            }
            return;
        }
        stuckAtMillis = now;
        if (leader() >= 0) {
            sendSnapshots();
            // A leader that cannot commit still notices which followers have fallen silent.
            if (reign.server.jvm.isAwake()) {
                claim();
            }
        }
        if (reign != null) {
            doubt(reign);
        }
        if (electionMillis == 0) {
            electionMillis = now + world.spread(100, 900);
        } else if (now >= electionMillis) {
            List<Integer> candidates = voters().stream().filter(this::canWin).toList();
            // One that defers stands only if a Succession has no other to choose.
            List<Integer> eager = candidates.stream()
                    .filter(server -> !replicas.get(server).defers())
                    .toList();
            if (!candidates.isEmpty()) {
                elect(world.any(eager.isEmpty() ? candidates : eager));
            }
        }
    }

    /** False, with nothing done, unless most of the new voters can take the entry. */
    boolean changeVoters(List<Integer> voters) {
        voters.forEach(this::replicaAt);
        if (!hasQuorum(reign, voters)) {
            return false;
        }
        world.trace("group " + number + " is now on " + voters);
        // Ratis changes voters by joint consensus, so most of the old ones hold the entry too.
        List<Integer> oldMajority = voters().stream()
                .filter(voter -> follows(reign, voter))
                .sorted(Comparator.comparing(voter -> !voters.contains(voter)))
                .limit(voters().size() / 2 + 1)
                .toList();
        log.setVoters(voters);
        replicate(0, 1);
        oldMajority.stream()
                .filter(voter -> !voters.contains(voter))
                .forEach(leaver -> replicas.get(leaver).copyFrom(replicas.get(reign.server.id())));
        return true;
    }

    /** Without a successor the lead is just given up. */
    boolean handOver(OptionalInt successor, int timeoutMillis) {
        if (successor.isEmpty()) {
            reign.stepDown();
            return true;
        }
        int server = successor.getAsInt();
        if (!areInTouch(leader(), server) || !canWin(server) || slownessMillis(leader()) > timeoutMillis) {
            return false;
        }
        replicate(reign.uncommitted.size(), 1);
        return stepDownFor(server);
    }

    /** The votes are cast after the leader's last commits, which may not have reached the successor. */
    private boolean stepDownFor(int successor) {
        reign.stepDown();
        boolean wins = canWin(successor);
        if (wins) {
            elect(successor);
        }
        return wins;
    }

    void replicateSoon(Reign proposer) {
        if (proposer.equals(reign) && !proposer.replicating) {
            proposer.replicating = true;
            int entries = reign.uncommitted.size();
            long since = world.millis();
            world.after(
                    world.between(0.3, 4) + 2 * consensus.wires.delayMillis() + consensus.wires.siteRoundTripMillis,
                    () -> commit(proposer, entries, since));
        }
    }

    private void commit(Reign proposer, int entries, long sinceMillis) {
        if (proposer.equals(reign)
                && !reign.isOver()
                && world.millis() - sinceMillis < slownessMillis(reign.server.id())) {
            world.after(10, () -> commit(proposer, entries, sinceMillis));
            return;
        }
        proposer.replicating = false;
        if (canCommit(reign)) {
            replicate(proposer.equals(reign) ? entries : 0, 0.5);
        }
    }

    /** A commit waits for the leader's own disk and link, and for the quickest followers that make a majority with it. */
    private double slownessMillis(int leader) {
        double followers = voters().stream()
                .filter(server -> server != leader && areInTouch(leader, server))
                .mapToDouble(consensus::slownessMillis)
                .sorted()
                .limit(voters().size() / 2)
                .max()
                .orElse(0);
        return Math.max(consensus.slownessMillis(leader), followers);
    }

    /** Stands in for a handover or a {@code Takeover}. Neither needs the old leader's disk. */
    private boolean replaceDrainedLeader() {
        Liveness liveness = reign.server.liveness;
        Drain drain = Drain.of(liveness, reign.server.id());
        Optional<Integer> successor = !drain.givesUp(Drain.Work.LEADS)
                ? Optional.empty()
                : Stream.concat(reign.server.wanted(number).stream(), voters().stream())
                        .filter(server -> voters().contains(server) && canWin(server))
                        .filter(server -> Drain.accepts(liveness, server, Drain.Work.LEADS))
                        .findFirst();
        if (successor.isEmpty()
                || !reign.server.jvm.isAwake()
                || !world.chance(drain.cause().isUrgent() ? 0.3 : 0.9)) {
            return false;
        }
        if (!drain.cause().isSickness() && slownessMillis(reign.server.id()) == 0) {
            replicate(reign.uncommitted.size(), 1);
        }
        stepDownFor(successor.get());
        return true;
    }

    private void doubt(Reign leader) {
        if (leader.server.jvm.isAwake() && world.millis() - leader.quorumMillis > STEP_DOWN_MILLIS) {
            leader.stepDown();
        }
    }

    private boolean canCommit(Reign leader) {
        return leader != null && !leader.isOver() && hasQuorum(leader, voters());
    }

    boolean areInTouch(int one, int other) {
        return silenced == 0
                && consensus.areInTouch(one, other)
                && consensus.running(one).hosts(number)
                && consensus.running(other).hosts(number);
    }

    private boolean hasQuorum(Reign leader, List<Integer> voters) {
        int reached = 0;
        for (int voter : voters) {
            reached += follows(leader, voter) ? 1 : 0;
        }
        return reached > voters.size() / 2;
    }

    private boolean follows(Reign leader, int server) {
        SimulatedReplica replica = replicaAt(server);
        return replica.takesPart()
                && replica.fence.admitsLeader(leader.term)
                && replica.term <= leader.term
                && areInTouch(leader.server.id(), server);
    }

    private boolean canWin(int candidate) {
        SimulatedReplica own = replicas.get(candidate);
        if (!own.caughtUp() || !log.votersAt(own.held).contains(candidate)) {
            return false;
        }
        long term = highestTermAround(candidate) + 1;
        long votes = voters().stream()
                .filter(voter -> areInTouch(candidate, voter))
                .map(replicas::get)
                .filter(voter -> voter.takesPart()
                        && voter.fence.admitsCandidate(term, log.place(own.held), false)
                        && own.held >= voter.held)
                .count();
        return votes > voters().size() / 2;
    }

    private boolean meetsLaterTerm() {
        for (int joiner : reign.moves.joining()) {
            SimulatedReplica replica = replicaAt(joiner);
            if (replica.takesPart() && replica.highestTerm() > reign.term && areInTouch(leader(), joiner)) {
                replicas.get(leader()).term = replica.highestTerm();
            }
        }
        return highestTermAround(leader()) > reign.term;
    }

    private long highestTermAround(int server) {
        long highest = 0;
        for (int voter : voters()) {
            SimulatedReplica replica = replicas.get(voter);
            if (replica.takesPart() && replica.highestTerm() > highest && areInTouch(server, voter)) {
                highest = replica.highestTerm();
            }
        }
        return highest;
    }

    private boolean isWhole(int server) {
        return replicas.get(server).held == log.end();
    }

    private SimulatedReplica replicaAt(int server) {
        return replicas.computeIfAbsent(server, _ -> new SimulatedReplica(this, world, SimulatedReplica.EMPTY));
    }

    private List<Integer> votersAndJoiner() {
        return Stream.concat(voters().stream(), reign.moves.joining().stream())
                .distinct()
                .toList();
    }

    /** An empty replica takes one before it has a fence. */
    private void sendSnapshots() {
        for (int server : votersAndJoiner()) {
            SimulatedReplica replica = replicaAt(server);
            if (replica.isEmpty() ? areInTouch(reign.server.id(), server) : follows(reign, server)) {
                replica.installIfBehind(replicas.get(reign.server.id()), consensus.running(server));
            }
        }
    }

    /** Commits so many entries. Each follower hears at once that they are committed with the given chance. */
    private void replicate(int entries, double toldShare) {
        int leader = reign.server.id();
        long now = world.millis();
        for (int left = entries; left > 0; left--) {
            Reign.Proposal proposal = reign.uncommitted.remove();
            log.add(proposal.entry());
            reign.unapplied.put(log.end(), proposal.reply());
        }
        SimulatedReplica source = replicas.get(leader);
        source.held = log.end();
        sendSnapshots();
        for (int server : votersAndJoiner()) {
            if (follows(reign, server)) {
                SimulatedReplica replica = replicas.get(server);
                replica.copyFrom(source);
                replica.acknowledged = voters().contains(server) ? log.end() : replica.acknowledged;
                boolean gap = now - replica.heardMillis > SILENCE_MILLIS || !reign.equals(replica.followed);
                replica.steadySinceMillis = gap ? now : replica.steadySinceMillis;
                replica.heardMillis = now;
                replica.followed = reign;
                if (server == leader || world.chance(toldShare)) {
                    replica.learn(log.end());
                }
            }
        }
        if (!reign.uncommitted.isEmpty()) {
            replicateSoon(reign);
        }
    }

    /** Any first part of what the old leader had not committed may have reached the new one. The rest is lost. */
    private void elect(int server) {
        if (!isWhole(server)) {
            world.fail("server %d is elected in group %d without committed entries".formatted(server, number), null);
        }
        SimulatedGroups winner = consensus.running(server);
        if (reign != null) {
            reign.uncommitted.stream()
                    .limit(world.random().nextInt(reign.uncommitted.size() + 1))
                    .forEach(proposal -> log.add(proposal.entry()));
            deposed.add(reign);
        }
        Optional.ofNullable(winner.reigns.get(number)).ifPresent(Reign::stepDown);
        long term = highestTermAround(server) + 1;
        replicas.get(server).term = term;
        log.beginTerm(term);
        reign = new Reign(this, term, winner, replicas.get(server), log.end());
        winner.reigns.put(number, reign);
        electionMillis = 0;
        world.trace("server " + server + " is elected in group " + number + " of " + voters());
        replicate(0, 1);
        claim();
    }

    private void claim() {
        reign.claim = new LeaderDirectory.Claim(
                number,
                reign.term,
                reign.server.id(),
                voters(),
                reign.moves.ready(),
                reign.moves.joining(),
                reign.moves.copyingTo(),
                false);
    }
}
