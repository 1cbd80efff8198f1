package io.tailwatch.tools.bench;

import io.tailwatch.client.Receipt;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Enough to rebuild exactly the accepted positions from the seeded traffic: which ones were refused, and a digest that
 * proves the traffic to be the same. Keeping the positions themselves would take 32 MB a tick. Thread-safe.
 */
final class SentPositions {
    private final Map<Long, Integer> digests = new HashMap<>();
    private final Map<Long, BitSet> refused = new HashMap<>();
    private final TreeSet<Long> ticksInDoubt = new TreeSet<>();

    void generated(PositionBatch tick) {
        int digest = digest(tick);
        synchronized (this) {
            digests.put(tick.tick(), digest);
        }
    }

    /** Notes the receipt for the batch that began at this index of its tick. */
    void settled(int from, Receipt receipt) {
        if (receipt.count(Outcome.ACCEPTED) == receipt.codes().length) {
            return;
        }
        synchronized (this) {
            BitSet indexes = refused.computeIfAbsent(receipt.tick(), _ -> new BitSet());
            for (int i = 0; i < receipt.codes().length; i++) {
                indexes.set(from + i, receipt.outcome(i) != Outcome.ACCEPTED);
            }
            if (receipt.count(Outcome.UNKNOWN) > 0) {
                ticksInDoubt.add(receipt.tick());
            }
        }
    }

    /** Whether the outcome of some position in these ticks was never learnt. */
    synchronized boolean isInDoubt(long fromTick, long toTick) {
        return !ticksInDoubt.subSet(fromTick, true, toTick, true).isEmpty();
    }

    /** The accepted part of a tick that has been generated again. */
    synchronized PositionBatch accepted(PositionBatch tick) {
        if (!Objects.equals(digests.get(tick.tick()), digest(tick))) {
            throw new IllegalStateException("the same seed gave other traffic for tick " + tick.tick());
        }
        BitSet indexes = refused.get(tick.tick());
        return indexes == null
                ? tick
                : tick.select(IntStream.range(0, tick.size())
                        .filter(i -> !indexes.get(i))
                        .toArray());
    }

    private static int digest(PositionBatch tick) {
        return Arrays.deepHashCode(new Object[] {tick.vehicles(), tick.edgeIds(), tick.offsetsDm()});
    }
}
