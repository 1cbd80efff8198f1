package io.tailwatch.log.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.roads.Point;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PackedPositionsTest {
    @Test
    void unpacksWhatWasPackedAtEveryWidth() {
        var random = new SplittableRandom(1);
        for (int round = 0; round < 3000; round++) {
            int count = 1 + random.nextInt(1 << random.nextInt(9));
            int idShift = 1 + random.nextInt(63);
            int edgeShift = 1 + random.nextInt(31);
            int offsetShift = 1 + random.nextInt(31);
            long[] vehicles = random.longs(count).map(id -> id >>> idShift).toArray();
            long[] points = LongStream.generate(
                            () -> Point.of(random.nextInt() >>> edgeShift, random.nextInt() >>> offsetShift))
                    .limit(count)
                    .toArray();
            if (random.nextBoolean()) {
                Arrays.sort(vehicles);
            }
            long[] vehiclesBack = new long[count];
            long[] pointsBack = new long[count];
            pack(vehicles, points).unpack(vehiclesBack, pointsBack, 0);
            assertThat(vehiclesBack).isEqualTo(vehicles);
            assertThat(pointsBack).isEqualTo(points);
        }
    }

    @Test
    void theCityTakesAboutSevenBytesAPosition() {
        var random = new SplittableRandom(2);
        long[] vehicles = random.longs(170, 0, 2_000_000).toArray();
        long[] points = random.ints(170, 0, 1_000_000)
                .mapToLong(edge -> Point.of(edge, random.nextInt(8000)))
                .toArray();
        assertThat(pack(vehicles, points).bytes()).isLessThanOrEqualTo(7 * 170);
    }

    @Test
    void readsAndWritesAnEntryAsTheFirstReleaseStoredIt() {
        byte[] stored = HexFormat.of()
                .parseHex("0180c8ceb40d0182c8ceb40d03270105000a04000c003e111f0c00000080c7dd0680fbffff1f001f0c7b000000"
                        + "000000c0ffffff1f84c8ceb40d033a00003f18ffffffffffffff7f00000000000000401300000000000000111f"
                        + "0c00000080c7dd0680fbffff1f001f0c7b000000000000c0ffffff1f");
        long[][] vehicles = {{5, 8, 1000}, {Long.MAX_VALUE, 0, 77}};
        long[] points = {Point.of(17, 123), Point.of(900_000, 0), Point.of(Integer.MAX_VALUE, Integer.MAX_VALUE)};
        List<PackedPositions> read = Entry.read(new ByteReader(stored)).batches();
        var packed = new ArrayList<PackedPositions>();
        for (int batch = 0; batch < vehicles.length; batch++) {
            long[] vehiclesBack = new long[3];
            long[] pointsBack = new long[3];
            read.get(batch).unpack(vehiclesBack, pointsBack, 0);
            assertThat(vehiclesBack).isEqualTo(vehicles[batch]);
            assertThat(pointsBack).isEqualTo(points);
            packed.add(PackedPositions.pack(1_800_000_001L + batch, vehicles[batch], points, 3));
        }
        assertThat(new Entry(1_800_000_000L, false, -1, packed).write())
                .isEqualTo(ByteBuffer.allocate(stored.length + 1)
                        .put(new byte[] {Entry.FORMAT, 0})
                        .put(stored, 1, stored.length - 1)
                        .array());
    }

    static PackedPositions pack(long[] vehicles, long[] points) {
        return PackedPositions.pack(7, vehicles, points, vehicles.length);
    }
}
