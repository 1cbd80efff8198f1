package io.tailwatch.region.results;

import io.tailwatch.model.Schedule;
import io.tailwatch.paths.Scratch;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import io.tailwatch.runtime.Priority;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * A region's results within its {@link ResultSpace}. The oldest go from the heap to scratch files, and are dropped if
 * those are full or cannot keep up: any of them can be computed again. Used on the store's loop.
 */
final class Archive {
    /** Without deadlines ticks can pass faster than a subscriber reads them, so any stays this long if it fits. */
    private static final Duration YOUTH = Duration.ofSeconds(30);

    /** So many stay whatever their size: the tick that is being delivered, and the next or one that is computed again. */
    private static final int ALWAYS_KEPT = 2;

    /** Each costs a little heap. */
    private static final int MOST_IN_FILES = 4096;

    /** The results of one search. */
    static final class Part {
        final long tick;
        final long serial;
        final ResultReply.@Nullable Coverage complete;
        final long storedNanos;
        PackedResults results;
        private Scratch.@Nullable Copy copy;
        private int holders = 1;

        private Part(
                long tick,
                long serial,
                ResultReply.@Nullable Coverage complete,
                long storedNanos,
                PackedResults results) {
            this.tick = tick;
            this.serial = serial;
            this.complete = complete;
            this.storedNanos = storedNanos;
            this.results = results;
        }
    }

    private final Platform platform;
    private final Loop loop;
    private final ResultSpace space;
    private final Map<Long, List<Part>> byTick = new HashMap<>();

    // Each oldest first.
    private final SequencedSet<Part> onHeap = new LinkedHashSet<>();
    private final SequencedSet<Part> inFiles = new LinkedHashSet<>();

    private final SequencedSet<Part> unmoved = new LinkedHashSet<>();

    private long serial;
    private boolean moving;
    private volatile long heapBytes;
    private volatile long fileBytes;

    Archive(Platform platform, Loop loop, ResultSpace space) {
        this.platform = platform;
        this.loop = loop;
        this.space = space;
    }

    /** Oldest first. */
    List<Part> at(long tick) {
        return byTick.getOrDefault(tick, List.of());
    }

    void add(long tick, PackedResults results, ResultReply.@Nullable Coverage complete) {
        Part part = new Part(tick, ++serial, complete, platform.nanos(), results);
        byTick.computeIfAbsent(tick, _ -> new ArrayList<>(1)).add(part);
        enter(part);
        unmoved.add(part);
        while (heapBytes > space.heapBytes() && onHeap.size() > ALWAYS_KEPT) {
            drop(onHeap.getFirst());
        }
        moveOldest();
    }

    void expire(long liveTick) {
        for (SequencedSet<Part> parts : List.of(inFiles, onHeap)) {
            while (!parts.isEmpty()
                    && parts.getFirst().tick < liveTick - Schedule.KEPT_TICKS
                    && platform.nanos() - parts.getFirst().storedNanos > YOUTH.toNanos()) {
                drop(parts.getFirst());
            }
        }
    }

    /** One of them has been found damaged. */
    void dropFiles() {
        List.copyOf(inFiles).forEach(this::drop);
    }

    /** Starts at a quarter of the heap's share, so that the rest can absorb a slow disk. */
    private void moveOldest() {
        if (moving || heapBytes <= space.heapBytes() / 4 || unmoved.size() < 2) {
            return;
        }
        moving = true;
        Part part = unmoved.removeFirst();
        byte[] records = part.results.heapRecords();
        platform.workers(Priority.CATCHING_UP).execute(() -> {
            Scratch.Copy copy = copyOf(records);
            loop.execute(() -> {
                moving = false;
                if (copy != null) {
                    moved(part, copy);
                }
                moveOldest();
            });
        });
    }

    /** What the disk refuses stays within the heap's share, or is dropped. */
    private Scratch.@Nullable Copy copyOf(byte[] records) {
        try {
            return space.scratch().copy(records);
        } catch (UncheckedIOException refused) {
            return null;
        }
    }

    private void moved(Part part, Scratch.Copy copy) {
        if (!onHeap.contains(part)) {
            platform.workers(Priority.CATCHING_UP).execute(copy::release);
            return;
        }
        leave(part);
        part.results = new PackedResults(part.results.firstIds(), part.results.starts(), copy);
        part.copy = copy;
        enter(part);
        while (fileBytes > space.fileBytes() || inFiles.size() > MOST_IN_FILES) {
            drop(inFiles.getFirst());
        }
    }

    private void enter(Part part) {
        (part.results.isOnHeap() ? onHeap : inFiles).add(part);
        count(part.results, 1);
    }

    private void leave(Part part) {
        (part.results.isOnHeap() ? onHeap : inFiles).remove(part);
        count(part.results, -1);
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop writes.
    private void count(PackedResults results, int sign) {
        heapBytes += sign * results.heapBytes();
        fileBytes += sign * results.fileBytes();
    }

    private void drop(Part part) {
        leave(part);
        unmoved.remove(part);
        byTick.computeIfPresent(part.tick, (_, parts) -> parts.remove(part) && parts.isEmpty() ? null : parts);
        letGo(part);
    }

    /** Keeps a part's room in a file from being used again, while a worker reads it. */
    void hold(Part part) {
        part.holders++;
    }

    void letGo(Part part) {
        if (--part.holders == 0 && part.copy != null) {
            platform.workers(Priority.CATCHING_UP).execute(part.copy::release);
        }
    }

    long heapBytes() {
        return heapBytes;
    }

    long fileBytes() {
        return fileBytes;
    }
}
