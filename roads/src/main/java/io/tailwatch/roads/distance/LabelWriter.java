package io.tailwatch.roads.distance;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Derives {@link HubLabels} from a {@link Hierarchy}, top down. A junction inherits its upward neighbours' hubs, and
 * drops each one that it reaches as quickly through a more important hub, which then covers the same pairs.
 */
final class LabelWriter {
    /** Labels held on the heap at once. */
    private static final int BATCH = 4096;

    /** Labels stop being full only between bands. */
    private static final int WIDEST_BAND = 1 << 18;

    /** Hubs in order of rank. */
    private record Label(int[] hubs, long[] distances) {}

    private final Hierarchy hierarchy;
    private final Tiles tiles;
    private final Store store;
    private final List<List<int[]>> bands;
    private final int[] ranks;
    private HubLabels labels;
    private long linesWritten;
    private long longest;

    private LabelWriter(Hierarchy hierarchy, Tiles tiles, Store store) {
        this.tiles = tiles;
        this.hierarchy = hierarchy;
        this.store = store;
        bands = bands(hierarchy);
        int[] byRank = bands.stream()
                .flatMapToInt(band -> band.stream().flatMapToInt(Arrays::stream).sorted())
                .toArray();
        ranks = new int[byRank.length];
        for (int rank = 0; rank < byRank.length; rank++) {
            ranks[byRank[rank]] = rank;
        }
        MemorySegment directory =
                store.allocate(Section.LABEL_DIRECTORY, HubLabels.directoryBytes(tiles.handleLimit()));
        labels = new HubLabels(directory, store.allocate(Section.LABELS, 0), byRank.length);
    }

    /** Labels are full until they have taken {@code fullBytes}. */
    static void write(Hierarchy hierarchy, Tiles tiles, long fullBytes, Store store) {
        new LabelWriter(hierarchy, tiles, store).writeAll(fullBytes);
    }

    /**
     * The rounds from the top, cut into batches, which are gathered in ever larger bands. Within a band ranks go by place. So a label's
     * ranks lie in a few clusters, and a table by rank is read in few cache lines.
     */
    private static List<List<int[]>> bands(Hierarchy hierarchy) {
        List<List<int[]>> bands = new ArrayList<>();
        int count = 0;
        int bandEnd = 0;
        for (int[] round : hierarchy.roundsFromTop()) {
            for (int first = 0; first < round.length; first += BATCH) {
                if (count >= bandEnd) {
                    bands.add(new ArrayList<>());
                    bandEnd = count + Math.min(3 * count, WIDEST_BAND);
                }
                bands.getLast().add(Arrays.copyOfRange(round, first, Math.min(first + BATCH, round.length)));
                count += bands.getLast().getLast().length;
            }
        }
        return bands;
    }

    private void writeAll(long fullBytes) {
        BuildPool<Hubs> pool = new BuildPool<>(Hubs::new);
        int written = 0;
        for (List<int[]> band : bands) {
            if (written < labels.fullCount() && linesWritten * LabelLines.BYTES > fullBytes) {
                labels = new HubLabels(labels.directory(), labels.lines(), written);
            }
            for (int[] junctions : band) {
                written += junctions.length;
                Label[] batch = new Label[junctions.length];
                pool.forEach(batch.length, (hubs, i) -> batch[i] = label(junctions[i], hubs));
                for (int i = 0; i < batch.length; i++) {
                    append(junctions[i], batch[i]);
                }
            }
        }
        labels.putHeader(longest);
        store.allocate(Section.LABELS, linesWritten * LabelLines.BYTES);
    }

    private void append(int junction, Label label) {
        int[] packed = LabelLines.pack(label.hubs(), label.distances());
        long end = linesWritten + HubLabels.room(packed, label.distances());
        if (end * LabelLines.BYTES > labels.lines().byteSize()) {
            MemorySegment larger = store.allocate(Section.LABELS, (end + end / 2) * LabelLines.BYTES);
            labels = new HubLabels(labels.directory(), larger, labels.fullCount());
        }
        labels.put(ranks[junction], tiles.handle(junction), linesWritten, packed, label.distances());
        linesWritten = end;
        for (long distance : label.distances()) {
            longest = Math.max(longest, distance);
        }
    }

    private Label label(int junction, Hubs hubs) {
        boolean full = ranks[junction] < labels.fullCount();
        IntPredicate standsForMore = hub -> !full && hub < labels.fullCount();
        hubs.clear();
        long[] arcs = hierarchy.upwardArcs(junction);
        for (int at = 0; at < arcs.length; at += Arcs.STRIDE) {
            int above = ranks[Arcs.head(arcs, at)];
            if (standsForMore.test(above)) {
                hubs.lower(above, Arcs.length(arcs, at));
            } else {
                labels.spread(labels.ofRank(above), Arcs.length(arcs, at), hubs);
            }
        }
        int[] kept = Arrays.stream(hubs.sortedRanks())
                .filter(standsForMore.or(hub -> !covered(hub, hubs)))
                .toArray();
        Label label = new Label(kept, Arrays.stream(kept).mapToLong(hubs::get).toArray());
        return withSelf(full ? label : withoutNeedlessFullHubs(label, hubs), ranks[junction]);
    }

    private boolean covered(int hub, Hubs hubs) {
        long direct = hubs.get(hub);
        return labels.meet(labels.ofRank(hub), hubs, hub, direct) <= direct;
    }

    /** Drops each hub with a full label that a nearer, kept one reaches as quickly, and so stands for. */
    private Label withoutNeedlessFullHubs(Label label, Hubs hubs) {
        int[] order = IntStream.range(0, label.hubs().length).toArray();
        IntArrays.mergeSort(order, (a, b) -> Long.compare(label.distances()[a], label.distances()[b]));
        hubs.clear();
        IntArrayList kept = new IntArrayList();
        for (int i : order) {
            int hub = label.hubs()[i];
            if (hub >= labels.fullCount()) {
                kept.add(i);
            } else if (labels.meet(labels.ofRank(hub), hubs) > label.distances()[i]) {
                kept.add(i);
                labels.spread(labels.ofRank(hub), label.distances()[i], hubs);
            }
        }
        kept.sort(null);
        return new Label(
                kept.intStream().map(i -> label.hubs()[i]).toArray(),
                kept.intStream().mapToLong(i -> label.distances()[i]).toArray());
    }

    private static Label withSelf(Label label, int rank) {
        IntArrayList hubs = new IntArrayList(label.hubs());
        LongArrayList distances = new LongArrayList(label.distances());
        int place = ~Arrays.binarySearch(label.hubs(), rank);
        hubs.add(place, rank);
        distances.add(place, 0);
        return new Label(hubs.toIntArray(), distances.toLongArray());
    }
}
