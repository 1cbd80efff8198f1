package io.tailwatch.consensus.proof;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.LogPlace;
import io.tailwatch.consensus.placement.LeaderDirectory;
import io.tailwatch.consensus.placement.TargetPlacement;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whom a replica asks for its {@link Fence}, what the answers prove, and when the group has no more use for it. It
 * is given the time and the answers, and returns what to do. One thread drives it.
 */
public final class Proof {
    public enum State {
        /** It has nothing to find out, or has only just begun to wait. */
        CONTENT,
        /** It asks the others, since it lacks a fence or a leader. */
        SEEKING,
        /** Only restarted replicas vouch for it, so every server must show that the group has not gone on elsewhere. */
        RESUMING,
        /** The last answers gave it a fence. */
        PROVEN,
        /** The group has gone on without it, and its files are to go. */
        DROPPED,
        /** It has met another history, and its server stops. */
        UNDONE;

        Set<State> next() {
            return switch (this) {
                case CONTENT -> EnumSet.of(SEEKING);
                case SEEKING -> EnumSet.of(CONTENT, RESUMING, PROVEN, DROPPED, UNDONE);
                case RESUMING -> EnumSet.of(CONTENT, PROVEN, DROPPED, UNDONE);
                case PROVEN, DROPPED -> EnumSet.of(CONTENT, SEEKING);
                case UNDONE -> EnumSet.noneOf(State.class);
            };
        }
    }

    /** The servers whose status is wanted. {@code wide} ones include all that are up. */
    public record Survey(Set<Integer> servers, boolean wide) {}

    /** What to do about the answers, in the order given. */
    public sealed interface Step {
        record TakeFence(Fence fence) implements Step {}

        record RaiseTerm(long term) implements Step {}

        /** Apply what the disk knows to be committed, if the replica has a fence. */
        record Replay() implements Step {}

        /** The others hold all that the damaged files did. */
        record SetAside() implements Step {}

        /** For an empty replica with no leader to send it one, as when the election needs its vote. */
        record FetchSnapshot(int source, List<UnprovenRestart> restarts) implements Step {}

        record Delete() implements Step {}

        record Stop() implements Step {}
    }

    private static final Logger LOG = LoggerFactory.getLogger(Proof.class);
    private static final int LEADERLESS_MILLIS = 2_000;
    private static final int DROPPED_MILLIS = 300;
    private static final int RECHECK_MILLIS = 1_000;
    private static final int SILENT_SERVER_MILLIS = 5_000;
    private static final int STRANGER_MILLIS = 15_000;

    private final int self;
    private final int group;
    private final Liveness liveness;
    private final LeaderDirectory directory;
    private final TargetPlacement placement;
    private final Duration vouchWait;
    private final Newcomer newcomer = new Newcomer();

    private State state = State.CONTENT;
    private long contentAt;
    private long askAllAt;
    private long resumingSince;
    private boolean askedIfItVotes;
    private boolean mayBeVoter;
    private volatile @Nullable String problem;
    private List<Integer> awaited = List.of();

    /** For {@code vouchWait} it asks only its voters. */
    public Proof(
            int self,
            int group,
            Liveness liveness,
            LeaderDirectory directory,
            TargetPlacement placement,
            Duration vouchWait,
            long now) {
        this.self = self;
        this.group = group;
        this.liveness = liveness;
        this.directory = directory;
        this.placement = placement;
        this.vouchWait = vouchWait;
        restartWait(now);
    }

    public State state() {
        return state;
    }

    /** See {@link Newcomer}. Any thread may ask. */
    public boolean defers(long now) {
        return newcomer.defers(now);
    }

    /** Any thread may ask. */
    public Optional<String> problem() {
        return Optional.ofNullable(problem);
    }

    /** The wait for proof starts anew, as when the replica has just been opened. */
    public void restartWait(long now) {
        if (state != State.UNDONE) {
            moveTo(State.CONTENT);
            contentAt = now;
            askAllAt = now + vouchWait.toMillis();
            askedIfItVotes = false;
            mayBeVoter = false;
            problem = null;
        }
    }

