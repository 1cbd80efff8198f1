package io.tailwatch.log.lease;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.tailwatch.consensus.Run;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A shard's generations. Immutable, and every step has no effect if it is repeated or out of date.
 *
 * @param generations oldest first; an earlier one is kept for exports and outcomes until its ticks have expired
 * @param leaseEnd the last tick that the newest may take while its lease is not being extended, else {@link #EXTENDED}
 */
public record ShardLine(List<Generation> generations, long leaseEnd) {
    public static final long EXTENDED = Long.MAX_VALUE;

    public static final ShardLine FIRST = new ShardLine(List.of(Generation.FIRST), EXTENDED);

    public Generation newest() {
        return generations.getLast();
    }

    /** Empty if that generation has been forgotten. Tick -1, which stands for none yet, counts as the first. */
    public Optional<Generation> at(long tick) {
        for (Generation generation : generations.reversed()) {
            if (generation.firstTick() <= Math.max(0, tick)) {
                return Optional.of(generation);
            }
        }
        return Optional.empty();
    }

    @JsonIgnore
    public boolean isSuspended() {
        return leaseEnd != EXTENDED;
    }

    /** The most that this line lets a generation take; -1 if it does not have that one. */
    long lastTickOf(int generation) {
        int index = generation - generations.getFirst().number();
        if (index < 0 || index >= generations.size()) {
            return -1;
        }
        return index + 1 == generations.size()
                ? leaseEnd
                : generations.get(index + 1).firstTick() - 1;
    }

    /** Stops extending the lease. No view has yet shown a later end, since the fixed tick never falls. */
    public ShardLine suspending(int generation, long fixedThrough) {
        return suspending(generation, fixedThrough, 0);
    }

    /** The same where no leader uses the last so many ticks of its lease. See {@link TickClock#leasedTicks}. */
    public ShardLine suspending(int generation, long fixedThrough, int unusedTicks) {
        return generation == newest().number() && !isSuspended()
                ? new ShardLine(generations, fixedThrough + Lease.TICKS - unusedTicks)
                : this;
    }

    public ShardLine resuming(int generation) {
        return generation == newest().number() ? new ShardLine(generations, EXTENDED) : this;
    }

    /** The successor begins where no view, however old, lets its predecessor go on. The proof needs no clock. */
    public ShardLine renewing(int generation, List<Run> founders, long fixedThrough) {
        if (generation != newest().number() || !isSuspended()) {
            return this;
        }
        // A generation that was named early may be suspended before its own first tick.
        var next = new Generation(generation + 1, Math.max(leaseEnd, newest().firstTick()) + 1, fixedThrough, founders);
        return new ShardLine(
                Stream.concat(generations.stream(), Stream.of(next)).toList(), EXTENDED);
    }

    /** Without the ticks before that one, which its first generation had copied. */
    ShardLine beginningAt(long tick) {
        return new ShardLine(
                generations.stream()
                        .map(kept -> new Generation(
                                kept.number(), Math.max(tick, kept.firstTick()), kept.namedAtTick(), kept.founders()))
                        .toList(),
                leaseEnd);
    }

    /** Without the generations whose successor was named, and began, before that tick. */
    public ShardLine forgettingBefore(long tick) {
        int first = 0;
        while (first + 1 < generations.size()
                && generations.get(first + 1).firstTick() < tick
                && generations.get(first + 1).namedAtTick() < tick) {
            first++;
        }
        return first == 0 ? this : new ShardLine(List.copyOf(generations.subList(first, generations.size())), leaseEnd);
    }
}
