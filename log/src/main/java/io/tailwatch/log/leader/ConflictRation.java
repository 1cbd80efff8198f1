package io.tailwatch.log.leader;

import io.tailwatch.log.Overload;
import io.tailwatch.log.PositionLog;
import io.tailwatch.log.batch.Outcomes;
import io.tailwatch.log.batch.PackedPositions;
import io.tailwatch.log.batch.Save;
import io.tailwatch.model.Outcome;
import io.tailwatch.paths.store.PositionTable;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Whether an offered position equals the saved one tells where the vehicle is. So a shard's leader, whom every guess must
 * ask, answers only so many conflicts for each sender and vehicle, and then withholds that answer whichever it is. A
 * vehicle's first position in a tick is never affected. On the leader's loop only.
 *
 * <p>A conflict is <i>blind</i> if its sender has had no position accepted for that vehicle and tick. A device's conflicts
 * follow its own first report, and a stranger's never do, so blind ones have a second ration that hardly renews.
 *
 * <p>There is room for one account a vehicle. Past that, a sender's lightest accounts are folded into its <i>baseline</i>,
 * which has spent as much as any of them, and stands for all its vehicles that have none. So no ration is renewed, and
 * no sender pays for another's conflicts. See journal/bugs/memory/rations-not-charged.md.
 */
final class ConflictRation {
    /** Twice what a device needs that reports ten times a second, so that its backlog drains too. */
    private static final long NANOS_A_CONFLICT = Duration.ofMillis(50).toNanos();

    /** How much of the ration a vehicle can save up, for its sender's backlog after a fault. */
    private static final long SAVED_UP_NANOS = Duration.ofSeconds(10).toNanos();

    private static final long NANOS_A_BLIND_CONFLICT = Duration.ofMinutes(1).toNanos();

    /** One for each tick that is kept by default, and some for ticks that were accepted under another leader. */
    private static final long BLIND_SAVED_UP_NANOS = 300 * NANOS_A_BLIND_CONFLICT;

    private static final long LEAST_ROOM = 1024;

    private final LongSupplier nanos;
    private final LongSupplier room;
    private final LongPredicate isInLog;

    private final Map<Long, SenderAccounts> bySender = new HashMap<>();
    private long accounts;
    private long newestTick;
    private long sweptAt;

    /** @param room how many accounts the memory has room for */
    ConflictRation(LongSupplier nanos, LongPredicate isInLog, LongSupplier room) {
        this.nanos = nanos;
        this.isInLog = isInLog;
        this.room = room;
        sweptAt = nanos.getAsLong();
    }

    /** What the sender may learn of the outcomes that the table gave. */
    Outcomes disclose(long from, PackedPositions batch, Outcomes found) {
        long sender = from & ~PositionLog.APART;
        long now = nanos.getAsLong();
        boolean stranger = sender != PositionLog.TRUSTED;
        if (!found.any(ConflictRation::compares) && !(stranger && bySender.containsKey(sender))) {
            return found;
        }
        newestTick = Math.max(newestTick, batch.tick());
        SenderAccounts own = bySender.computeIfAbsent(sender, _ -> new SenderAccounts(now));
        long[] vehicles = Save.unpack(batch).vehicles();
        byte[] codes = found.forEachOf(vehicles.length);
        for (int i = 0; i < codes.length; i++) {
            Account account = own.byVehicle.get(vehicles[i]);
            boolean told =
                    Objects.requireNonNullElse(account, own.baseline).mayTell(batch.tick(), codes[i], stranger, now);
            if (told && account == null && codes[i] == Outcome.CONFLICT.code()) {
                account = new Account(now);
                account.spendAsMuchAs(own.baseline);
                own.byVehicle.put(vehicles[i], account);
                accounts++;
            }
            if (told && account != null) {
                account.count(batch.tick(), codes[i], stranger, now);
            }
            codes[i] = !told
                    ? Overload.TOO_MANY_CONFLICTS.code()
                    : codes[i] == PositionTable.REPEATED ? Outcome.ACCEPTED.code() : codes[i];
        }
        if (own.isWhole(now)) {
            bySender.remove(sender);
        }
        keepToRoom(now);
        return Outcomes.decided(codes, codes.length);
    }

    long accounts() {
        return accounts;
    }

