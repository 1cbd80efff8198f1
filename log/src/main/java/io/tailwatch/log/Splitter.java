package io.tailwatch.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Turns many requests into one batch for each shard and tick, and those batches' outcomes back into the requests'.
 * Small requests go first, so they get whatever a leader has to ration. Not thread-safe.
 */
final class Splitter {
    /** The positions for one shard, and what the attempts so far have shown of them. */
    static final class Part {
        final PackedPositions batch;
        Outcomes known = Outcomes.NOT_PROPOSED;

        private Part(PackedPositions batch) {
            this.batch = batch;
        }
    }

    /** Requests that have been split. A shard's parts hold its positions in the order of the sorted requests. */
    static final class Split {
        private final List<List<Part>> byShard;
        private final int[] order;
        private final short[][] shardsOfPositions;

        private Split(int shardCount, int[] order) {
            byShard = Stream.<List<Part>>generate(ArrayList::new)
                    .limit(shardCount)
                    .toList();
            this.order = order;
            shardsOfPositions = new short[order.length][];
        }

        List<Part> partsOf(int shard) {
            return byShard.get(shard);
        }

        /** One for each request, in the order that they were given. */
        List<Outcomes> outcomes() {
            var outcomes = new Outcomes[order.length];
            List<Part> parts = byShard.stream().flatMap(List::stream).toList();
            Outcomes first = parts.getFirst().known;
            if (first.codes().length == 1
                    && parts.stream().allMatch(part -> Arrays.equals(part.known.codes(), first.codes()))) {
                Arrays.fill(outcomes, first);
                return List.of(outcomes);
            }
            // All shards' codes end to end, with a cursor in each shard's stretch.
            byte[] codes =
                    new byte[parts.stream().mapToInt(part -> part.batch.count()).sum()];
            int[] next = new int[byShard.size()];
            for (int shard = 0, end = 0; shard < next.length; shard++) {
                next[shard] = end;
                for (Part part : partsOf(shard)) {
                    for (int i = 0; i < part.batch.count(); i++) {
                        codes[end++] = part.known.outcome(i);
                    }
                }
            }
            for (int request : order) {
                short[] shards = shardsOfPositions[request];
                byte[] own = new byte[shards.length];
                for (int i = 0; i < own.length; i++) {
                    own[i] = codes[next[shards[i]]++];
                }
                outcomes[request] = Outcomes.decided(own, own.length);
            }
            return List.of(outcomes);
        }
    }

    private final Shards shards;
    private final long[][] vehicles;
    private final long[][] points;
    private final int[] counts;

    Splitter(Shards shards) {
        this.shards = shards;
        vehicles = new long[shards.count()][1];
        points = new long[shards.count()][1];
        counts = new int[shards.count()];
    }

    Split split(List<Save> saves) {
        int[] order = IntStream.range(0, saves.size())
                .boxed()
                .sorted(Comparator.comparing(
                        saves::get, Comparator.comparingLong(Save::tick).thenComparingInt(Save::count)))
                .mapToInt(Integer::intValue)
                .toArray();
        var split = new Split(shards.count(), order);
        Arrays.fill(counts, 0);
        for (int i = 0; i < order.length; i++) {
            Save save = saves.get(order[i]);
            split.shardsOfPositions[order[i]] = deal(save, split);
            if (i + 1 == order.length || saves.get(order[i + 1]).tick() != save.tick()) {
                for (int shard = 0; shard < counts.length; shard++) {
                    cut(shard, save.tick(), split);
                }
            }
        }
        return split;
    }

    private short[] deal(Save save, Split split) {
        short[] shardOf = new short[save.count()];
        for (int i = 0; i < shardOf.length; i++) {
            long vehicle = save.vehicles()[i];
            int shard = shards.of(vehicle);
            if (counts[shard] == vehicles[shard].length) {
                makeRoom(shard, save.tick(), split);
            }
            int at = counts[shard]++;
            vehicles[shard][at] = vehicle;
            points[shard][at] = save.points()[i];
            shardOf[i] = (short) shard;
        }
        return shardOf;
    }

    private void makeRoom(int shard, long tick, Split split) {
        if (counts[shard] == PackedPositions.MAX_COUNT) {
            cut(shard, tick, split);
        } else {
            vehicles[shard] = Arrays.copyOf(vehicles[shard], 2 * counts[shard]);
            points[shard] = Arrays.copyOf(points[shard], 2 * counts[shard]);
        }
    }

    private void cut(int shard, long tick, Split split) {
        if (counts[shard] > 0) {
            var batch = PackedPositions.pack(tick, vehicles[shard], points[shard], counts[shard]);
            split.partsOf(shard).add(new Part(batch));
            counts[shard] = 0;
        }
    }
}
