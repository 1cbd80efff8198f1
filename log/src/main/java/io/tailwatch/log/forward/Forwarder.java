package io.tailwatch.log.forward;

import io.tailwatch.log.Layout;
import io.tailwatch.log.PositionLog;
import io.tailwatch.log.batch.Outcomes;
import io.tailwatch.log.batch.PackedPositions;
import io.tailwatch.log.batch.Save;
import io.tailwatch.log.lease.Generations;
import io.tailwatch.log.lease.Layouts;
import io.tailwatch.log.shards.ByGroup;
import io.tailwatch.log.shards.Gathering;
import io.tailwatch.log.shards.LogParts;
import io.tailwatch.log.shards.Rounds;
import io.tailwatch.log.shards.Shards;
import io.tailwatch.model.Outcome;
import io.tailwatch.runtime.Futures;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A gateway's side of saving. It holds requests until their round ends, and sends each shard's leader one message for each sender. */
public final class Forwarder {
    private record Held(long sender, Save save, CompletableFuture<Outcomes> outcomes) {}

    private record Route(long sender, Layout layout, boolean hasStamps) {}

    /** Small requests go first, so they get whatever a leader has to ration. */
    private static final Comparator<Held> ORDER = Comparator.comparing(
            Held::save, Comparator.comparingLong(Save::tick).thenComparingInt(Save::count));

    private final LogParts parts;
    /** By count of shards. */
    private final Map<Integer, Splitter> splitters = new HashMap<>();

    private final WatermarkSender watermarks;
    private final IdleDetector idleDetector = new IdleDetector();
    private final ByGroup<LeaderCalls> leaders;

    // Requests share their messages' fate, so those for closed ticks travel apart. So do those that a seal waits for.
    private final Holding timely;
    private final Holding closing;
    private final Holding late;

    public Forwarder(LogParts parts, ByGroup<LeaderCalls> leaders) {
        this.parts = parts;

        watermarks = new WatermarkSender(parts);
        this.leaders = leaders;
        timely = new Holding(true);
        closing = new Holding(true);
        late = new Holding(false);
    }

    /** From any thread. */
    public CompletableFuture<Outcomes> save(long sender, Save save) {
        if (parts.clock().isEarly(save.tick())) {
            return refuseAsEarly(sender, save, parts.liveness().checkTime());
        }
        if (!parts.liveness().hasMajority()) {
            return CompletableFuture.completedFuture(Outcomes.NOT_PROPOSED);
        }
        if (parts.clock().mayBeEarly(save.tick())) {
            return afterPoll().thenCompose(_ -> save(sender, save));
        }
        long now = parts.liveness().nowMillis();
        // A copy is a whole shard's tick, and its close waits for it.
        long sendBy = sender == PositionLog.COPIER || idleDetector.letsThrough(save.count(), now)
                ? now
                : parts.rounds().sendByMillis(save.tick(), now);
        Holding holding = save.tick() <= parts.clock().closed()
                ? late
                : sendBy < parts.rounds().endMillis(now) ? closing : timely;
        var held = new Held(sender, save, new CompletableFuture<>());
        holding.held.add(held, sendBy, now);
        watermarks.notePositions(save.tick(), now);
        return held.outcomes;
    }

    /** To a server that has just woken from a suspend or a freeze, every position seems early. So it first makes sure of the time. */
    private CompletableFuture<Outcomes> refuseAsEarly(long sender, Save save, BooleanSupplier timeIsRight) {
        boolean sure = timeIsRight.getAsBoolean() && !parts.liveness().mayBeBehind();
        boolean early = parts.clock().isEarly(save.tick());
        // A clock that has leapt meanwhile makes it seem timely.
        if (!early && !parts.liveness().mayBeAhead()) {
            return save(sender, save);
        }
        if (early && sure) {
            return CompletableFuture.completedFuture(Outcomes.all(Outcome.EARLY.code()));
        }
        if (!parts.liveness().hasMajority()) {
            return CompletableFuture.failedFuture(new PositionLog.TimeInDoubtException());
        }
        return afterPoll().thenCompose(_ -> refuseAsEarly(sender, save, timeIsRight));
    }

    private CompletableFuture<Void> afterPoll() {
        var later = new CompletableFuture<Void>();
        parts.loop().after(Rounds.POLL, () -> later.complete(null));
        return later;
    }

    /** Requests that leave together. */
    private final class Holding {
        private final Gathering<Held> held = new Gathering<>(parts.loop(), this::send);
        private final boolean isTimely;

        Holding(boolean isTimely) {
            this.isTimely = isTimely;
        }

        private void send() {
            Generations view = parts.shards().generations();
            Layouts layouts = view.layouts(parts.shards().founding());
            held.take().stream()
                    .sorted(ORDER)
                    .collect(Collectors.groupingBy(
                            each -> new Route(each.sender, layouts.at(each.save.tick()), each.save.hasStamps()),
                            LinkedHashMap::new,
                            Collectors.toList()))
                    .forEach((route, round) -> send(view, route, round));
        }

        private void send(Generations view, Route route, List<Held> round) {
            Splitter splitter = splitters.computeIfAbsent(route.layout.count(), Splitter::new);
            List<Save> saves = round.stream().map(Held::save).toList();
            List<List<PackedPositions>> batches = splitter.split(saves);
            var delivered = Futures.all(IntStream.range(0, batches.size())
                    .mapToObj(
                            index -> deliver(view, route.layout.firstShard() + index, route.sender, batches.get(index)))
                    .toList());
            parts.loop().then(delivered, ofBatches -> {
                List<Outcomes> outcomes = splitter.join(saves, batches, ofBatches);
                IntStream.range(0, round.size())
                        .forEach(i -> round.get(i).outcomes.complete(outcomes.get(i)));
            });
        }

        /** The batches are in order of tick, so those of one generation lie together. */
        private CompletableFuture<List<Outcomes>> deliver(
                Generations view, int shard, long sender, List<PackedPositions> batches) {
            Map<Integer, List<PackedPositions>> byGroup = new LinkedHashMap<>();

            batches.forEach(
                    batch -> byGroup.computeIfAbsent(Shards.groupAt(view, shard, batch.tick()), _ -> new ArrayList<>())
                            .add(batch));
            var outcomes = new ArrayList<CompletableFuture<List<Outcomes>>>();
            byGroup.forEach((group, own) -> outcomes.add(
                    group == Shards.FORGOTTEN
                            ? CompletableFuture.completedFuture(
                                    Collections.nCopies(own.size(), Outcomes.all(Outcome.EXPIRED.code())))
                            : leaders.get(group).deliver(sender, own, isTimely)));
            return Futures.all(outcomes)
                    .thenApply(all -> all.stream().flatMap(List::stream).toList());
        }
    }
}
