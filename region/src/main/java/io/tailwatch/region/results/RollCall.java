package io.tailwatch.region.results;

import io.tailwatch.model.Schedule;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Decides when the results that a fetch still lacks are not to be had. Nothing is called incomplete until most servers have said that they have no more.
 * A server that has just been cut off still holds its lease, and must not say that of a result which the others have delivered.
 * Busy servers say so too late, so at a tick's last moment it is enough to be in touch with them.
 */
final class RollCall {
    enum Verdict {
        /** Most servers have not answered. */
        UNANSWERED,
        WAIT,
        /** The results are on servers that have stalled, so the subscriber had better ask again. */
        PUT_OFF,
        /** What is missing may yet come, but would make the rest late. */
        OUT_OF_TIME,
        GIVE_UP
    }

    /** For several servers that answer heartbeats and no requests. The failure detector finds any others sooner. */
    static final long PATIENCE_MILLIS = 2000;

    /** For the last servers to answer, whose results are on another too, or for more that all the others miss. */
    private static final long GRACE_MILLIS = 250;

    /** No stream is held for longer by servers that have stalled. */
    private static final long HOLD_MILLIS = 700;

    /** Results that are known to be on such servers are not given up for so long. The subscriber's later ticks wait too. */
    private static final long LONGEST_STALL_MILLIS = 3000;

    private static final long NEVER = Long.MAX_VALUE;

    private final Schedule schedule;
    private final Liveness liveness;
    private final List<TickResults> ticks;
    private final TickResults first;
    private final long startMillis;
    private final int backupHolders;

    /** By server, its reply at a time when nothing more was to come. */
    private final Map<Integer, ResultReply.Summary> answers = new TreeMap<>();

    private long heardMostMillis = NEVER;
    private long inTouchUntilMillis = Long.MIN_VALUE;

    RollCall(Schedule schedule, Liveness liveness, List<TickResults> ticks, long startMillis, int backupHolders) {
        this.backupHolders = backupHolders;
        this.schedule = schedule;
        this.liveness = liveness;
        this.ticks = ticks;
        this.startMillis = startMillis;
        first = ticks.getFirst();
    }

    /** A fetch that began well after its tick's close, and the deadline before, may be for a subscriber's return, which is owed all that others have had. */
    boolean isPunctual() {
        return first.isFollowed()
                || (!schedule.manual()
                        && startMillis <= schedule.deadlineMillis(first.tick() - 1) + schedule.tickMillis() / 10);
    }

    /** Another server has answered any request. */
    void noteReply(long now) {
        inTouchUntilMillis = now + schedule.tickMillis() / 3;
    }

    /** The server has said all that it has. */
    void heard(int server, ResultReply.Summary reply) {
        answers.put(server, reply);
    }

    void forget(int server) {
        answers.remove(server);
    }

    void forgetAll() {
        answers.clear();
    }

    boolean hasHeard(int server) {
        return answers.containsKey(server);
    }

    /** Those that have answered, and did not then miss all the servers that this one misses now. They are asked whether they do too. */
    List<Integer> outdated() {
        Set<Integer> missed = heardMostMillis == NEVER ? Set.of() : ResultStore.missedServers(liveness);
        return missed.size() > backupHolders ? whoDidNotMiss(List.copyOf(missed)) : List.of();
    }

    /** The first tick after the wanted ones for which any that has answered has results. */
    long nextHeldTick() {
        return answers.values().stream()
                .mapToLong(ResultReply.Summary::nextHeldTick)
                .min()
                .orElseThrow();
    }

    Verdict verdict(long now) {
        List<Member> unheard = liveness.members().stream()
                .filter(member -> !hasHeard(member.id()))
                .toList();
        List<Integer> silent = unheard.stream().map(Member::id).toList();
        if (now >= first.lastMomentMillis() && isInTouch(now) && (isPunctual() || !awaitsStalled(silent, now))) {
            return Verdict.OUT_OF_TIME;
        }
        if (!leaveAMajority(unheard.stream())) {
            heardMostMillis = NEVER;
            return Verdict.UNANSWERED;
        }
        heardMostMillis = Math.min(heardMostMillis, now);
        if (!areLost(silent, now) && (schedule.manual() || !hasWaitedFor(silent, now))) {
            return Verdict.WAIT;
        }
        if (schedule.manual() || isPunctual() || !awaitsStalled(silent, now)) {
            return Verdict.GIVE_UP;
        }
        // To a subscriber "incomplete" is final, so it must not get that for a result which exists.
        return now - startMillis >= HOLD_MILLIS && ticks.stream().anyMatch(TickResults::lacksParts)
                ? Verdict.PUT_OFF
                : Verdict.WAIT;
    }

    /** Heartbeats have a connection of their own, so they do not show that results can come. */
    private boolean isInTouch(long now) {
        return (now <= inTouchUntilMillis || first.answeredCount() > first.openCount())
                && leaveAMajority(liveness.members().stream().filter(member -> !liveness.isUp(member.id())));
    }

    private boolean leaveAMajority(Stream<Member> absent) {
        return 2 * absent.filter(member -> !member.joining()).count()
                        < liveness.counted().size()
                && liveness.hasMajority();
    }

    private boolean awaitsStalled(List<Integer> unheard, long now) {
        var stalled = new StalledHolders(liveness, unheard, backupHolders);
        return ticks.stream()
                .anyMatch(tick -> !tick.isFull()
                        && stalled.mayHave(
                                now - schedule.closeMillis(tick.tick()),
                                tick.lacksParts() ? LONGEST_STALL_MILLIS : HOLD_MILLIS));
    }

    /** A server that has just started only suspects those that it has not met. */
    private boolean areLost(List<Integer> unheard, long now) {
        return unheard.stream().allMatch(server -> liveness.verdict(server) == Liveness.Verdict.LOST)
                && (holdNothingAlone(unheard) || now - heardMostMillis >= PATIENCE_MILLIS || allMiss(unheard));
    }

    /** Whatever a subscriber has had of so few servers is on another too. */
    private boolean holdNothingAlone(List<Integer> servers) {
        return servers.size() <= backupHolders;
    }

    /**
     * More may hold all copies of a result, so this server's own word is not enough. Its links come back one by one after a
     * cut, and those that are last look lost from here. A server that has gone down since it answered cannot bring its word up to date.
     */
    private boolean allMiss(List<Integer> unheard) {
        List<Integer> against = whoDidNotMiss(unheard);
        return (against.isEmpty()
                        || 2 * (against.size() + unheard.size())
                                < liveness.counted().size())
                && against.stream().noneMatch(liveness::isUp)
                && ResultStore.missedServers(liveness).containsAll(unheard);
    }

    private List<Integer> whoDidNotMiss(List<Integer> servers) {
        return answers.entrySet().stream()
                .filter(answer -> !answer.getValue().missed().containsAll(servers))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Time that passed before most servers were heard says nothing of the rest, since this one may have been cut off. */
    private boolean hasWaitedFor(List<Integer> unheard, long now) {
        boolean pastCutoff = now >= schedule.cutoffMillis(first.tick());
        boolean inTime = heardMostMillis <= schedule.deadlineMillis(first.tick());
        if (inTime && (isPunctual() || holdNothingAlone(unheard))) {
            // A result that one search gave up may be in another, but a live event has no time to look further.
            return first.isFull() || (pastCutoff && now - startMillis >= schedule.tickMillis() / 4);
        }
        return pastCutoff
                && now - heardMostMillis
                        >= (holdNothingAlone(unheard) || allMiss(unheard) ? GRACE_MILLIS : PATIENCE_MILLIS);
    }
}
