package io.tailwatch.roads.distance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.roads.GraphFolder;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    private Path mapped() {
        return root.resolve("cache/tailwatch")
                .resolve(GraphFolder.fingerprint(folder))
                .resolve(file.getFileName());
    }

    private Object identity() throws IOException {
        return Files.readAttributes(mapped(), BasicFileAttributes.class).fileKey();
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

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void nothingDoneToTheGraphFolderReachesAnOpenIndex(boolean withCache) throws IOException {
        Path other = root.resolve("other");
        GraphFolder.write(TestGraphs.random(4, 1500), other);
        RoadIndexes.open(other, GraphFolder.fingerprint(other), root.resolve("other-cache"));
        if (!withCache) {
            Files.createFile(root.resolve("cache"));
        }
        List<RoadIndex> running = List.of(open(), open());
        MemorySegment parsed = GraphFolder.read(folder).image();

        for (Path target : filesIn(folder)) {
            Files.write(target, Files.readAllBytes(other.resolve(folder.relativize(target))));
        }
        assertIntact(running, parsed);
        for (Path target : filesIn(folder)) {
            Files.write(target, new byte[0]);
        }
        assertIntact(running, parsed);
        for (Path target : filesIn(folder)) {
            Files.delete(target);
        }
        assertIntact(running, parsed);
    }

    private static void assertIntact(List<RoadIndex> running, MemorySegment graph) {
        for (RoadIndex index : running) {
            assertThat(index.graph().image().isMapped()).isTrue();
            assertThat(index.graph().image().mismatch(graph)).isEqualTo(-1);
            DistancesTest.assertExact(index, 1);
        }
    }

    private static List<Path> filesIn(Path top) throws IOException {
        try (Stream<Path> all = Files.walk(top)) {
            return all.filter(Files::isRegularFile).toList();
        }
    }

    private void emptyTheCache() throws IOException {
        for (Path cached : filesIn(root.resolve("cache"))) {
            Files.delete(cached);
        }
    }

    @Test
    void anIndexThatCameWithTheGraphIsNotBuiltAgain() throws IOException {
        open();
        emptyTheCache();
        var sections = IndexCache.INDEX.load(folder, root.resolve("cache"), GraphFolder.fingerprint(folder), _ -> {
            throw new AssertionError("built again");
        });
        assertThat(sections).containsKey(Section.LABELS);
    }

    @Test
    void theCacheDropsTheGraphsThatWereOpenedLongestAgo() throws IOException {
        Path top = root.resolve("cache/tailwatch");
        for (int age = 0; age < 4; age++) {
            Path entry = Files.createDirectories(top.resolve(String.valueOf(age).repeat(32)));
            Files.write(entry.resolve("roads-v1.bin"), new byte[100]);
            Files.setLastModifiedTime(entry, FileTime.fromMillis(1_000_000 - 1000 * age));
        }
        Files.write(top.resolve("classes.jsa"), new byte[1000]);
        IndexCache.trim(top.resolve("3".repeat(32)), 250);
        assertThat(filesIn(top).stream()
                        .map(kept -> top.relativize(kept).toString().charAt(0)))
                .containsExactlyInAnyOrder('0', '1', '3', 'c');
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
            for (Path copy : List.of(file, mapped())) {
                Files.delete(copy);
                Files.write(copy, bytes);
            }
            Files.writeString(file.resolveSibling(file.getFileName() + ".part"), "left by a build that was killed");
            open();
            assertThat(Arrays.mismatch(Files.readAllBytes(file), sound)).isEqualTo(-1);
            assertThat(Arrays.mismatch(Files.readAllBytes(mapped()), sound)).isEqualTo(-1);
        }
    }

    @Test
    void theCachedGraphEqualsTheFilesEvenAfterDamage() throws IOException {
        MemorySegment parsed = GraphFolder.read(folder).image();
        assertThat(open().graph().image().mismatch(parsed)).isEqualTo(-1);
        Path image = mapped().resolveSibling("graph-v5.bin");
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
        Files.delete(file.resolveSibling("graph-v5.bin"));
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
        assertThat(mapped()).exists();
    }

    @Test
    void theTemporaryFolderServesWhenNothingElseCanBeWritten() throws IOException {
        Files.createFile(folder.resolve("index"));
        Files.createFile(root.resolve("cache"));
        DistancesTest.assertExact(open(), 1);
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
                            folder.toString(),
                            root.resolve("cache").toString())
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
                            () -> DistancesTest.assertExact(
                                    RoadIndexes.open(
                                            Path.of(args[0]),
                                            GraphFolder.fingerprint(Path.of(args[0])),
                                            Path.of(args[1])),
                                    seed),
                            Thread.ofPlatform()::start))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }
}
