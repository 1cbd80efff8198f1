package io.tailwatch.roads;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import it.unimi.dsi.fastutil.HashCommon;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.DoubleBuffer;
import java.nio.IntBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.Optional;

/**
 * An immutable, undirected road graph. Nodes and edges have dense indexes; the ids that users see are kept beside
 * them. An arc is one end of an edge: a node's arcs are {@code firstArc(node)} up to {@code firstArc(node + 1)}.
 *
 * <p>All of it is one block of memory outside the heap, its {@link #image}, so a server can map it from a file. The
 * image holds the counts of nodes, edges and id slots, then the columns in the order of the fields below.
 */
public final class RoadGraph {
    /** Node columns, by node index. */
    public record Nodes(long[] ids, double[] lats, double[] lons) {}

    /** Edge columns, by edge index; {@code from} and {@code to} are node indexes. */
    public record Edges(int[] ids, int[] from, int[] to, int[] lengthsDm, byte[] oneWay) {
        public Edges(int[] ids, int[] from, int[] to, int[] lengthsDm) {
            this(ids, from, to, lengthsDm, new byte[ids.length]);
        }
    }

    /** A thread's arrays for placing {@link #FETCH} positions. */
    private static final class Lookup {
        final int[] slots = new int[FETCH];
        final int[] left = new int[FETCH];
        final long[] fetched = new long[FETCH];
        final long[] found = new long[FETCH];
    }

    private static final ThreadLocal<Lookup> LOOKUPS = ThreadLocal.withInitial(Lookup::new);

    public static final int TWO_WAY = 0;

    private static final int HEADER_BYTES = 16;

    /** The lines fetched for so many ids are still cached when those that were not in their first slot look further. */
    private static final int FETCH = 512;

    private static final long FREE = -1;
    private static final int LENGTH_UNIT_DM = 8;

    private final MemorySegment image;
    private final LongBuffer nodeIds;
    private final DoubleBuffer lats;
    private final DoubleBuffer lons;
    /**
     * A hash table with linear probing, at most half full. A slot is {@link #FREE}, or an edge's id in the high half and in
     * the low its index and then {@link #lengthBits} of its length, rounded down. So one cache miss places most positions.
     */
    private final LongBuffer idSlots;

    private final IntBuffer edgeIds;
    private final IntBuffer from;
    private final IntBuffer to;
    private final IntBuffer lengthsDm;
    private final IntBuffer firstArc;
    private final IntBuffer arcEdge;
    private final IntBuffer arcHead;
    private final ByteBuffer oneWay;
    private final int lengthBits;
    private final Optional<String> whyNoSnapping;

    public RoadGraph(Nodes nodes, Edges edges) {
        this(blankImage(nodes.ids().length, edges.ids().length));
        nodeIds.put(0, nodes.ids());
        lats.put(0, nodes.lats());
        lons.put(0, nodes.lons());
        edgeIds.put(0, edges.ids());
        from.put(0, edges.from());
        to.put(0, edges.to());
        lengthsDm.put(0, edges.lengthsDm());
        oneWay.put(0, edges.oneWay());
        listArcs();
        MemorySegment.ofBuffer(idSlots).fill((byte) FREE);
        for (int edge = 0; edge < edgeCount(); edge++) {
            int id = edgeId(edge);
            int length = Math.min(lengthDm(edge) / LENGTH_UNIT_DM, lengthMask());
            idSlots.put(slotOf(id, firstSlotOf(id)), (long) id << Integer.SIZE | (long) edge << lengthBits | length);
        }
    }

    /** A view of another graph's {@link #image}. */
    public RoadGraph(MemorySegment image) {
        this(image, Optional.empty());
    }