    /** Called often. Gives no survey while the caller is {@code busy} with the last one, or with its steps. */
    public Optional<Survey> tend(OwnReplica own, boolean busy, long now) {
        boolean unfenced = own.isOpen() && !own.hasFence();
        int quietMillis = directory.involves(group, self) ? LEADERLESS_MILLIS : DROPPED_MILLIS;
        boolean content = own.isOpen()
                ? !unfenced && (own.isLeader() || own.silentMillis() < quietMillis)
                : own.isEmpty() && directory.leader(group).isPresent();
        if (content) {
            restartWait(now);
            return Optional.empty();
        }
        // A server that should hold no replica waits before it asks. At the start of a large cluster no leader is
        // known yet, and every server would otherwise ask every other about every group.
        boolean stranger = own.isEmpty()
                && !mayBeVoter
                && !placement.of(group).contains(self)
                && now - contentAt < STRANGER_MILLIS;
        // It may yet be an emptied voter that the group was about to leave, so once it asks those that should hold one.
        if (stranger && !busy && !askedIfItVotes && now - contentAt >= LEADERLESS_MILLIS) {
            askedIfItVotes = true;
            return Optional.of(new Survey(new HashSet<>(placement.of(group)), false));
        }
        boolean wide = now >= askAllAt;
        if (busy || stranger || !(unfenced || wide) || state == State.UNDONE) {
            return Optional.empty();
        }
        seek();
        Set<Integer> servers = new HashSet<>(own.isOpen() ? own.voters() : List.of());
        boolean alone = servers.equals(Set.of(self));
        if (wide) {
            // The voters may have changed.
            ids(liveness.members()).stream().filter(liveness::isUp).forEach(servers::add);
            askAllAt = now + RECHECK_MILLIS;
        }
        directory.leader(group).ifPresent(servers::add);
        if (alone || (unfenced && (state == State.RESUMING || !isMember()))) {
            servers.addAll(ids(liveness.members()));
        }
        return Optional.of(new Survey(servers, wide));
    }

    /** Takes the other servers' answers. The replica must be the one that asked, and not have been reopened since. */
    public List<Step> weigh(OwnReplica own, Survey survey, Map<Integer, ReplicaStatus> answers, long now) {
        if (state == State.UNDONE) {
            return List.of();
        }
        seek();
        List<Integer> named = answers.values().stream()
                .flatMap(other -> other.voters().stream())
                .toList();
        // Servers that have no replica cannot rule it out.
        mayBeVoter |= named.contains(self) || (named.isEmpty() && !answers.isEmpty());
        Optional<ReplicaStatus> status = own.status();
        if (answers.values().stream()
                .flatMap(other -> other.restarts().stream())
                .anyMatch(restart -> restart.undid(own.committed()))) {
            return endIn(State.UNDONE, new Step.Stop());
        }
        if (!own.isEmpty() && !own.hasFence() && worksInEarlierTerms(own.committed(), answers)) {
            return endIn(State.UNDONE, new Step.Stop());
        }
        if (!own.isEmpty() && answers.values().stream().anyMatch(other -> dropsUs(own, other, answers, now))) {
            return endIn(State.DROPPED, new Step.Delete());
        }
        if (status.isEmpty() || !isMember()) {
            return List.of();
        }
        Map<Integer, ReplicaStatus> statuses = new HashMap<>(answers);
        statuses.put(self, status.get());
        return decide(own, statuses, survey.wide(), now);
    }

    /**
     * In one history every majority has a voter that took part in the election of a committed term, or knows of later voters.
     * So a group that works only in earlier terms has another history, which this replica would overrule by its term alone.
     */
    private static boolean worksInEarlierTerms(LogPlace committed, Map<Integer, ReplicaStatus> statuses) {
        List<ReplicaStatus> working =
                statuses.values().stream().filter(ReplicaStatus::fenced).toList();
        Predicate<Integer> vouches = voter -> {
            ReplicaStatus status = statuses.getOrDefault(voter, ReplicaStatus.ABSENT);
            return status.fenced() && status.doubt() == Doubt.NONE;
        };
        return !working.isEmpty()
                && working.stream().allMatch(status -> status.term() < committed.term())
                && Fence.newest(working).voterSets().stream()
                        .allMatch(voters -> voters.stream().filter(vouches).count() > voters.size() / 2);
    }