    private static boolean compares(int code) {
        return code == PositionTable.REPEATED || code == Outcome.CONFLICT.code();
    }

    /** A vehicle that has left the log takes its accounts along, so that made-up ids cannot pile them up. */
    void sweep() {
        long now = nanos.getAsLong();
        if (now - sweptAt > SAVED_UP_NANOS) {
            for (SenderAccounts own : bySender.values()) {
                own.byVehicle
                        .long2ObjectEntrySet()
                        .removeIf(each -> each.getValue().isWhole(now) || !isInLog.test(each.getLongKey()));
                own.byVehicle.trim();
            }
            bySender.values().removeIf(own -> own.isWhole(now));
            recount();
            keepToRoom(now);
            sweptAt = now;
        }
    }

    /** The sender with the most accounts for vehicles that it does not report gives way, so a fleet's own token does last. */
    private void keepToRoom(long now) {
        while (accounts > Math.max(LEAST_ROOM, room.getAsLong())) {
            Predicate<Account> unreported = account -> !account.hasAcceptedNear(newestTick);
            boolean many = bySender.values().stream()
                            .mapToLong(own -> own.count(unreported))
                            .sum()
                    > accounts / 8;
            Predicate<Account> spare = many ? unreported : _ -> true;
            Collections.max(bySender.values(), Comparator.comparingLong(own -> own.count(spare)))
                    .foldLighter(spare, now);
            recount();
        }
    }

    private void recount() {
        accounts = bySender.values().stream()
                .mapToLong(own -> own.byVehicle.size())
                .sum();
    }

    /** One sender's accounts, each from a conflict until both rations are whole again. */
    private static final class SenderAccounts {
        final Long2ObjectOpenHashMap<Account> byVehicle = new Long2ObjectOpenHashMap<>();
        final Account baseline;

        SenderAccounts(long now) {
            baseline = new Account(now);
        }

        boolean isWhole(long now) {
            return byVehicle.isEmpty() && baseline.isWhole(now);
        }

        long count(Predicate<Account> test) {
            return byVehicle.values().stream().filter(test).count();
        }

        /** At least half have spent no more than twice the mean. */
        void foldLighter(Predicate<Account> spare, long now) {
            double most = 2
                    * byVehicle.values().stream()
                            .filter(spare)
                            .mapToDouble(account -> account.shareSpent(now))
                            .average()
                            .orElse(0);
            Predicate<Account> light = spare.and(account -> account.shareSpent(now) <= most);
            byVehicle.values().stream().filter(light).forEach(baseline::spendAsMuchAs);
            byVehicle.values().removeIf(light);
            byVehicle.trim();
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

        double shareSpent(long now) {
            return Math.max(
                    0,
                    Math.max(
                            (double) (wholeAt - now) / SAVED_UP_NANOS,
                            (double) (blindWholeAt - now) / BLIND_SAVED_UP_NANOS));
        }

        void spendAsMuchAs(Account other) {
            wholeAt += Math.max(0, other.wholeAt - wholeAt);
            blindWholeAt += Math.max(0, other.blindWholeAt - blindWholeAt);
        }

        boolean mayTell(long tick, byte code, boolean stranger, long now) {
            boolean blind = stranger && !wasAccepted(tick);
            return !compares(code)
                    || (wholeAt - now + NANOS_A_CONFLICT <= SAVED_UP_NANOS
                            && (!blind || blindWholeAt - now + NANOS_A_BLIND_CONFLICT <= BLIND_SAVED_UP_NANOS));
        }

        void count(long tick, byte code, boolean stranger, long now) {
            if (code == Outcome.CONFLICT.code()) {
                wholeAt = now + Math.max(0, wholeAt - now) + NANOS_A_CONFLICT;
                if (stranger && !wasAccepted(tick)) {
                    blindWholeAt = now + Math.max(0, blindWholeAt - now) + NANOS_A_BLIND_CONFLICT;
                    blindInTick = tick == blindTick ? blindInTick + 1 : 1;
                    blindTick = tick;
                }
            } else if (code == Outcome.ACCEPTED.code() || code == PositionTable.REPEATED) {
                accept(tick);
            }
        }

        boolean hasAcceptedNear(long tick) {
            return acceptedTicks != 0 && isNear(tick - anchor);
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
