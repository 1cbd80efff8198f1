package io.tailwatch.tools.archive;

import io.tailwatch.client.ClientException;
import io.tailwatch.client.PositionExport;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.PositionBatch;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.util.stream.IntStream;

/**
 * The newest archived tick that has positions. A cluster cannot tell that all its volumes went back to one moment, but it
 * then lacks those positions.
 */
final class LastWitness {
    record Digest(long tick, long sum) {}

    private static final Digest NONE = new Digest(-1, 0);

    private Digest witness = NONE;

    LastWitness() {}

    LastWitness(ArchiveFolder folder) throws IOException {
        long until = Long.MAX_VALUE;
        for (long first : folder.files().descendingKeySet()) {
            folder.readTicks(first, until, this::note);
            if (!witness.equals(NONE)) {
                return;
            }
            until = first - 1;
        }
        witness = ExpiredEnd.read(folder).map(ExpiredEnd::witness).orElse(NONE);
    }

    Digest digest() {
        return witness;
    }

    void note(PositionBatch archived) {
        if (archived.size() > 0) {
            witness = new Digest(archived.tick(), sum(archived));
        }
    }

    /** False also once the tick has left the cluster's log. */
    boolean contradicts(TailwatchClient client) throws InterruptedException {
        if (witness.equals(NONE)) {
            return false;
        }
        try (PositionExport export = client.export(witness.tick(), witness.tick())) {
            return sum(export.next()) != witness.sum();
        } catch (ClientException e) {
            if (e.status() != 404) {
                throw e;
            }
            return false;
        }
    }

    /** In any order of vehicles. */
    private static long sum(PositionBatch tick) {
        return IntStream.range(0, tick.size())
                .mapToLong(i -> HashCommon.murmurHash3(HashCommon.murmurHash3(~tick.vehicles()[i])
                        ^ ((long) tick.edgeIds()[i] << Integer.SIZE | tick.offsetsDm()[i])))
                .sum();
    }
}