    /**
     * An old leader's word counts for nothing if this replica has since been made a voter again. Files that are closed
     * cannot always tell, and then a majority must show that the leader is the present one.
     */
    private boolean dropsUs(OwnReplica own, ReplicaStatus other, Map<Integer, ReplicaStatus> statuses, long now) {
        long inItsTerm = other.voters().stream()
                .filter(voter ->
                        statuses.getOrDefault(voter, ReplicaStatus.ABSENT).term() == other.term())
                .count();
        return other.settledLeader()
                && !other.voters().contains(self)
                && !directory.isJoining(group, self)
                // It may be about to get its voter slot back.
                && (!placement.hasFreeVoterSlot(group, other.voters()) || hasLongBeenUseless(own, now))
                && (other.votersIndex() >= own.votersIndex()
                        || (!own.isOpen() && inItsTerm > other.voters().size() / 2));
    }

    /**
     * Only a replica that is being sent entries purges its positions. One that is closed or in doubt gets no vote before it has caught
     * up.
     */
    private boolean hasLongBeenUseless(OwnReplica own, long now) {
        return group != Groups.CONTROL
                && now - contentAt >= placement.replaceAfterMillis()
                && own.status().filter(status -> status.doubt() == Doubt.NONE).isEmpty();
    }

    private List<Step> decide(OwnReplica own, Map<Integer, ReplicaStatus> statuses, boolean askedAll, long now) {
        ReplicaStatus newest = Fence.newest(statuses.values());
        boolean leaderless = statuses.values().stream().noneMatch(ReplicaStatus::settledLeader);
        Optional<Fence> fence = Fence.from(self, ids(liveness.counted()), statuses);
        List<Step> steps = new ArrayList<>();
        if (own.isOpen()) {
            boolean follows = own.hasFence();
            if (fence.isPresent() && !own.caughtUp()) {
                if (!resumesFromDisks(fence.get(), statuses)) {
                    newcomer.arrive(statuses.getOrDefault(self, ReplicaStatus.ABSENT), statuses.values(), now);
                    steps.addAll(endIn(State.PROVEN, new Step.TakeFence(fence.get())));
                    follows = true;
                } else if (newest.voters().contains(self)) {
                    // Any other's bump could pass the voters' unseen, and its fence would then refuse their leader.
                    steps.addAll(resume(fence.get(), statuses, now));
                }
                steps.add(new Step.Replay());
            }
            if (leaderless && follows) {
                followBump(own, statuses).ifPresent(steps::add);
            }
        }
        boolean setAside = own.isDamaged() && fence.isPresent();
        if (setAside) {
            steps.add(new Step.SetAside());
        }
        if (askedAll && now - contentAt > LEADERLESS_MILLIS) {
            reviewProblem(own, statuses, fence.isPresent(), now);
            if ((own.isEmpty() || setAside) && newest.voters().contains(self) && fence.isPresent() && leaderless) {
                int source = Collections.max(
                                statuses.entrySet(),
                                Comparator.comparing(entry -> entry.getValue().last()))
                        .getKey();
                steps.add(new Step.FetchSnapshot(source, newest.restarts()));
            }
        }
        return steps;
    }

    /**
     * Volume snapshots of one moment are proof for each other, and a server that is away may hold what came after them,
     * in the very terms that would come next. A new group has no such past.
     */
    private static boolean resumesFromDisks(Fence fence, Map<Integer, ReplicaStatus> statuses) {
        return statuses.values().stream().noneMatch(ReplicaStatus::fenced)
                && fence.last().index() > 0;
    }

    private List<Step> resume(Fence fence, Map<Integer, ReplicaStatus> statuses, long now) {
        if (state != State.RESUMING) {
            moveTo(State.RESUMING);
            resumingSince = now;
        }
        if (!goesOnNowhereElse(statuses, now)) {
            return List.of();
        }
        Fence bumped = fence.bumped(directory.term(group), liveness.nowMillis());
        return endIn(State.PROVEN, new Step.RaiseTerm(bumped.term()), new Step.TakeFence(bumped));
    }

