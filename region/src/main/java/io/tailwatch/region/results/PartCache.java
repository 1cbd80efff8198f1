package io.tailwatch.region.results;

import io.tailwatch.model.Schedule;
import io.tailwatch.paths.store.Scratch;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The parts that a server holds, within its {@link ResultSpace}. The oldest go from the heap to scratch files, and are
 * dropped if those are full or cannot keep up. Used on the store's loop.
 */
final class PartCache {
    /** Without deadlines ticks can pass faster than a subscriber reads them, so any stays this long if it fits. */
    private static final Duration YOUTH = Duration.ofSeconds(30);

    /** Reads wait behind a move, so after this long what is in the files is as good as lost. */
    private static final Duration HUNG = Duration.ofSeconds(5);

    /** Each costs a little heap. */
    private static final int MOST_IN_FILES = 8192;

    /** A stream that resumes at the oldest promised tick may wait so long for its turn. */
    private static final int SLACK_TICKS = 15;

    private final Platform platform;
    private final Loop loop;

    /** It may wait for the disk. Its tasks run in order, so no room is given back before a read of it has ended. */
    private final Loop files;

    private final ResultSpace space;
    private final NavigableMap<Long, List<Part>> byTick = new TreeMap<>();

    // Each in order of arrival.
    private final SequencedSet<Part> onHeap = new LinkedHashSet<>();
    private final SequencedSet<Part> inFiles = new LinkedHashSet<>();
    private final SequencedSet<Part> unmoved = new LinkedHashSet<>();

    private volatile boolean moving;
    private volatile long movingSinceNanos;
    private long mostFileBytes = Long.MAX_VALUE;
    private long newestTick;

    /** It counts as short of room until it holds a tick after this one. */
    private long shortThroughTick = -1;

    private volatile boolean shortOfRoom;
    private volatile long heapBytes;
    private volatile long fileBytes;

    PartCache(Platform platform, Loop loop, ResultSpace space) {
        this.platform = platform;
        this.loop = loop;
        this.space = space;
        files = platform.newDiskLoop("result-files");
    }

    List<Part> at(long tick) {
        return byTick.getOrDefault(tick, List.of());
    }

    /** {@link Long#MAX_VALUE} if it holds none. */
    long firstTickFrom(long tick) {
        return Objects.requireNonNullElse(byTick.ceilingKey(tick), Long.MAX_VALUE);
    }

    /** Those that a reconnect is promised, newest first. */
    List<Part> resumable() {
        long oldest = byTick.isEmpty() ? 0 : byTick.lastKey() - Schedule.RESUMABLE_TICKS;
        return byTick.tailMap(oldest, true).reversed().values().stream()
                .flatMap(List::stream)
                .toList();
    }

    void add(Part part) {
        part.storedNanos = platform.nanos();
        newestTick = Math.max(newestTick, part.label.tick());
        byTick.computeIfAbsent(part.label.tick(), _ -> new ArrayList<>(2)).add(part);
        enter(part);
        unmoved.add(part);
        for (SequencedSet<Part> parts : List.of(inFiles, onHeap)) {
            while (!parts.isEmpty()
                    && parts.getFirst().label.tick() < part.label.tick() - Schedule.KEPT_TICKS
                    && part.storedNanos - parts.getFirst().storedNanos > YOUTH.toNanos()) {
                drop(parts.getFirst());
            }
        }
        noteShortage();
        while (heapIsOver(space.heapBytes())) {
            drop(onHeap.getFirst());
        }
        moveOldest();
    }

    /** Gives the reader the parts' results: through that executor if they are few and on the heap, or else on the files' thread. */
    void read(List<Part> parts, Executor ifOnHeap, Consumer<List<PackedResults>> reader) {
        List<PackedResults> results = parts.stream().map(part -> part.results).toList();
        if (searchesIn(parts) <= ResultSpace.ALWAYS_KEPT && results.stream().allMatch(PackedResults::isOnHeap)) {
            ifOnHeap.execute(() -> reader.accept(results));
        } else {
            files.execute(() -> reader.accept(results));
        }
    }

