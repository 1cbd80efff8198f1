package io.tailwatch.roads.distance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.model.BadInputException;
import io.tailwatch.roads.GraphFolder;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IndexCacheTest {
    @TempDir
    Path root;

    private Path folder;
    private Path file;

    @BeforeEach
    void writeGraph() {
        folder = root.resolve("graph");
        file = folder.resolve("index/roads-v" + IndexFile.VERSION + ".bin");
        GraphFolder.write(TestGraphs.random(3, 900), folder);
    }

    private RoadIndex open() {
        return RoadIndexes.open(folder, GraphFolder.fingerprint(folder), root.resolve("cache"));
    }

    private Object identity() throws IOException {
        return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
    }

    @Test
    void aSecondOpenReusesTheFile() throws IOException {
        RoadIndex first = open();
        Object built = identity();
        DistancesTest.assertExact(open(), 1);
        assertThat(identity()).isEqualTo(built);
        DistancesTest.assertExact(first, 2);
    }

    @Test
    void aChangedGraphGetsANewIndexAndTheOldOneKeepsWorking() {
        RoadIndex old = open();
        GraphFolder.write(TestGraphs.random(4, 900), folder);
        DistancesTest.assertExact(open(), 1);
        DistancesTest.assertExact(old, 1);
    }

    @Test
    void aDamagedFileIsRebuiltByteForByte() throws IOException {
        open();
        byte[] sound = Files.readAllBytes(file);
        List<byte[]> damaged = new ArrayList<>();
        for (int length : new int[] {0, 100, sound.length / 2, sound.length - 1, sound.length + 1}) {
            damaged.add(Arrays.copyOf(sound, length));
        }
        for (int at : new int[] {0, 8, 16, 24, sound.length / 2, sound.length - 1}) {
            damaged.add(sound.clone());
            damaged.getLast()[at] ^= 1;
        }
        for (byte[] bytes : damaged) {
            Files.delete(file);
            Files.write(file, bytes);
            Files.writeString(file.resolveSibling(file.getFileName() + ".part"), "left by a build that was killed");
            open();
            assertThat(Arrays.mismatch(Files.readAllBytes(file), sound)).isEqualTo(-1);
        }
    }

    @Test
    void theCachedGraphEqualsTheFilesEvenAfterDamage() throws IOException {
        MemorySegment parsed = GraphFolder.read(folder).image();
        assertThat(open().graph().image().mismatch(parsed)).isEqualTo(-1);
        Path image = file.resolveSibling("graph-v1.bin");
        byte[] damaged = Files.readAllBytes(image);
        damaged[damaged.length / 2] ^= 1;
        Files.delete(image);
        Files.write(image, damaged);
        Object index = identity();

        assertThat(open().graph().image().mismatch(parsed)).isEqualTo(-1);
        assertThat(identity()).isEqualTo(index);
    }

    @Test
    void anIndexServesWhereNoImageCanBeWritten() throws IOException {
        open();
        Files.delete(file.resolveSibling("graph-v1.bin"));
        Files.delete(file.resolveSibling("lock"));
        Files.createDirectory(file.resolveSibling("lock"));

        DistancesTest.assertExact(open(), 1);
    }

    @Test
    void anotherVersionsFileIsRemoved() throws IOException {
        Path old =
                Files.createFile(Files.createDirectory(folder.resolve("index")).resolve("roads-v0.bin"));
        open();
        assertThat(old).doesNotExist();
    }

    @Test
    void theUsersCacheServesWhenTheFolderCannotHoldAnIndex() throws IOException {
        Files.createFile(folder.resolve("index"));
        DistancesTest.assertExact(open(), 1);
        assertThat(root.resolve("cache/tailwatch")
                        .resolve(GraphFolder.fingerprint(folder))
                        .resolve(file.getFileName()))
                .exists();
    }

    @Test
    void havingNowhereToWriteNamesThePlace() throws IOException {
        Files.createFile(folder.resolve("index"));
        Files.createFile(root.resolve("cache"));
        assertThatThrownBy(this::open)
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(root.resolve("cache").toString());
    }

    @Test
    void processesThatStartTogetherBuildOnce() throws Exception {
        List<Process> processes = new ArrayList<>();
        for (int i = 0; i < 3; i++) {
            processes.add(new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "--add-modules=jdk.incubator.vector",
                            "-cp",
                            System.getProperty("java.class.path"),
                            Opener.class.getName(),
                            folder.toString())
                    .redirectErrorStream(true)
                    .start());
        }
        int builds = 0;
        for (Process process : processes) {
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            assertThat(process.waitFor()).as(output).isZero();
            builds += output.contains("Building the road index") ? 1 : 0;
        }
        assertThat(builds).isEqualTo(1);
    }

    static final class Opener {
        private Opener() {}

        static void main(String[] args) {
            IntStream.range(0, 2)
                    .mapToObj(seed -> CompletableFuture.runAsync(
                            () -> DistancesTest.assertExact(RoadIndexes.open(Path.of(args[0])), seed),
                            Thread.ofPlatform()::start))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }
}
