package io.tailwatch.consensus;

import io.tailwatch.consensus.placement.LeaderDirectory;
import io.tailwatch.simulation.world.World;
import io.tailwatch.transport.Drain;
import io.tailwatch.transport.Liveness;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * One group's committed log, and who leads it. An entry is committed when its leader is in touch with most voters, and
 * only a voter that holds all such entries is elected.
 */
final class SimulatedGroup {
    /** How long a leader carries on without its voters, or without a majority of the cluster. */
    private static final int STEP_DOWN_MILLIS = 1200;

    /** After this silence a follower no longer names its leader, nor the leader counts it as caught up. */
    private static final int SILENCE_MILLIS = 700;

    final int number;

    /** How many faults keep all its messages from passing. */
    int silenced;

    private final SimulatedConsensus consensus;
    private final World world;

    /** Null for Raft's own entries, which no machine sees. The first has index 1. */
    private final List<byte[]> log = new ArrayList<>();

    private final Map<Long, byte[]> replies = new HashMap<>();
    private final Map<Integer, SimulatedReplica> voters = new TreeMap<>();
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
        founders.forEach(server -> voters.put(server, new SimulatedReplica(this, world, held)));
        stuckAtMillis = world.millis();
    }

    int leader() {
        return reign == null || reign.isOver() ? -1 : reign.server.id();
    }

    List<Integer> voters() {
        return List.copyOf(voters.keySet());
    }

    byte[] entry(long index) {
        return log.get((int) index - 1);
    }

    void compare(long index, byte[] reply) {
        if (!Arrays.equals(reply, replies.computeIfAbsent(index, _ -> reply))) {
            world.fail("replicas of group %d disagree about entry %d".formatted(number, index), null);
        }
    }

    Reign followedBy(int server) {
        SimulatedReplica replica = voters.get(server);
        return replica != null && world.millis() - replica.heardMillis < SILENCE_MILLIS ? replica.followed : null;
    }

    void reopen(SimulatedGroups server) {
        Optional.ofNullable(voters.get(server.id())).ifPresent(replica -> replica.reopen(server));
    }

    void checkpoint(int server) {
        Optional.ofNullable(voters.get(server)).ifPresent(SimulatedReplica::checkpoint);
    }

    void begin(SimulatedGroups founder) {
        Optional.ofNullable(voters.get(founder.id())).ifPresent(replica -> replica.begin(founder));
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
        return voters.containsKey(server) && !isEmptyAt(server);
    }

    boolean isReplayedAt(int server) {
        return voters.containsKey(server) && voters.get(server).isReplaying();
    }

    long workingMillis() {
        return world.millis() - stuckAtMillis;
    }

    boolean survivesLossOf(int server) {
        if (forgotten || !voters.containsKey(server)) {
            return true;
        }
        return voters.size() > 2
                && voters.values().stream().allMatch(replica -> replica.held != SimulatedReplica.EMPTY)
                && voters.keySet().stream().anyMatch(other -> other != server && isWhole(other));
    }

    boolean isEmptyAt(int server) {
        return voters.containsKey(server) && voters.get(server).held == SimulatedReplica.EMPTY;
    }

    void wipe(int server) {
        Optional.ofNullable(voters.get(server)).ifPresent(SimulatedReplica::wipe);
    }

    void tend() {
        long now = world.millis();
        deposed.removeIf(Reign::isOver);
        for (Reign old : deposed) {
            if (areInTouch(old.server.id(), reign.server.id())) {
                old.stepDown();
            }
            doubt(old);
        }
        if (canCommit(reign)) {
            reign.quorumMillis = now;
            electionMillis = 0;
            replicate(0, 1);
            if (!replaceDrainedLeader()) {
                move(now);
            }
            return;
        }
        stuckAtMillis = now;
        if (reign != null) {
            doubt(reign);
        }
        voters.forEach((server, replica) -> replica.proven |= hasWitnesses(server));
        if (electionMillis == 0) {
            electionMillis = now + world.spread(100, 900);
        } else if (now >= electionMillis) {
            List<Integer> candidates = voters.keySet().stream()
                    .filter(server -> isWhole(server) && voters.get(server).proven && hasQuorum(server))
                    .toList();
            if (!candidates.isEmpty()) {
                elect(world.any(candidates));
            }
        }
    }

    void replicateSoon(Reign proposer) {
        if (proposer.equals(reign) && !proposer.replicating) {
            proposer.replicating = true;
            int entries = reign.uncommitted.size();
            long since = world.millis();
            world.after(
                    world.between(0.3, 4) + 2 * consensus.wires.delayMillis(), () -> commit(proposer, entries, since));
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
        double followers = voters.keySet().stream()
                .filter(server -> server != leader && areInTouch(leader, server))
                .mapToDouble(consensus::slownessMillis)
                .sorted()
                .limit(voters.size() / 2)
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
                : Stream.concat(reign.server.wanted(number).stream(), voters.keySet().stream())
                        .filter(server -> voters.containsKey(server) && isWhole(server) && hasQuorum(server))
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
        reign.stepDown();
        elect(successor.get());
        return true;
    }

    private void doubt(Reign leader) {
        if (leader.server.jvm.isAwake() && world.millis() - leader.quorumMillis > STEP_DOWN_MILLIS) {
            leader.stepDown();
        }
    }

    private boolean canCommit(Reign leader) {
        return leader != null && !leader.isOver() && hasQuorum(leader.server.id());
    }

    private boolean areInTouch(int one, int other) {
        return silenced == 0
                && consensus.areInTouch(one, other)
                && consensus.running(one).hosts(number)
                && consensus.running(other).hosts(number);
    }

    /** Whether the others that it reaches include one more member of every majority that it was in. A founding needs none. */
    private boolean hasWitnesses(int server) {
        long reached = voters.keySet().stream()
                .filter(other -> other != server && areInTouch(server, other))
                .count();
        return log.isEmpty() || reached >= Math.min(voters.size() - 1, voters.size() - voters.size() / 2);
    }

    private boolean hasQuorum(int server) {
        int reached = 0;
        for (Map.Entry<Integer, SimulatedReplica> voter : voters.entrySet()) {
            boolean votes = voter.getValue().held != SimulatedReplica.EMPTY && voter.getValue().proven;
            reached += votes && areInTouch(server, voter.getKey()) ? 1 : 0;
        }
        return reached > voters.size() / 2;
    }

    private boolean isWhole(int server) {
        return voters.get(server).held == log.size();
    }

    /** Commits so many entries. Each follower hears at once that they are committed with the given chance. */
    private void replicate(int entries, double toldShare) {
        int leader = reign.server.id();
        long now = world.millis();
        for (int left = entries; left > 0; left--) {
            Reign.Proposal proposal = reign.uncommitted.remove();
            log.add(proposal.entry());
            reign.unapplied.put((long) log.size(), proposal.reply());
        }
        SimulatedReplica source = voters.get(leader);
        source.held = log.size();
        voters.forEach((server, replica) -> {
            if (areInTouch(leader, server)) {
                replica.copyFrom(source, consensus.running(server));
                boolean gap = now - replica.heardMillis > SILENCE_MILLIS || replica.followed == null;
                replica.steadySinceMillis = gap ? now : replica.steadySinceMillis;
                replica.heardMillis = now;
                replica.followed = reign;
                if (server == leader || world.chance(toldShare)) {
                    replica.learn(log.size());
                }
            }
        });
        if (!reign.uncommitted.isEmpty()) {
            replicateSoon(reign);
        }
    }

    /** Any first part of what the old leader had not committed may have reached the new one. The rest is lost. */
    private void elect(int server) {
        SimulatedGroups winner = consensus.running(server);
        if (reign != null) {
            reign.uncommitted.stream()
                    .limit(world.random().nextInt(reign.uncommitted.size() + 1))
                    .forEach(proposal -> log.add(proposal.entry()));
            deposed.add(reign);
        }
        Optional.ofNullable(winner.reigns.get(number)).ifPresent(Reign::stepDown);
        log.add(null);
        reign = new Reign(this, reign == null ? 1 : reign.term + 1, winner, voters.get(server), log.size());
        winner.reigns.put(number, reign);
        electionMillis = 0;
        world.trace("server " + server + " is elected in group " + number + " of " + voters.keySet());
        replicate(0, 1);
        claim(world.millis());
    }

    private List<Integer> claim(long now) {
        List<Integer> ready = new ArrayList<>();
        voters.forEach((server, replica) -> {
            if (now - replica.heardMillis < SILENCE_MILLIS && replica.held != SimulatedReplica.EMPTY) {
                ready.add(server);
            }
        });
        reign.claim = new LeaderDirectory.Claim(
                number, reign.term, reign.server.id(), List.copyOf(voters.keySet()), ready, reign.joining, false);
        return ready;
    }

    /** One of {@code ReplicaMover}'s steps, now and then: hands over the lead, or drops or adds a voter. */
    private void move(long now) {
        SimulatedGroups leader = reign.server;
        reign.majorityMillis = leader.liveness.hasMajority() ? now : reign.majorityMillis;
        if (!world.chance(0.2)) {
            return;
        }
        List<Integer> ready = claim(now);
        List<Integer> wanted = leader.wanted(number);
        List<Integer> others = Stream.concat(wanted.stream(), ready.stream())
                .filter(server -> server != leader.id() && ready.contains(server) && isWhole(server))
                .filter(this::hasQuorum)
                .toList();
        if (!leader.liveness.hasMajority()) {
            if (now - reign.majorityMillis > STEP_DOWN_MILLIS && !others.isEmpty()) {
                List<Integer> serving =
                        others.stream().filter(leader.liveness::serves).toList();
                handOver(world.any(serving.isEmpty() ? others : serving));
            }
            return;
        }
        if (changesSeat(ready)) {
            return;
        }
        Optional<Integer> successor = others.stream()
                .filter(server -> Drain.accepts(leader.liveness, server, Drain.Work.LEADS)
                        && now - voters.get(server).steadySinceMillis > consensus.steadyMillis)
                .findFirst();
        Optional<Integer> surplus = voters.keySet().stream()
                .filter(server -> voters.size() > wanted.size() && !wanted.contains(server))
                .filter(server -> voters.keySet().stream()
                                .filter(other -> !other.equals(server) && ready.contains(other) && isWhole(other))
                                .count()
                        > (voters.size() - 1) / 2)
                .findFirst();
        boolean misplaced = number != Groups.CONTROL
                && successor.equals(Optional.of(wanted.getFirst()))
                && !leader.isWarmingUp(wanted.getFirst());
        if (misplaced || surplus.equals(Optional.of(leader.id()))) {
            successor.ifPresent(this::handOver);
        } else if (surplus.isPresent()) {
            voters.remove(surplus.get()).wipe();
            changeVoters();
        } else {
            feed(
                    wanted.stream()
                            .filter(server -> !voters.containsKey(server)
                                    && leader.liveness.isUp(server)
                                    && areInTouch(leader.id(), server))
                            .limit(1)
                            .toList(),
                    now);
        }
    }

    /** Drops a dead voter without whose word none of the living could restart. It is fed like any other when it is back. */
    private boolean changesSeat(List<Integer> ready) {
        List<Integer> dead = voters.keySet().stream()
                .filter(server -> reign.server.placement().isDead(server) && !reign.server.liveness.isUp(server))
                .toList();
        boolean drops = voters.size() % 2 == 1
                && dead.size() == voters.size() / 2
                && !dead.isEmpty()
                && !dead.contains(reign.server.id())
                && voters.keySet().stream()
                        .allMatch(server -> dead.contains(server)
                                || (ready.contains(server)
                                        && isWhole(server)
                                        && areInTouch(reign.server.id(), server)));
        if (drops) {
            voters.remove(dead.getFirst()).wipe();
            changeVoters();
        }
        return drops;
    }

    /** A joiner is announced at once, and votes only when it has caught up. */
    private void feed(List<Integer> joining, long now) {
        if (!joining.equals(reign.joining)) {
            reign.joining = joining;
            reign.fedMillis = now + world.spread(300, 2000);
            claim(now);
        } else if (!joining.isEmpty() && now >= reign.fedMillis) {
            voters.put(joining.getFirst(), new SimulatedReplica(this, world, SimulatedReplica.EMPTY));
            reign.joining = List.of();
            changeVoters();
        }
    }

    private void changeVoters() {
        world.trace("group " + number + " is now on " + voters.keySet());
        log.add(null);
        replicate(0, 1);
        claim(world.millis());
    }

    private void handOver(int server) {
        if (reign.isEstablished() && world.millis() - reign.startMillis > STEP_DOWN_MILLIS) {
            replicate(reign.uncommitted.size(), 1);
            reign.stepDown();
            elect(server);
        }
    }
}
