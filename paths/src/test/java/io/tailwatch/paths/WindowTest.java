package io.tailwatch.paths;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.paths.handoff.WindowCodec;
import io.tailwatch.roads.Point;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class WindowTest {
    @Test
    void keyTicksFillHalfOfAnyWindowAndStayInItToTheEpochsEnd() {
        for (int size = 2; size <= 3600; size++) {
            Window window = new Window(size);
            assertThat(window.keyTicks() + window.lag() + window.period()).isLessThanOrEqualTo(size);
            assertThat(2 * window.keyTicks()).isGreaterThanOrEqualTo(size);
            assertThat(window.lastKeyTick(0)).isLessThanOrEqualTo(-window.fetchTicks());
        }
    }

    @Test
    void anyPathIsReadAsItWasWritten() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 5000; round++) {
            long[] path = new long[random.nextInt(1, 70)];
            path[0] = Samples.anyPoint(random);
            for (int i = 1; i < path.length; i++) {
                long offset = Point.offset(path[i - 1]) + random.nextLong(-200, 200);
                path[i] = random.nextInt(4) == 0
                        ? Samples.anyPoint(random)
                        : Point.of(Point.edge(path[i - 1]), Math.clamp(offset, 0, Integer.MAX_VALUE));
            }
            Arrays.fill(path, 0, round % 2 * random.nextInt(path.length + 1), path[0]);
            ByteWriter out = new ByteWriter(0);
            WindowCodec.write(path, 0, path.length, round, out);
            ByteReader in = new ByteReader(Arrays.copyOf(out.array(), out.size() + WindowCodec.SLACK));
            long[] read = new long[path.length];
            assertThat(WindowCodec.read(in, read)).isEqualTo(round);
            assertThat(read).isEqualTo(path);
            assertThat(in.skip(0)).isEqualTo(out.size());
        }
    }
}