    /**
     * Former voters with old disks are proof for each other too, and their bump would beat the group on other servers. A
     * server that is up and silent is awaited for a while only, since its disk may hang.
     */
    private boolean goesOnNowhereElse(Map<Integer, ReplicaStatus> statuses, long now) {
        List<Integer> counted = ids(liveness.counted());
        boolean allAnswer = counted.stream().filter(statuses::containsKey).count() > counted.size() / 2
                && counted.stream().filter(liveness::isUp).allMatch(statuses::containsKey);
        return (allAnswer || now - resumingSince >= SILENT_SERVER_MILLIS)
                && (liveness.hasMajority() || liveness.standsAside(self))
                && directory.leader(group).isEmpty();
    }

    /** A voter whose fence has been bumped refuses every candidate of an earlier term without a word. */
    private static Optional<Step> followBump(OwnReplica own, Map<Integer, ReplicaStatus> statuses) {
        long highest =
                statuses.values().stream().mapToLong(ReplicaStatus::term).max().orElseThrow();
        return highest - own.term() >= UnprovenRestart.LEAST_BUMP
                ? Optional.of(new Step.RaiseTerm(highest))
                : Optional.empty();
    }

    private void reviewProblem(OwnReplica own, Map<Integer, ReplicaStatus> statuses, boolean proven, long now) {
        List<Integer> voters = Fence.newest(statuses.values()).voters();
        // A voter whose server is up is most likely still opening its files.
        boolean proofIsNear = now - contentAt < RECHECK_MILLIS * 5
                && voters.stream().anyMatch(voter -> !statuses.containsKey(voter) && liveness.isUp(voter));
        if (voters.isEmpty()
                && statuses.keySet().containsAll(ids(liveness.counted()))
                && placement.of(group).contains(self)) {
            complain(statuses, List.of());
        } else if (!proven && voters.contains(self) && !proofIsNear && (!own.isOpen() || !own.caughtUp())) {
            complain(statuses, unheard(voters, statuses));
        } else {
            problem = null;
        }
    }

    /** The voters whose word is missing or, where theirs is not what it lacks, the servers that do not answer. */
    private List<Integer> unheard(List<Integer> voters, Map<Integer, ReplicaStatus> statuses) {
        List<Integer> counted = ids(liveness.counted());
        Map<Integer, ReplicaStatus> ofAll = new HashMap<>(statuses);
        counted.forEach(server -> ofAll.putIfAbsent(server, ReplicaStatus.ABSENT));
        if (voters.size() <= 1
                || (statuses.keySet().containsAll(voters)
                        && Fence.from(self, counted, ofAll).isPresent())) {
            return counted.stream()
                    .filter(server -> !statuses.containsKey(server))
                    .toList();
        }
        return voters.stream()
                .filter(voter -> voter != self)
                .filter(voter ->
                        statuses.getOrDefault(voter, ReplicaStatus.ABSENT).doubt() != Doubt.NONE)
                .toList();
    }

    private void complain(Map<Integer, ReplicaStatus> statuses, List<Integer> servers) {
        Doubt doubt = statuses.getOrDefault(self, ReplicaStatus.ABSENT).doubt();
        String message = "nothing vouches for the replica of %s: %s. %s"
                .formatted(
                        Groups.name(group),
                        doubt.reason(),
                        servers.isEmpty()
                                ? "No other server has one, so it waits"
                                : "It waits for servers " + servers + " with their own disks");
        if (problem == null || !servers.equals(awaited)) {
            LOG.warn("{}", message);
        }
        awaited = servers;
        problem = message;
    }

    private boolean isMember() {
        return liveness.memberList().has(self);
    }

    private static List<Integer> ids(List<Member> members) {
        return members.stream().map(Member::id).toList();
    }

    private void seek() {
        if (state != State.RESUMING) {
            moveTo(State.SEEKING);
        }
    }

    private List<Step> endIn(State next, Step... steps) {
        moveTo(next);
        return List.of(steps);
    }

    private void moveTo(State next) {
        if (next != state && !state.next().contains(next)) {
            throw new IllegalStateException("a proof cannot go from " + state + " to " + next);
        }
        state = next;
    }
}
