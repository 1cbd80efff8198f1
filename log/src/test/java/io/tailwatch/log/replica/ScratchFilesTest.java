package io.tailwatch.log.replica;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.paths.store.Scratch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import jdk.jfr.consumer.RecordingStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScratchFilesTest {
    private record Kept(byte[] bytes, Scratch.Copy copy) {}

    private final SplittableRandom random = new SplittableRandom(1);
    private final ArrayDeque<Kept> kept = new ArrayDeque<>();
    private final List<FileChannel> opened = new ArrayList<>();
    private boolean full;

    @TempDir
    Path folder;

    @Test
    void usesItsFilesAgainAndFollowsTheFleetsSize() {
        var diskWork = new ArrayList<Runnable>();
        var scratch = new ScratchFiles(diskWork::add, this::open);
        for (int size : new int[] {5000, 50_000, 8192}) {
            IntStream.range(0, 100).forEach(_ -> tick(scratch, size));
            int files = opened.size();
            IntStream.range(0, 200).forEach(_ -> tick(scratch, size));
            assertThat(opened).hasSize(files);
            diskWork.forEach(Runnable::run);
            diskWork.clear();
            assertThat(diskBytes()).isLessThan(2 * 40L * (size + 4096));
        }
        kept.forEach(ScratchFilesTest::checkAndRelease);
        assertThat(diskBytes()).as("a release never waits for the disk").isPositive();
        diskWork.forEach(Runnable::run);
        kept.clear();
        releaseAll();
    }

    @Test
    void aDiskThatFailsSaysSoAndHarmsNoEarlierCopy() throws IOException {
        var scratch = new ScratchFiles(_ -> {}, this::open);
        for (int round = 0; round < 30; round++) {
            for (int left = random.nextInt(1, 50); left > 0; left--) {
                tick(scratch, random.nextInt(4096, 30_000));
            }
            full = true;
            for (FileChannel channel : opened) {
                channel.close();
            }
            for (int attempt = 0; attempt < 3; attempt++) {
                assertThatThrownBy(() -> scratch.copy(new byte[10_000])).isInstanceOf(UncheckedIOException.class);
            }
            full = false;
        }
        kept.forEach(ScratchFilesTest::checkAndRelease);
    }

    @Test
    void aReadGivesWhatWasWrittenOrFailsWhateverHappensToTheFile() throws IOException {
        for (int trial = 0; trial < 60; trial++) {
            var scratch = new ScratchFiles(_ -> {}, this::open);
            kept.clear();
            tick(scratch, 20_000);
            tick(scratch, 20_000);
            FileChannel file = opened.getLast();
            int page = 4096 * random.nextInt(5);
            ByteBuffer wrong = ByteBuffer.allocate(trial % 3 == 2 ? 1 : 4096);
            if (trial % 3 == 1) {
                file.read(wrong, page + file.size() / 2);
            } else if (trial % 3 == 2) {
                page += random.nextInt(4096);
                file.read(wrong, page);
                wrong.put(0, (byte) (wrong.get(0) ^ 1 << random.nextInt(8)));
            }
            file.write(wrong.clear(), page);

            Kept damaged = kept.getFirst();
            ByteBuffer truth = ByteBuffer.wrap(damaged.bytes).order(ByteOrder.LITTLE_ENDIAN);
            assertThat(scratch.damage()).isEmpty();
            for (int at = trial % 7; at < 19_990; at += 7) {
                try {
                    assertThat(damaged.copy.longAt(at)).isEqualTo(truth.getLong(at));
                } catch (Scratch.DamagedException found) {
                    assertThat(scratch.damage()).contains(found);
                }
            }
            assertThat(scratch.damage()).isPresent();
            for (int at = trial % 7; at < 19_800; at += 7) {
                int[] places = {at, at + 4, at + 150};
                long[] values = new long[places.length];
                try {
                    damaged.copy.longsAt(places, places.length, values);
                    assertThat(values)
                            .isEqualTo(IntStream.of(places)
                                    .mapToLong(truth::getLong)
                                    .toArray());
                } catch (Scratch.DamagedException found) {
                    assertThat(scratch.damage()).contains(found);
                }
            }
            assertThatThrownBy(() -> checkAndRelease(damaged)).isInstanceOf(Scratch.DamagedException.class);
            checkAndRelease(kept.getLast());
            file.close();
        }
    }

    /** A page past the file's end faults like one that the disk cannot read. Compiled code may deliver the JVM's error late. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPageThatCannotBeReadCountsAsDamage(boolean whole) throws IOException, InterruptedException {
        var scratch = new ScratchFiles(_ -> {}, this::open);
        tick(scratch, 20_000);
        Scratch.Copy copy = kept.getFirst().copy;
        opened.getLast().truncate(0);

        var answered = new AtomicBoolean();
        Thread.ofPlatform()
                .uncaughtExceptionHandler((_, _) -> {})
                .start(() -> {
                    if (whole) {
                        copy.read(0, new byte[20_000], 0, 20_000);
                    } else {
                        var _ = copy.longAt(5000);
                    }
                    answered.set(true);
                })
                .join();

        assertThat(answered).isFalse();
        assertThat(scratch.damage()).isPresent();
        opened.getLast().close();
    }

    @Test
    void leavesNoFileBehindAndMakesNoneForASmallShard() {
        var scratch = new ScratchFiles(folder.resolve("scratch"), Runnable::run);
        assertThat(scratch.copy(new byte[4095])).isNull();
        tick(scratch, 10_000);
        assertThat(folder).isEmptyDirectory();
        releaseAll();
    }

    @Test
    void syncsEachCopyWithoutWaitingForMore() throws InterruptedException {
        var synced = new Semaphore(0);
        try (var events = new RecordingStream()) {
            events.enable("jdk.FileForce").withoutThreshold();
            events.onEvent(event ->
                    synced.release(String.valueOf(event.getString("path")).startsWith(folder.toString()) ? 1 : 0));
            events.startAsync();
            tick(new ScratchFiles(Runnable::run, this::open), 10_000);
            assertThat(synced.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
        }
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
        byte[] read = new byte[oldest.copy.length()];
        int half = read.length / 2;
        oldest.copy.read(0, read, 0, half);
        oldest.copy.read(half, read, half, read.length - half);
        assertThat(ByteBuffer.wrap(read)).isEqualTo(ByteBuffer.wrap(oldest.bytes));
        oldest.copy.release();
    }

    private FileChannel open() throws IOException {
        if (full) {
            throw new IOException("No space left on device");
        }
        opened.add(FileChannel.open(folder.resolve("file-" + opened.size()), CREATE_NEW, READ, WRITE));
        return opened.getLast();
    }

    private long diskBytes() {
        return IntStream.range(0, opened.size())
                .mapToLong(file -> folder.resolve("file-" + file).toFile().length())
                .sum();
    }
}
