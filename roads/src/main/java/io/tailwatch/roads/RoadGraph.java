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

    public static final int TWO_WAY = 0;

    private static final int HEADER_BYTES = 16;
    private static final int FREE = -1;

    private final MemorySegment image;
    private final LongBuffer nodeIds;
    private final DoubleBuffer lats;
    private final DoubleBuffer lons;
    private final IntBuffer edgeIds;
    private final IntBuffer from;
    private final IntBuffer to;
    private final IntBuffer lengthsDm;
    private final IntBuffer firstArc;
    private final IntBuffer arcEdge;
    private final IntBuffer arcHead;
    /** A hash table with linear probing, at most half full. A slot is an edge's id, or {@link #FREE}, and its index. */
    private final IntBuffer idSlots;

    private final ByteBuffer oneWay;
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
            int slot = slotOf(edgeId(edge));
            idSlots.put(slot, edgeId(edge)).put(slot + 1, edge);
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
        edgeIds = columns.next(4 * edges).asIntBuffer();
        from = columns.next(4 * edges).asIntBuffer();
        to = columns.next(4 * edges).asIntBuffer();
        lengthsDm = columns.next(4 * edges).asIntBuffer();
        firstArc = columns.next(4 * (nodes + 1)).asIntBuffer();
        arcEdge = columns.next(8 * edges).asIntBuffer();
        arcHead = columns.next(8 * edges).asIntBuffer();
        idSlots = columns.next(8L * image.getAtIndex(JAVA_INT, 2)).asIntBuffer();
        oneWay = columns.next(edges);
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

    /** Where the slot with this id starts, or else the free one where it would go. */
    private int slotOf(int edgeId) {
        int slot = firstSlotOf(edgeId);
        while (idSlots.get(slot) != edgeId && idSlots.get(slot) != FREE) {
            slot = slot + 2 == idSlots.capacity() ? 0 : slot + 2;
        }
        return slot;
    }

    private int firstSlotOf(int edgeId) {
        long hash = Integer.toUnsignedLong(HashCommon.murmurHash3(edgeId));
        return 2 * (int) ((hash * (idSlots.capacity() / 2)) >>> 32);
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
        return idSlots.get(slotOf(edgeId) + 1);
    }

    /**
     * The {@link Point} at the far end of each of these edges, or {@link Point#NONE} for an unknown id. It is nearly all
     * cache misses, so each pass that has them is a loop of loads with no branch on what they bring, and they overlap.
     */
    public long[] farEnds(int[] ids) {
        int[] slots = new int[ids.length];
        for (int i = 0; i < ids.length; i++) {
            slots[i] = firstSlotOf(ids[i]);
        }
        long[] ends = new long[ids.length];
        for (int i = 0; i < ids.length; i++) {
            ends[i] = idSlots.get(slots[i]);
        }
        for (int i = 0; i < ids.length; i++) {
            ends[i] = ends[i] == ids[i] ? idSlots.get(slots[i] + 1) : edgeIndex(ids[i]);
        }
        for (int i = 0; i < ids.length; i++) {
            ends[i] = ends[i] < 0 ? Point.NONE : Point.of((int) ends[i], lengthDm((int) ends[i]));
        }
        return ends;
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
