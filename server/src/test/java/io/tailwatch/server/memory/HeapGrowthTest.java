package io.tailwatch.server.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.runtime.ThreadPlatform;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class HeapGrowthTest {
    /** Makes the collector add far more than is ever used, and ends once all of that is resident. */
    static final class Grower {
        private static final byte[] KEPT = new byte[20 << 20];

        private Grower() {}

        public static void main(String[] none) throws IOException, InterruptedException {
            HeapGrowth.follow(new ThreadPlatform(1), () -> true, 0);
            System.gc();
            System.exit(Resident.reaches(15L * KEPT.length, 30) ? 0 : 1);
        }
    }

    /** Its heap has its whole size from the start, and its cores are never free. */
    static final class Busy {
        private Busy() {}

        public static void main(String[] none) throws IOException, InterruptedException {
            HeapGrowth.follow(new ThreadPlatform(1), () -> false, 300 << 20);
            System.exit(Resident.reaches(300 << 20, 120) ? 0 : 1);
        }
    }

    /** Has a large heap, and expects no load. */
    static final class Small {
        private Small() {}

        public static void main(String[] none) throws IOException, InterruptedException {
            HeapGrowth.follow(new ThreadPlatform(1), () -> true, 0);
            boolean hasMargins = Resident.reaches(Runtime.getRuntime().totalMemory() / 32, 120);
            Thread.sleep(2000);
            System.exit(hasMargins && Resident.bytes() < Runtime.getRuntime().totalMemory() / 16 ? 0 : 1);
        }
    }

    private static final class Resident {
        static boolean reaches(long wanted, int seconds) throws IOException, InterruptedException {
            for (int look = 0; look < 20 * seconds && bytes() < wanted; look++) {
                Thread.sleep(50);
            }
            return bytes() >= wanted;
        }

        static long bytes() throws IOException {
            return Long.parseLong(Files.readString(Path.of("/proc/self/status"))
                            .replaceFirst("(?s).*RssAnon:\\s*(\\d+).*", "$1"))
                    << 10;
        }
    }

    /** Fails if the heap grows under the load that it was made for. */
    static final class Loaded {
        private static final byte[][] KEPT = new byte[2500][];

        private Loaded() {}

        public static void main(String[] none) {
            InitialHeap.growTo(1200 << 20);
            long before = Runtime.getRuntime().totalMemory();
            Arrays.setAll(KEPT, _ -> new byte[100_000]);
            System.gc();
            System.exit(Runtime.getRuntime().totalMemory() > before ? 1 : 0);
        }
    }

    /** Exits with the nice level of the thread that marks. */
    static final class Marker {
        private Marker() {}

        public static void main(String[] none) throws IOException {
            Marking.yieldToMatching();
            try (Stream<Path> tasks = Files.list(Path.of("/proc/self/task"))) {
                for (Path task : tasks.toList()) {
                    String[] stat = Files.readString(task.resolve("stat")).split("\\) ", -1);
                    if (stat[0].endsWith("G1 Conc#0")) {
                        System.exit(Integer.parseInt(stat[1].split(" ", -1)[16]));
                    }
                }
            }
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void markingYieldsToMatching() throws IOException, InterruptedException {
        assertThat(exitOf(Marker.class, 400)).isGreaterThanOrEqualTo(10);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void whatTheCollectorAddsBecomesResidentUnused() throws IOException, InterruptedException {
        assertThat(exitOf(Grower.class, 400)).isZero();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void theHeapThatTheJvmStartsWithIsTouchedTooEvenUnderLoad() throws IOException, InterruptedException {
        assertThat(exitOf(Busy.class, 400, 400)).isZero();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aSmallServerTouchesOnlyWhatItsNextPauseMayNeed() throws IOException, InterruptedException {
        assertThat(exitOf(Small.class, 4000, 4000)).isZero();
    }

    @Test
    void aNewHeapHasTheFreeRoomThatItsLoadWillNeed() throws IOException, InterruptedException {
        assertThat(exitOf(Loaded.class, 1000)).isZero();
    }

    private static int exitOf(Class<?> program, int heapMegabytes) throws IOException, InterruptedException {
        return exitOf(program, 64, heapMegabytes);
    }

    private static int exitOf(Class<?> program, int firstMegabytes, int heapMegabytes)
            throws IOException, InterruptedException {
        Process grower = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-XX:+UseG1GC",
                        "-Xms" + firstMegabytes + "m",
                        "-Xmx" + heapMegabytes + "m",
                        "-Xmn16m",
                        "-XX:MinHeapFreeRatio=95",
                        "-XX:MaxHeapFreeRatio=100",
                        "-cp",
                        System.getProperty("java.class.path"),
                        program.getName())
                .start();

        return grower.waitFor();
    }
}