    RoadGraph(MemorySegment image, Optional<String> whyNoSnapping) {
        this.image = image;
        this.whyNoSnapping = whyNoSnapping;
        long nodes = image.getAtIndex(JAVA_INT, 0);
        long edges = image.getAtIndex(JAVA_INT, 1);
        var columns = new Object() {
            long at = HEADER_BYTES;

            ByteBuffer next(long bytes) {
                at += bytes;
                return image.asSlice(at - bytes, bytes).asByteBuffer().order(ByteOrder.nativeOrder());
            }
        };
        nodeIds = columns.next(8 * nodes).asLongBuffer();
        lats = columns.next(8 * nodes).asDoubleBuffer();
        lons = columns.next(8 * nodes).asDoubleBuffer();
        idSlots = columns.next(8L * image.getAtIndex(JAVA_INT, 2)).asLongBuffer();
        edgeIds = columns.next(4 * edges).asIntBuffer();
        from = columns.next(4 * edges).asIntBuffer();
        to = columns.next(4 * edges).asIntBuffer();
        lengthsDm = columns.next(4 * edges).asIntBuffer();
        firstArc = columns.next(4 * (nodes + 1)).asIntBuffer();
        arcEdge = columns.next(8 * edges).asIntBuffer();
        arcHead = columns.next(8 * edges).asIntBuffer();
        oneWay = columns.next(edges);
        lengthBits = Math.min(Short.SIZE, Integer.numberOfLeadingZeros((int) edges) - 1);
    }

    private static MemorySegment blankImage(int nodes, int edges) {
        int slots = 2 * edges + 1;
        MemorySegment blank = Arena.ofAuto().allocate(HEADER_BYTES + 28L * nodes + 4 + 33L * edges + 8L * slots, 8);
        return blank.copyFrom(MemorySegment.ofArray(new int[] {nodes, edges, slots}));
    }

    private void listArcs() {
        int[] next = new int[nodeCount() + 1];
        for (int edge = 0; edge < edgeCount(); edge++) {
            next[from(edge) + 1]++;
            next[to(edge) + 1]++;
        }
        Arrays.parallelPrefix(next, Integer::sum);
        firstArc.put(0, next);
        for (int edge = 0; edge < edgeCount(); edge++) {
            setArc(next[from(edge)]++, edge, to(edge));
            setArc(next[to(edge)]++, edge, from(edge));
        }
    }

    private void setArc(int arc, int edge, int head) {
        arcEdge.put(arc, edge);
        arcHead.put(arc, head);
    }

    /** The slot with this id, or else the free one where it would go. */
    private int slotOf(int edgeId, int firstSlot) {
        int slot = firstSlot;
        while (idIn(idSlots.get(slot)) != edgeId && idSlots.get(slot) != FREE) {
            slot = slot + 1 == idSlots.capacity() ? 0 : slot + 1;
        }
        return slot;
    }

    private int firstSlotOf(int edgeId) {
        long hash = Integer.toUnsignedLong(HashCommon.murmurHash3(edgeId));
        return (int) ((hash * idSlots.capacity()) >>> 32);
    }

    private static int idIn(long slot) {
        return (int) (slot >> Integer.SIZE);
    }

    private int lengthMask() {
        return (1 << lengthBits) - 1;
    }

    /** In the machine's byte order. It is cached on disk, so a new layout or numbering needs a new version there. */
    public MemorySegment image() {
        return image.asReadOnly();
    }

    public int nodeCount() {
        return nodeIds.capacity();
    }

    public int edgeCount() {
        return edgeIds.capacity();
    }

    public long nodeId(int node) {
        return nodeIds.get(node);
    }

    public double lat(int node) {
        return lats.get(node);
    }

    public double lon(int node) {
        return lons.get(node);
    }

    public int edgeId(int edge) {
        return edgeIds.get(edge);
    }

    /** The index of the edge with this id, or -1. */
    public int edgeIndex(int edgeId) {
        return (int) idSlots.get(slotOf(edgeId, firstSlotOf(edgeId))) >> lengthBits;
    }

    /** Gives each {@link #point}. */
    public long[] points(int[] ids, int[] offsetsDm) {
        long[] points = new long[ids.length];
        placeAll(ids, offsetsDm, ids.length, points, 0);
        return points;
    }

    /** The same for the first {@code count}, into the array from index {@code at} on. */
    public void placeAll(int[] ids, int[] offsetsDm, int count, long[] points, int at) {
        Lookup lookup = LOOKUPS.get();
        for (int from = 0; from < count; from += FETCH) {
            int length = Math.min(FETCH, count - from);
            findEdges(ids, from, length, lookup);
            int unsure = placeByRoundedLengths(offsetsDm, from, length, lookup);
            checkLengths(unsure, lookup);
            System.arraycopy(lookup.found, 0, points, at + from, length);
        }
    }

