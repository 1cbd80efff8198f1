package io.tailwatch.log;

import io.tailwatch.model.Outcome;
import io.tailwatch.paths.store.PositionTable;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;

/**
 * Whether an offered position equals the saved one tells where the vehicle is. So a shard's leader, whom every guess must
 * ask, answers only so many conflicts for each sender and vehicle, and then withholds that answer whichever it is. A
 * vehicle's first position in a tick is never affected. On the leader's loop only.
 *
 * <p>A conflict is <i>blind</i> if its sender has had no position accepted for that vehicle and tick. A device's conflicts
 * follow its own first report, and a stranger's never do, so blind ones have a second ration that hardly renews.
 */
final class ConflictRation {
    /** Twice what a device needs that reports ten times a second, so that its backlog drains too. */
    private static final long NANOS_A_CONFLICT = Duration.ofMillis(50).toNanos();

    /** How much of the ration a vehicle can save up, for its sender's backlog after a fault. */
    private static final long SAVED_UP_NANOS = Duration.ofSeconds(10).toNanos();

    private static final long NANOS_A_BLIND_CONFLICT = Duration.ofMinutes(1).toNanos();

    /** One for each tick that is kept by default, and some for ticks that were accepted under another leader. */
    private static final long BLIND_SAVED_UP_NANOS = 300 * NANOS_A_BLIND_CONFLICT;

    private final LongSupplier nanos;
    private final LongPredicate isInLog;

    /**
     * By sender and vehicle, from a conflict until both rations are whole again. Senders share no bound, since one that
     * found it reached would lose its honest repeats' outcomes: journal/bug-rations-not-charged.md.
     */
    private final Map<Long, Long2ObjectMap<Account>> accounts = new HashMap<>();

    private long sweptAt;

    ConflictRation(LongSupplier nanos, LongPredicate isInLog) {
        this.nanos = nanos;
        this.isInLog = isInLog;
        sweptAt = nanos.getAsLong();
    }

    /** What the sender may learn of the outcomes that the table gave. */
    Outcomes disclose(long sender, PackedPositions batch, Outcomes found) {
        long now = nanos.getAsLong();
        boolean stranger = sender != PositionLog.TRUSTED && sender != PositionLog.COPIER;
        if (!found.any(ConflictRation::compares) && !(stranger && accounts.containsKey(sender))) {
            return found;
        }
        Long2ObjectMap<Account> own = accounts.computeIfAbsent(sender, _ -> new Long2ObjectOpenHashMap<>());
        long[] vehicles = Save.unpack(batch).vehicles();
        byte[] codes = found.forEachOf(vehicles.length);
        for (int i = 0; i < codes.length; i++) {
            Account account = codes[i] == Outcome.CONFLICT.code()
                    ? own.computeIfAbsent(vehicles[i], (long _) -> new Account(now))
                    : own.get(vehicles[i]);
            boolean told = account == null || account.tells(batch.tick(), codes[i], stranger, now);
            codes[i] = !told
                    ? Overload.TOO_MANY_CONFLICTS.code()
                    : codes[i] == PositionTable.REPEATED ? Outcome.ACCEPTED.code() : codes[i];
        }
        if (own.isEmpty()) {
            accounts.remove(sender);
        }
        return Outcomes.decided(codes, codes.length);
    }

    private static boolean compares(int code) {
        return code == PositionTable.REPEATED || code == Outcome.CONFLICT.code();
    }

    /** A vehicle that has left the log takes its accounts along, so that made-up ids cannot pile them up. */
    void sweep() {
        long now = nanos.getAsLong();
        if (now - sweptAt > SAVED_UP_NANOS) {
            accounts.values()
                    .forEach(own -> own.long2ObjectEntrySet()
                            .removeIf(each -> each.getValue().isWhole(now) || !isInLog.test(each.getLongKey())));
            accounts.values().removeIf(Map::isEmpty);
            sweptAt = now;
        }
    }

    /** One sender's rations for one vehicle, each as the time when it will be whole again. */
    private static final class Account {
        private long wholeAt;
        private long blindWholeAt;

        /** Bit n says that the sender has had a position accepted for the tick n before {@link #anchor}. */
        private long acceptedTicks;

        private long anchor;

        /** Outcomes of one entry come in any order, so a tick's blind conflicts are given back if its acceptance follows. */
        private long blindTick;

        private int blindInTick;

        Account(long now) {
            wholeAt = now;
            blindWholeAt = now;
        }

        boolean isWhole(long now) {
            return wholeAt - now <= 0 && blindWholeAt - now <= 0;
        }

        /** Says whether the outcome may be told, and if so counts it. */
        boolean tells(long tick, byte code, boolean stranger, long now) {
            boolean blind = stranger && !wasAccepted(tick);
            long spent = Math.max(0, wholeAt - now) + NANOS_A_CONFLICT;
            long blindSpent = Math.max(0, blindWholeAt - now) + NANOS_A_BLIND_CONFLICT;
            if (compares(code) && (spent > SAVED_UP_NANOS || (blind && blindSpent > BLIND_SAVED_UP_NANOS))) {
                return false;
            }
            if (code == Outcome.CONFLICT.code()) {
                wholeAt = now + spent;
                if (blind) {
                    blindWholeAt = now + blindSpent;
                    blindInTick = tick == blindTick ? blindInTick + 1 : 1;
                    blindTick = tick;
                }
            } else if (code == Outcome.ACCEPTED.code() || code == PositionTable.REPEATED) {
                accept(tick);
            }
            return true;
        }

        private boolean wasAccepted(long tick) {
            return isNear(anchor - tick) && (acceptedTicks >>> (anchor - tick) & 1) != 0;
        }

        private void accept(long tick) {
            if (!isNear(anchor - tick)) {
                acceptedTicks = isNear(tick - anchor) ? acceptedTicks << (tick - anchor) : 0;
                anchor = tick;
            }
            acceptedTicks |= 1L << (anchor - tick);
            if (tick == blindTick) {
                blindWholeAt -= blindInTick * NANOS_A_BLIND_CONFLICT;
                blindInTick = 0;
            }
        }

        private static boolean isNear(long ticks) {
            return ticks >= 0 && ticks < Long.SIZE;
        }
    }
}
