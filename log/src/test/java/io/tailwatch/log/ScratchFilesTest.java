package io.tailwatch.log;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.paths.Scratch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScratchFilesTest {
    private record Kept(byte[] bytes, Scratch.Copy copy) {}

    private final SplittableRandom random = new SplittableRandom(1);
    private final ArrayDeque<Kept> kept = new ArrayDeque<>();
    private final List<FileChannel> opened = new ArrayList<>();
    private boolean full;
    private long free = 1L << 40;

    @TempDir
    Path folder;

    @Test
    void usesItsFilesAgainAndFollowsTheFleetsSize() {
        var scratch = new ScratchFiles(this::open, this::disk);
        for (int size : new int[] {5000, 50_000, 8192}) {
            IntStream.range(0, 100).forEach(_ -> tick(scratch, size));
            int files = opened.size();
            IntStream.range(0, 200).forEach(_ -> tick(scratch, size));
            assertThat(opened).hasSize(files);
            assertThat(diskBytes()).isLessThan(2 * 40L * (size + 4096));
        }
        releaseAll();
    }

    @Test
    void aDiskThatFailsCostsOnlyHeapAndOnlyMeanwhile() throws IOException {
        var scratch = new ScratchFiles(this::open, this::disk);
        for (int round = 0; round < 30; round++) {
            for (int left = random.nextInt(1, 50); left > 0; left--) {
                tick(scratch, random.nextInt(4096, 30_000));
            }
            full = true;
            for (FileChannel channel : opened) {
                channel.close();
            }
            for (int attempt = 0; attempt < 3; attempt++) {
                assertThat(scratch.copy(new byte[10_000])).isNull();
            }
            full = false;
        }
        kept.forEach(ScratchFilesTest::checkAndRelease);
    }

    @Test
    void leavesTheLastOfTheDiskToTheLogButGoesOnInTheRoomThatItHas() {
        var scratch = new ScratchFiles(this::open, this::disk);
        IntStream.range(0, 100).forEach(_ -> tick(scratch, 10_000));
        free = 100 << 20;
        IntStream.range(0, 100).forEach(_ -> tick(scratch, 10_000));
        assertThat(new ScratchFiles(this::open, this::disk).copy(new byte[10_000]))
                .isNull();
        releaseAll();
    }

    @Test
    void leavesNoFileBehindAndMakesNoneForASmallShard() {
        var scratch = new ScratchFiles(folder.resolve("scratch"));
        assertThat(scratch.copy(new byte[4095])).isNull();
        tick(scratch, 10_000);
        assertThat(folder).isEmptyDirectory();
        releaseAll();
    }

    private void tick(Scratch scratch, int size) {
        byte[] bytes = new byte[size];
        random.nextBytes(bytes);
        kept.add(new Kept(bytes, Objects.requireNonNull(scratch.copy(bytes))));
        if (kept.size() > 40) {
            checkAndRelease(kept.removeFirst());
        }
    }

    private void releaseAll() {
        kept.forEach(ScratchFilesTest::checkAndRelease);
        assertThat(opened).noneMatch(FileChannel::isOpen);
        assertThat(diskBytes()).isZero();
    }

    private static void checkAndRelease(Kept oldest) {
        assertThat(oldest.copy.bytes().asByteBuffer()).isEqualTo(ByteBuffer.wrap(oldest.bytes));
        oldest.copy.release().run();
    }

    private FileChannel open() throws IOException {
        if (full) {
            throw new IOException("No space left on device");
        }
        opened.add(FileChannel.open(folder.resolve("file-" + opened.size()), CREATE_NEW, READ, WRITE));
        return opened.getLast();
    }

    private DiskWatch.Disk disk() {
        return new DiskWatch.Disk(free, 1L << 40);
    }

    private long diskBytes() {
        return IntStream.range(0, opened.size())
                .mapToLong(file -> folder.resolve("file-" + file).toFile().length())
                .sum();
    }
}