    /** Turns the slots that were found into points. Lists those that may be past their edge's end, and counts them. */
    private int placeByRoundedLengths(int[] offsetsDm, int from, int count, Lookup lookup) {
        int unsure = 0;
        for (int i = 0; i < count; i++) {
            int slot = (int) lookup.found[i];
            int offset = offsetsDm[from + i];
            int invalid = (slot | offset) >> 31;
            lookup.found[i] = Point.of(slot >> lengthBits, offset) | invalid;
            lookup.left[unsure] = i;
            unsure += (((slot & lengthMask()) * LENGTH_UNIT_DM - offset) & ~invalid) >>> 31;
        }
        return unsure;
    }

    private void checkLengths(int count, Lookup lookup) {
        for (int i = 0; i < count; i++) {
            long point = lookup.found[lookup.left[i]];
            lookup.found[lookup.left[i]] = point | (lengthDm(Point.edge(point)) - Point.offset(point)) >> 31;
        }
    }

    /**
     * Gives each id what its slot holds. The cost is cache misses, so each step reads the next slot of all the ids that are
     * left, in a loop with no branch, in which the misses overlap.
     */
    private void findEdges(int[] ids, int from, int count, Lookup lookup) {
        for (int i = 0; i < count; i++) {
            lookup.slots[i] = firstSlotOf(ids[from + i]);
            lookup.left[i] = i;
        }
        for (int remaining = count; remaining > 0; remaining = keepDisplaced(ids, from, remaining, lookup)) {
            fetch(lookup.slots, remaining, lookup.fetched);
        }
    }

    private void fetch(int[] slots, int count, long[] fetched) {
        LongBuffer table = idSlots;
        for (int i = 0; i < count; i++) {
            fetched[i] = table.get(slots[i]);
        }
    }

    private int keepDisplaced(int[] ids, int from, int count, Lookup lookup) {
        int last = idSlots.capacity() - 1;
        int kept = 0;
        for (int i = 0; i < count; i++) {
            int at = lookup.left[i];
            long slot = lookup.fetched[i];
            lookup.found[at] = slot;
            lookup.slots[kept] = lookup.slots[i] == last ? 0 : lookup.slots[i] + 1;
            lookup.left[kept] = at;
            kept += Integer.signum(idIn(slot) ^ ids[from + at]) & Long.signum(~slot) & 1;
        }
        return kept;
    }

    public int from(int edge) {
        return from.get(edge);
    }

    public int to(int edge) {
        return to.get(edge);
    }

    public int lengthDm(int edge) {
        return lengthsDm.get(edge);
    }

    /** 1 if traffic runs only from {@link #from} to {@link #to}, -1 if only back, or {@link #TWO_WAY}. Only snapping cares. */
    public int oneWay(int edge) {
        return oneWay.get(edge);
    }

    /** Present if the straight lines between nodes are known not to follow the roads. */
    public Optional<String> whyNoSnapping() {
        return whyNoSnapping;
    }

    /** The latitude of a {@link Point} on the straight line between its edge's nodes. */
    public double pointLat(long point) {
        int edge = Point.edge(point);
        return lat(from(edge)) + share(point) * (lat(to(edge)) - lat(from(edge)));
    }

    public double pointLon(long point) {
        int edge = Point.edge(point);
        double east = Math.IEEEremainder(lon(to(edge)) - lon(from(edge)), 360);
        return Math.IEEEremainder(lon(from(edge)) + share(point) * east, 360);
    }

    private double share(long point) {
        return Point.offset(point) / (double) Math.max(1, lengthDm(Point.edge(point)));
    }

    /** The great-circle distance between an edge's nodes. */
    public double straightMetres(int edge) {
        return Earth.metres(lat(from(edge)), lon(from(edge)), lat(to(edge)), lon(to(edge)));
    }

    public int firstArc(int node) {
        return firstArc.get(node);
    }

    public int arcEdge(int arc) {
        return arcEdge.get(arc);
    }

    public int arcHead(int arc) {
        return arcHead.get(arc);
    }

    /** The {@link Point} at this place, or {@link Point#NONE} if the edge is unknown or the offset is off it. */
    public long point(int edgeId, int offsetDm) {
        int edge = edgeIndex(edgeId);
        return edge < 0 || offsetDm < 0 || offsetDm > lengthDm(edge) ? Point.NONE : Point.of(edge, offsetDm);
    }
}
