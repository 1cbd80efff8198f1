package io.tailwatch.log.read;

import io.tailwatch.log.Layout;
import io.tailwatch.log.PositionLog;
import io.tailwatch.log.PositionLog.AwayException;
import io.tailwatch.log.PositionLog.TickPositions;
import io.tailwatch.log.Slice;
import io.tailwatch.log.shards.LogParts;
import io.tailwatch.log.shards.Shards;
import io.tailwatch.runtime.Futures;
import io.tailwatch.runtime.Priority;
import io.tailwatch.transport.Failures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Reads a slice's positions of a tick from whichever shards have them in that tick's layout. So a reader keeps its own
 * division of the vehicles when the cluster reshards. Cancelling a read ends its parts.
 */
public record SliceReads(LogParts parts, PathReader reader, PartReads remains) {
    /** See {@link PositionLog#readTick}. */
    public CompletableFuture<TickPositions> read(Slice slice, long tick, PathQuestion.Kind kind, long namedSince) {
        return gather(slice, tick, (layout, shard) -> ask(reader::read, layout, shard, slice, tick, kind, namedSince));
    }

    /** See {@link PositionLog#readTickUnlessAway}. */
    public CompletableFuture<TickPositions> readUnlessAway(
            Slice slice, long tick, PathQuestion.Kind kind, long namedSince) {
        return gather(
                slice,
                tick,
                (layout, shard) -> ask(reader::readUnlessAway, layout, shard, slice, tick, kind, namedSince));
    }

    /** See {@link PositionLog#readPart}. Where several shards have the slice, it has all of those that are not lost. */
    public CompletableFuture<TickPositions> readPart(Slice slice, long tick) {
        return gather(slice, tick, (layout, shard) -> {
            if (layout.shardsOf(slice).count() == 1) {
                return remainsOf(shard, slice, tick);
            }
            CompletableFuture<TickPositions> whole =
                    ask(reader::readUnlessAway, layout, shard, slice, tick, PathQuestion.Kind.POSITIONS, tick);
            return whole.exceptionallyCompose(failure -> isAway(failure) && isLost(shard, tick)
                    ? remainsOf(shard, slice, tick).exceptionallyCompose(SliceReads::noneIfAway)
                    : whole);
        });
    }

    private CompletableFuture<TickPositions> remainsOf(int shard, Slice slice, long tick) {
        return remains.read(shard, tick).thenApply(left -> left.within(slice));
    }

    private boolean isLost(int shard, long tick) {
        int group = parts.shards().groupAt(shard, tick);
        return group != Shards.FORGOTTEN && parts.shards().generations().hasSuccessor(group);
    }

    private static boolean isAway(Throwable failure) {
        return Failures.cause(failure) instanceof AwayException;
    }

    private static CompletableFuture<TickPositions> noneIfAway(Throwable failure) {
        return isAway(failure)
                ? CompletableFuture.completedFuture(new TickPositions(new long[0], new long[0]))
                : CompletableFuture.failedFuture(failure);
    }

    /** What a reader had from the layout before says nothing of the names that this one's shards have sent. */
    private CompletableFuture<TickPositions> ask(
            Function<PathQuestion, CompletableFuture<byte[]>> start,
            Layout layout,
            int shard,
            Slice slice,
            long tick,
            PathQuestion.Kind kind,
            long namedSince) {
        CompletableFuture<TickPositions> ofReplica = PathQuestion.positions(
                        shard,
                        tick,
                        kind,
                        Math.max(namedSince, layout.firstTick()),
                        layout.sliceOf(shard).equals(slice) ? Slice.ALL : slice)
                .ask(start, PathQuestion::positionsIn, parts.platform());
        CompletableFuture<TickPositions> whole = ofReplica.exceptionallyCompose(
                failure -> Failures.cause(failure) instanceof AwayException away && isLost(shard, tick)
                        ? remains.readWhole(shard, tick, away).thenApply(all -> all.within(slice))
                        : ofReplica);
        Futures.when(whole, (_, _) -> ofReplica.cancel(false));
        return whole;
    }

    private CompletableFuture<TickPositions> gather(
            Slice slice, long tick, BiFunction<Layout, Integer, CompletableFuture<TickPositions>> ofShard) {
        var result = new CompletableFuture<TickPositions>();
        gather(slice, tick, ofShard, result);
        return result;
    }

    private void gather(
            Slice slice,
            long tick,
            BiFunction<Layout, Integer, CompletableFuture<TickPositions>> ofShard,
            CompletableFuture<TickPositions> result) {
        Layout layout = parts.shards().layoutAt(tick);
        List<CompletableFuture<TickPositions>> pieces = layout.shardsOf(slice)
                .mapToObj(shard -> ofShard.apply(layout, shard))
                .toList();
        CompletableFuture<TickPositions> joined = pieces.size() == 1
                ? pieces.getFirst()
                : Futures.all(pieces)
                        .thenApplyAsync(TickPositions::joined, parts.platform().workers(Priority.LIVE));
        // One shard that is away must not wait for another.
        pieces.forEach(piece -> Futures.when(piece, (_, failure) -> {
            if (failure != null) {
                joined.completeExceptionally(failure);
            }
        }));
        Futures.when(result, (_, _) -> joined.cancel(false));
        Futures.when(joined, (positions, failure) -> {
            pieces.forEach(piece -> piece.cancel(false));
            if (failure == null) {
                result.complete(positions);
            } else if (Failures.cause(failure) instanceof PositionLog.MovedException && !result.isDone()) {
                gather(slice, tick, ofShard, result);
            } else {
                result.completeExceptionally(failure);
            }
        });
    }
}
