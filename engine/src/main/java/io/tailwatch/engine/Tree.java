package io.tailwatch.engine;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Paths in nested groups, each with boxes round its members' sketches. Node 0 is the root, and a node's children are
 * side by side and after it. How paths are grouped decides only how soon a search can rule them out.
 */
final class Tree {
    static final int LEAF_SIZE = 16;

    /** Stands in for a member that has gone to another tree. */
    static final int GONE = -1;

    final Boxes keys;

    /** The tail, and then the head. */
    final Boxes ends = new Boxes(2);

    /** Slots, leaf after leaf. */
    int[] members = {};

    /** In the order of their members. */
    final IntArrayList leaves = new IntArrayList();

    /** For each node its first child and their number, or its first member and the complement of their number. */
    private final IntArrayList links = new IntArrayList();

    Tree(Horizon horizon) {
        keys = new Boxes(horizon.blocks());
    }

    /** Groups the slots by their {@link Cuts#code codes}, and leaves the boxes empty. Takes both arrays. */
    void plant(int[] slots, long[] codes) {
        members = slots;
        leaves.clear();
        links.size(2);
        new Planting(codes).divide(0, 0, slots.length);
        keys.reset(size());
        ends.reset(size());
    }

    private final class Planting {
        private final Cuts cuts = new Cuts();
        private final long[] codes;
        private final byte[] groups = new byte[members.length];
        private final long[] spareCodes = new long[members.length];
        private final int[] spareSlots = new int[members.length];

        Planting(long[] codes) {
            this.codes = codes;
        }

        void divide(int node, int from, int to) {
            if (to - from <= LEAF_SIZE) {
                link(node, from, ~(to - from));
                leaves.add(node);
                return;
            }
            cuts.group(codes, from, to, node == 0, groups);
            int[] limits = sort(from, to);
            int children = 0;
            for (int group = 0, start = from; group < limits.length; group++) {
                // Small groups share a leaf.
                if (limits[group] > start && (group == limits.length - 1 || limits[group + 1] - start > LEAF_SIZE)) {
                    start = limits[group];
                    limits[children++] = start;
                }
            }
            int first = size();
            link(node, first, children);
            // Setting its size would grow it by no more than that, and copy it for every node.
            while (links.size() < 2 * (first + children)) {
                links.add(0);
            }
            for (int child = 0; child < children; child++) {
                divide(first + child, child == 0 ? from : limits[child - 1], limits[child]);
            }
        }

        /** Returns where each group ends. */
        private int[] sort(int from, int to) {
            int[] next = new int[Cuts.MOST_GROUPS];
            for (int i = from; i < to; i++) {
                next[groups[i]]++;
            }
            for (int group = 0, start = from; group < next.length; group++) {
                start += next[group];
                next[group] = start - next[group];
            }
            for (int i = from; i < to; i++) {
                int place = next[groups[i]]++;
                spareCodes[place] = codes[i];
                spareSlots[place] = members[i];
            }
            System.arraycopy(spareCodes, from, codes, from, to - from);
            System.arraycopy(spareSlots, from, members, from, to - from);
            return next;
        }
    }

    private void link(int node, int first, int count) {
        links.set(2 * node, first);
        links.set(2 * node + 1, count);
    }

    /** Widens every box of one kind to hold its children's. */
    void enclose(Boxes boxes) {
        for (int node = size() - 1; node >= 0; node--) {
            for (int child = first(node); !isLeaf(node) && child < end(node); child++) {
                boxes.holdBox(node, child);
            }
        }
    }

    boolean isLeaf(int node) {
        return links.getInt(2 * node + 1) < 0;
    }

    /** The first child, or a leaf's first place in {@link #members}. */
    int first(int node) {
        return links.getInt(2 * node);
    }

    int end(int node) {
        int count = links.getInt(2 * node + 1);
        return first(node) + (count < 0 ? ~count : count);
    }

    int size() {
        return links.size() / 2;
    }

    long bytes() {
        return keys.bytes()
                + ends.bytes()
                + ((long) members.length + links.elements().length + leaves.elements().length) * Integer.BYTES;
    }
}
