package io.tailwatch.tools.bench;

import io.tailwatch.client.Receipt;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Enough to rebuild exactly the accepted positions from the seeded traffic: which ones were refused, and a digest that
 * proves the traffic to be the same. Keeping the positions themselves would take 32 MB a tick. Thread-safe.
 */
final class SentPositions {
    private final BenchPart part;
    private final Map<Long, Integer> digests = new HashMap<>();
    private final Map<Long, BitSet> refused = new HashMap<>();

    /** By tick, how many outcomes are still unknown. */
    private final NavigableMap<Long, Long> inDoubt = new TreeMap<>();

    private long everInDoubt;
    private long foundSaved;

    SentPositions(BenchPart part) {
        this.part = part;
    }

    void generated(PositionBatch tick) {
        int digest = digest(tick);
        synchronized (this) {
            digests.put(tick.tick(), digest);
        }
    }

    /**
     * Notes the receipt for the batch that began at this index of its tick. Returns the places in the batch that it leaves in
     * doubt: the unknown ones, and the refused ones that another part may have saved.
     */
    int[] settled(PositionBatch batch, int from, Receipt receipt) {
        if (receipt.count(Outcome.ACCEPTED) == receipt.codes().length) {
            return new int[0];
        }
        int[] doubtful = IntStream.range(0, batch.size())
                .filter(i -> receipt.outcome(i) == Outcome.UNKNOWN
                        || (receipt.outcome(i) != Outcome.ACCEPTED && part.shares(batch.vehicles()[i])))
                .toArray();
        synchronized (this) {
            BitSet indexes = refused.computeIfAbsent(receipt.tick(), _ -> new BitSet());
            for (int i = 0; i < receipt.codes().length; i++) {
                indexes.set(from + i, receipt.outcome(i) != Outcome.ACCEPTED);
            }
            inDoubt.merge(receipt.tick(), (long) doubtful.length, Long::sum);
            everInDoubt += doubtful.length;
        }
        return doubtful;
    }

    /** Notes a final receipt for the positions at these indexes of their tick, whose outcomes had been unknown. */
    synchronized void resent(int[] indexes, Receipt receipt) {
        BitSet ofTick = Objects.requireNonNull(refused.get(receipt.tick()));
        for (int i = 0; i < indexes.length; i++) {
            ofTick.set(indexes[i], receipt.outcome(i) != Outcome.ACCEPTED);
        }
        inDoubt.merge(receipt.tick(), (long) receipt.count(Outcome.EXPIRED) - indexes.length, Long::sum);
        foundSaved += receipt.count(Outcome.ACCEPTED);
    }

    /** Whether the outcome of some position in these ticks was never learnt. */
    synchronized boolean isInDoubt(long fromTick, long toTick) {
        return inDoubt.subMap(fromTick, true, toTick, true).values().stream().anyMatch(count -> count > 0);
    }

    synchronized String describeDoubts() {
        long left = inDoubt.values().stream().mapToLong(Long::longValue).sum();
        return everInDoubt == 0
                ? "none"
                : String.format(
                        Locale.ROOT,
                        "%,d, sent again: %,d had been saved, %,d had not, %,d stay unknown",
                        everInDoubt,
                        foundSaved,
                        everInDoubt - foundSaved - left,
                        left);
    }

    /** The accepted part of a tick that has been generated again. */
    PositionBatch accepted(PositionBatch tick) {
        BitSet indexes = refusedOf(tick.tick(), digest(tick));
        int[] kept = new int[tick.size() - indexes.cardinality()];
        for (int i = 0, index = -1; i < kept.length; i++) {
            index = indexes.nextClearBit(index + 1);
            kept[i] = index;
        }
        return tick.select(kept);
    }

    private synchronized BitSet refusedOf(long tick, int digest) {
        if (!Objects.equals(digests.get(tick), digest)) {
            throw new IllegalStateException("the same seed gave other traffic for tick " + tick);
        }
        return refused.getOrDefault(tick, new BitSet());
    }

    private static int digest(PositionBatch tick) {
        return Arrays.deepHashCode(new Object[] {tick.vehicles(), tick.edgeIds(), tick.offsetsDm()});
    }
}
