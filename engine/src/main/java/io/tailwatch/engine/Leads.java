package io.tailwatch.engine;

import java.util.Arrays;

/**
 * Nodes and paths at which a {@link ForestSearch} has stopped, each with a floor for its key. Keys hold for the epoch, so
 * a watch keeps them, and its next search starts from them instead of the roots.
 */
final class Leads {
    // What a lead is. A path's floor is bounded by lanes, or is its key exactly.
    static final int NODE = 0;
    static final int BOUNDED = 1;
    static final int EXACT = 2;

    /** A node whose children are leads now. */
    static final int CLOSED = 3;

    private static final int KIND_BITS = 2;
    private static final int SEAT_BITS = Integer.numberOfTrailingZeros(Tree.LEAF_SIZE);
    private static final int TREE_BITS = Integer.numberOfTrailingZeros(Forest.MOST_TREES);
    private static final int FLOOR_SHIFT = TREE_BITS + SEAT_BITS + KIND_BITS;

    /** The floor, the tree, a path's place within its leaf, and the kind. */
    private long[] states = {};

    /** The node or the path's leaf. */
    private int[] nodes = {};

    private int size;

    int add(long floor, int kind, int tree, int node, int seat) {
        if (size == nodes.length) {
            resize(2 * size + 16);
        }
        states[size] = ((floor << TREE_BITS | tree) << SEAT_BITS | seat) << KIND_BITS | kind;
        nodes[size] = node;
        return size++;
    }

    void set(int lead, long floor, int kind) {
        states[lead] = ((floor << TREE_BITS | tree(lead)) << SEAT_BITS | seat(lead)) << KIND_BITS | kind;
    }

    long floor(int lead) {
        return states[lead] >>> FLOOR_SHIFT;
    }

    int tree(int lead) {
        return (int) (states[lead] >>> (SEAT_BITS + KIND_BITS)) & (Forest.MOST_TREES - 1);
    }

    int kind(int lead) {
        return (int) states[lead] & ((1 << KIND_BITS) - 1);
    }

    int seat(int lead) {
        return (int) (states[lead] >>> KIND_BITS) & (Tree.LEAF_SIZE - 1);
    }

    int node(int lead) {
        return nodes[lead];
    }

    int size() {
        return size;
    }

    void clear() {
        size = 0;
    }

    /** Becomes another's open leads whose floor is at most the guard, and drops its others. */
    void keep(Leads other, long guard) {
        int kept = 0;
        for (int lead = 0; lead < other.size; lead++) {
            other.states[kept] = other.states[lead];
            other.nodes[kept] = other.nodes[lead];
            kept += other.kind(lead) != CLOSED && other.floor(lead) <= guard ? 1 : 0;
        }
        other.size = kept;
        copy(other);
        if (nodes.length > 2 * size + 64) {
            resize(size);
        }
    }

    void copy(Leads other) {
        size = other.size;
        if (size > nodes.length) {
            resize(size + size / 4);
        }
        System.arraycopy(other.states, 0, states, 0, size);
        System.arraycopy(other.nodes, 0, nodes, 0, size);
    }

    private void resize(int capacity) {
        states = Arrays.copyOf(states, capacity);
        nodes = Arrays.copyOf(nodes, capacity);
    }

    long bytes() {
        return (long) nodes.length * (Long.BYTES + Integer.BYTES);
    }
}
