package io.tailwatch.tools.replay;

import io.tailwatch.model.PositionBatch;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Cuts a tick into waves of batches. The batches of a wave share no vehicle, and a vehicle's records keep their order
 * within a batch and from wave to wave. Only very many records of the same vehicles make a second wave.
 */
final class Waves {
    /** Short of a request's limit by six standard deviations of a pile's size. */
    private static final int MEAN_PILE = 64_000;

    private Waves() {}

    static List<List<PositionBatch>> of(PositionBatch tick) {
        List<List<PositionBatch>> waves = new ArrayList<>();
        for (PositionBatch pile : deal(tick)) {
            for (int wave = 0, from = 0; from < pile.size(); wave++, from += PositionBatch.MAX_SIZE) {
                if (wave == waves.size()) {
                    waves.add(new ArrayList<>());
                }
                int to = Math.min(pile.size(), from + PositionBatch.MAX_SIZE);
                waves.get(wave).add(to - from == pile.size() ? pile : pile.slice(from, to));
            }
        }
        return waves;
    }

    /** Piles by vehicle, each in the order of the records. */
    private static List<PositionBatch> deal(PositionBatch tick) {
        int count = Math.ceilDiv(tick.size(), MEAN_PILE);
        if (count <= 1) {
            return List.of(tick);
        }
        long[] vehicles = tick.vehicles();
        int[] sizes = new int[count];
        for (long vehicle : vehicles) {
            sizes[pileOf(vehicle, count)]++;
        }
        PositionBatch[] piles = Arrays.stream(sizes)
                .mapToObj(size -> new PositionBatch(
                        tick.tick(),
                        new long[size],
                        new int[size],
                        new int[size],
                        new String[tick.hasNames() ? size : 0]))
                .toArray(PositionBatch[]::new);
        int[] dealt = new int[count];
        for (int i = 0; i < vehicles.length; i++) {
            int pile = pileOf(vehicles[i], count);
            int at = dealt[pile]++;
            piles[pile].vehicles()[at] = vehicles[i];
            piles[pile].edgeIds()[at] = tick.edgeIds()[i];
            piles[pile].offsetsDm()[at] = tick.offsetsDm()[i];
            if (tick.hasNames()) {
                piles[pile].names()[at] = tick.name(i);
            }
        }
        return List.of(piles);
    }

    /** The complement makes it unlike the hash that chooses a shard, so that each batch is spread over all of them. */
    private static int pileOf(long vehicle, int count) {
        return (int) Math.unsignedMultiplyHigh(HashCommon.murmurHash3(~vehicle), count);
    }
}
