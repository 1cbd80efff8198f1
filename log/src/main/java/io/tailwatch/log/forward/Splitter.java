package io.tailwatch.log.forward;

import io.tailwatch.log.ShardHash;
import io.tailwatch.log.batch.Outcomes;
import io.tailwatch.log.batch.PackedPositions;
import io.tailwatch.log.batch.Save;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.VehicleNames;
import io.tailwatch.paths.store.Stamp;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Deals requests' valid positions to their shards, in order, and gives the shards' outcomes back. Not thread-safe. */
public final class Splitter {
    /** A batch ends once its names take this much, so that it fits in an entry. */
    private static final int NAME_BYTES = 1 << 20;

    private final long[][] vehicles;
    private final long[][] points;
    /** A shard's is empty unless the batch that it is filling has stamps. */
    private final long[][] stamps;

    private final VehicleNames.Builder[] names;
    private final int[] counts;

    Splitter(int shards) {
        vehicles = new long[shards][1];
        points = new long[shards][1];
        stamps = new long[shards][0];
        names = new VehicleNames.Builder[shards];
        Arrays.setAll(names, _ -> new VehicleNames.Builder());
        counts = new int[shards];
    }

    /** For positions that are all of one shard: batches that each fit in an entry. */
    public static List<PackedPositions> batchesOf(Save save) {
        return new Splitter(1).split(List.of(save)).getFirst();
    }

    /** Each shard's batches. Neighbouring requests of one tick share them. All must have stamps, or none. */
    List<List<PackedPositions>> split(List<Save> saves) {
        List<List<PackedPositions>> batches = Stream.<List<PackedPositions>>generate(ArrayList::new)
                .limit(counts.length)
                .toList();
        for (int i = 0; i < saves.size(); i++) {
            long tick = saves.get(i).tick();
            deal(saves.get(i), batches);
            if (i + 1 == saves.size() || saves.get(i + 1).tick() != tick) {
                for (int shard = 0; shard < counts.length; shard++) {
                    cut(shard, tick, batches);
                }
            }
        }
        return batches;
    }

    /** Each request's outcomes, from those of the batches that they were split into. An invalid position's means nothing. */
    List<Outcomes> join(List<Save> saves, List<List<PackedPositions>> batches, List<List<Outcomes>> ofBatches) {
        List<Outcomes> all = ofBatches.stream().flatMap(List::stream).toList();
        Outcomes first = all.isEmpty() ? Outcomes.all(Outcome.INVALID.code()) : all.getFirst();
        if (first.codes().length == 1 && all.stream().allMatch(each -> Arrays.equals(each.codes(), first.codes()))) {
            return Collections.nCopies(saves.size(), first);
        }
        ByteBuffer[] codes = new ByteBuffer[counts.length];
        Arrays.setAll(codes, shard -> endToEnd(batches.get(shard), ofBatches.get(shard)));
        var outcomes = new ArrayList<Outcomes>();
        for (Save save : saves) {
            byte[] own = new byte[save.count()];
            for (int i = 0; i < own.length; i++) {
                own[i] = save.isValid(i) ? codes[ShardHash.shardOf(save.vehicles()[i], counts.length)].get() : 0;
            }
            outcomes.add(new Outcomes(own));
        }
        return outcomes;
    }

    private static ByteBuffer endToEnd(List<PackedPositions> batches, List<Outcomes> outcomes) {
        var codes = ByteBuffer.allocate(PackedPositions.countOf(batches));
        for (int i = 0; i < batches.size(); i++) {
            codes.put(outcomes.get(i).forEachOf(batches.get(i).count()));
        }
        return codes.flip();
    }

    private void deal(Save save, List<List<PackedPositions>> batches) {
        boolean named = !save.names().isEmpty();
        boolean stamped = save.hasStamps();
        for (int i = 0; i < save.count(); i++) {
            if (save.isValid(i)) {
                int shard = ShardHash.shardOf(save.vehicles()[i], counts.length);
                if (counts[shard] == vehicles[shard].length) {
                    makeRoom(shard, save.tick(), batches);
                }
                int at = counts[shard]++;
                vehicles[shard][at] = save.vehicles()[i];
                points[shard][at] = save.points()[i];
                if (stamped) {
                    if (stamps[shard].length <= at) {
                        stamps[shard] = Arrays.copyOf(stamps[shard], 2 * at + 16);
                    }
                    stamps[shard][at] = save.stamps()[i];
                }
                if (named) {
                    names[shard].set(at, save.names(), i);
                    if (names[shard].bytes() >= NAME_BYTES) {
                        cut(shard, save.tick(), batches);
                    }
                }
            }
        }
    }

    private void makeRoom(int shard, long tick, List<List<PackedPositions>> batches) {
        if (counts[shard] == PackedPositions.MAX_COUNT) {
            cut(shard, tick, batches);
        } else {
            vehicles[shard] = Arrays.copyOf(vehicles[shard], 2 * counts[shard]);
            points[shard] = Arrays.copyOf(points[shard], 2 * counts[shard]);
        }
    }

    private void cut(int shard, long tick, List<List<PackedPositions>> batches) {
        if (counts[shard] > 0) {
            batches.get(shard)
                    .add(PackedPositions.pack(tick, vehicles[shard], points[shard], counts[shard], names[shard].build())
                            .withStamps(stamps[shard]));
            stamps[shard] = Stamp.NO_STAMPS;
            names[shard].clear();
            counts[shard] = 0;
        }
    }
}
