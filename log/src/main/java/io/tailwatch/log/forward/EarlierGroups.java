package io.tailwatch.log.forward;

import io.tailwatch.log.Layout;
import io.tailwatch.log.batch.Outcomes;
import io.tailwatch.log.batch.Save;
import io.tailwatch.log.lease.Generation;
import io.tailwatch.log.lease.Generations;
import io.tailwatch.log.lease.Layouts;
import io.tailwatch.log.lease.Lease;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.log.replica.Retention;
import io.tailwatch.log.shards.Shards;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.fix.BatchTime;
import io.tailwatch.paths.store.PositionTable;
import io.tailwatch.paths.store.Stamp;
import io.tailwatch.runtime.Futures;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * A fix that came with no tick may be saved already, and a group knows only its own ticks and copies. So a refusal is not final
 * until the generation or layout before has been asked too. See journal/fix-times-across-groups.md. Thread-safe.
 */
public final class EarlierGroups {
    private final Shards shards;
    private final Forwarder forwarder;
    private final Schedule schedule;
    private final int ticksKept;

    public EarlierGroups(Shards shards, Forwarder forwarder, int window) {
        this.shards = shards;
        this.forwarder = forwarder;
        schedule = shards.clock().schedule();
        ticksKept = Retention.ticksKept(schedule, window);
    }

    /** Takes the outcomes that the groups of the request's own tick gave. */
    public CompletableFuture<Outcomes> seekRefused(long sender, Save save, Outcomes found) {
        if (!save.hasStamps() || !found.any(code -> PositionTable.isRefusal((byte) code))) {
            return CompletableFuture.completedFuture(found);
        }
        Lease view = shards.clock().lease();
        Layouts layouts = view.generations().layouts(shards.founding());
        byte[] codes = found.forEachOf(save.count());
        Map<Long, IntList> byTickToAsk = new TreeMap<>();
        for (int i = 0; i < codes.length; i++) {
            if (!save.isValid(i) || !Stamp.namesNoTick(save.stamps()[i]) || !PositionTable.isRefusal(codes[i])) {
                continue;
            }
            long earliest = earliestTickOf(save.stamps()[i]);
            OptionalLong ask = tickToAsk(view.generations(), layouts, save.vehicles()[i], save.tick(), earliest);
            if (ask.isPresent()) {
                byTickToAsk
                        .computeIfAbsent(ask.getAsLong(), _ -> new IntArrayList())
                        .add(i);
            }
            if (mayBeThePredecessors(view.tenure(), save.tick(), earliest)) {
                codes[i] = Outcome.EXPIRED.code();
            }
        }
        List<CompletableFuture<Outcomes>> asked = byTickToAsk.entrySet().stream()
                .map(each -> ask(sender, save, each.getKey(), each.getValue().toIntArray(), codes))
                .toList();
        return Futures.all(asked).thenApply(_ -> Outcomes.decided(codes, codes.length));
    }

    /** No earlier one can have taken the fix, whatever age its batch allowed. */
    private long earliestTickOf(long stamp) {
        return schedule.tickAt(Stamp.millis(stamp) - BatchTime.MOST_AHEAD_MILLIS - 1);
    }

    /** The last tick of the group before the one that has this tick, if that is kept and may have the fix. */
    private static OptionalLong tickToAsk(Generations view, Layouts layouts, long vehicle, long tick, long earliest) {
        Layout layout = layouts.at(tick);
        long first = view.at(layout.shardOf(vehicle), tick)
                .map(Generation::firstTick)
                .orElse(0L);
        long last = Math.max(first, layout.firstTick()) - 1;
        boolean mayHave = last >= 0
                && last < tick
                && earliest < Math.max(first, layout.wholeFrom())
                && view.at(layouts.at(last).shardOf(vehicle), last).isPresent();
        return mayHave ? OptionalLong.of(last) : OptionalLong.empty();
    }

    /** Whether another cluster may keep it in a tick that this one lacks, or has on other roads. */
    private boolean mayBeThePredecessors(Tenure tenure, long tick, long earliest) {
        long comparableFrom = tenure.copy() == null || tenure.copy().alike() ? tenure.knownFrom() : tenure.firstTick();
        return Math.max(0, Math.max(earliest, tick - ticksKept)) < comparableFrom;
    }

    /** Any answer but that the fix is not there takes the place of the first, even that the group cannot be reached. */
    private CompletableFuture<Outcomes> ask(long sender, Save save, long tick, int[] indexes, byte[] codes) {
        Save search = save.searchIn(tick, indexes);
        return Futures.after(
                forwarder.save(sender, search).thenCompose(found -> seekRefused(sender, search, found)),
                (found, failure) -> {
                    for (int i = 0; failure == null && i < indexes.length; i++) {
                        byte code = found.outcome(i);
                        if (!PositionTable.isLate(code) && code != Outcome.EXPIRED.code()) {
                            codes[indexes[i]] = code;
                        }
                    }
                });
    }
}
