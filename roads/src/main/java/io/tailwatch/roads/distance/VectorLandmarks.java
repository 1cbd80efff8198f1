package io.tailwatch.roads.distance;

import io.tailwatch.roads.Point;
import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/** The vector twin of {@link LandmarkTable}. */
final class VectorLandmarks implements Landmarks {
    private static final VectorSpecies<Integer> INTS =
            IntVector.SPECIES_PREFERRED.length() >= LANES ? IntVector.SPECIES_256 : IntVector.SPECIES_PREFERRED;

    private final MemorySegment records;
    private final LandmarkTable scalar;

    VectorLandmarks(MemorySegment records) {
        this.records = records;
        scalar = new LandmarkTable(records);
    }

    @Override
    public void add(long point, int[] sums, int at) {
        int offset = Math.min(Point.offset(point), LandmarkTable.CAP);
        for (int lane = 0; lane < LANES; lane += INTS.length()) {
            long address = Point.edge(point) * LandmarkTable.RECORD + (long) lane * Integer.BYTES;
            IntVector viaFrom = IntVector.fromMemorySegment(INTS, records, address, ByteOrder.nativeOrder());
            IntVector viaTo =
                    IntVector.fromMemorySegment(INTS, records, address + LandmarkTable.HALF, ByteOrder.nativeOrder());
            viaFrom.add(offset)
                    .min(viaTo.sub(offset))
                    .add(IntVector.fromArray(INTS, sums, at + lane))
                    .intoArray(sums, at + lane);
        }
    }

    @Override
    public int greatest() {
        return scalar.greatest();
    }

    @Override
    public void summarise(long[] points, int from, int blocks, int ticks, int cap, int[] summaries) {
        // One point of every block in turn, so that no addition waits for the one before it.
        for (int tick = 0; tick < ticks; tick++) {
            for (int block = 0; block < blocks; block++) {
                take(points[from + block * ticks + tick], tick == 0, cap, summaries, block * SUMMARY);
            }
        }
    }

    private void take(long point, boolean first, int cap, int[] summaries, int start) {
        int offset = Math.min(Point.offset(point), LandmarkTable.CAP);
        for (int lane = 0; lane < LANES; lane += INTS.length()) {
            long address = Point.edge(point) * LandmarkTable.RECORD + (long) lane * Integer.BYTES;
            IntVector viaFrom = IntVector.fromMemorySegment(INTS, records, address, ByteOrder.nativeOrder());
            IntVector viaTo =
                    IntVector.fromMemorySegment(INTS, records, address + LandmarkTable.HALF, ByteOrder.nativeOrder());
            IntVector values = viaFrom.add(offset).min(viaTo.sub(offset)).min(cap);
            int at = start + lane;
            if (first) {
                values.intoArray(summaries, at);
                values.intoArray(summaries, at + LANES);
                values.intoArray(summaries, at + 2 * LANES);
            } else {
                values.add(IntVector.fromArray(INTS, summaries, at)).intoArray(summaries, at);
                values.min(IntVector.fromArray(INTS, summaries, at + LANES)).intoArray(summaries, at + LANES);
                values.max(IntVector.fromArray(INTS, summaries, at + 2 * LANES)).intoArray(summaries, at + 2 * LANES);
            }
        }
    }

    @Override
    public int touch(long point) {
        return scalar.touch(point);
    }

    @Override
    public void add(long point, long[] sums, int at) {
        scalar.add(point, sums, at);
    }
}