    /** Small searches stay on the heap, and must not count as much as the large ones that may follow them. */
    private boolean heapIsOver(long bytes) {
        return heapBytes > bytes
                && searchesIn(onHeap) > ResultSpace.ALWAYS_KEPT
                && (double) heapBytes > ResultSpace.ALWAYS_KEPT * largestSearchBytes();
    }

    private double largestSearchBytes() {
        return onHeap.stream()
                .mapToDouble(part -> (double) part.results.heapBytes()
                        / Math.max(part.label.share(), 1.0 / ResultOutlet.MOST_FULL_PARTS))
                .max()
                .orElse(0);
    }

    private static double searchesIn(Collection<Part> parts) {
        return parts.stream().mapToDouble(part -> part.label.share()).sum();
    }

    /** Starts at a quarter of the heap's share, so that the rest can absorb a slow disk. */
    private void moveOldest() {
        if (moving || heapBytes <= space.heapBytes() / 4 || searchesIn(unmoved) <= 2) {
            return;
        }
        movingSinceNanos = platform.nanos();
        moving = true;
        Part part = unmoved.removeFirst();
        byte[] records = part.results.toArray();
        files.execute(() -> {
            Scratch.Copy copy = copyOf(records);
            long room = space.fileBytes().applyAsLong(fileBytes);
            loop.execute(() -> {
                moving = false;
                mostFileBytes = room;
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
            files.execute(copy::release);
            return;
        }
        leave(part);
        part.results = new PackedResults(copy);
        enter(part);
        noteShortage();
        while (fileBytes > mostFileBytes
                || inFiles.size() > MOST_IN_FILES
                || (fileBytes > space.spareFileBytes() && isSpare(inFiles.getFirst()))) {
            drop(inFiles.getFirst());
        }
    }

    private boolean isSpare(Part part) {
        return part.label.tick() < newestTick - Schedule.RESUMABLE_TICKS - SLACK_TICKS;
    }

    /** It says so at three quarters of its room, so that others have made their copies before it drops one. */
    private void noteShortage() {
        boolean heapFills = heapIsOver(space.heapBytes() / 4 * 3);
        boolean filesFill = fileBytes > mostFileBytes / 4 * 3 || inFiles.size() > MOST_IN_FILES / 4 * 3;
        if ((heapFills && isResumable(onHeap.getFirst())) || (filesFill && isResumable(inFiles.getFirst()))) {
            shortThroughTick = newestTick + Schedule.RESUMABLE_TICKS;
        }
        shortOfRoom = newestTick <= shortThroughTick;
    }

    /** Whether a part is on its way to a file. */
    boolean isMoving() {
        return moving;
    }

    private boolean isResumable(Part part) {
        return part.label.tick() >= newestTick - Schedule.RESUMABLE_TICKS;
    }

    /** Whether it can be trusted with every part that a reconnect is promised. */
    boolean keepsAll() {
        return !isShort() && space.scratch().damage().isEmpty();
    }

    private boolean isShort() {
        return shortOfRoom || (moving && platform.nanos() - movingSinceNanos > HUNG.toNanos());
    }

    /** On any thread. */
    Stream<String> problems() {
        String shortage = "the disk is too full or too slow for a minute of results, so other servers keep this one's";
        return Stream.concat(space.scratch().problems(), Stream.of(shortage).filter(_ -> isShort()));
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
        byTick.computeIfPresent(part.label.tick(), (_, parts) -> parts.remove(part) && parts.isEmpty() ? null : parts);
        if (!part.results.isOnHeap()) {
            files.execute(part.results.bytes()::release);
        }
    }

    long heapBytes() {
        return heapBytes;
    }

    long fileBytes() {
        return fileBytes;
    }
}
