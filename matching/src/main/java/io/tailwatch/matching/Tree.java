package io.tailwatch.matching;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Paths in nested groups, each with boxes round its members' sketches. Node 0 is the root, and a node's children are
 * side by side and after it. How paths are grouped decides only how soon a search can rule them out.
 */
final class Tree {
    static final int LEAF_SIZE = 16;

    /** Stands in for a member that has gone to another tree. */
    static final int GONE = -1;

    private static final int DIGIT_BITS = 4;
    private static final int DIGITS = 1 << DIGIT_BITS;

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

    /** Groups the slots by the highest bits in which their codes differ, and leaves the boxes empty. Takes both arrays. */
    void plant(int[] slots, long[] codes) {
        members = slots;
        leaves.clear();
        links.size(2);
        divide(0, 0, slots.length, codes, new long[slots.length], new int[slots.length]);
        keys.reset(size());
        ends.reset(size());
    }

    private void divide(int node, int from, int to, long[] codes, long[] spareCodes, int[] spareSlots) {
        if (to - from <= LEAF_SIZE) {
            link(node, from, ~(to - from));
            leaves.add(node);
            return;
        }
        int[] cuts = distribute(from, to, codes, spareCodes, spareSlots);
        int children = 0;
        for (int digit = 0, start = from; digit < DIGITS; digit++) {
            // Small groups share a leaf.
            if (cuts[digit] > start && (digit == DIGITS - 1 || cuts[digit + 1] - start > LEAF_SIZE)) {
                start = cuts[digit];
                cuts[children++] = start;
            }
        }
        int first = size();
        link(node, first, children);
        links.size(2 * (first + children));
        for (int child = 0; child < children; child++) {
            divide(first + child, child == 0 ? from : cuts[child - 1], cuts[child], codes, spareCodes, spareSlots);
        }
    }

    /** Sorts by one digit, and returns where each of its values ends. Equal codes are dealt out evenly. */
    private int[] distribute(int from, int to, long[] codes, long[] spareCodes, int[] spareSlots) {
        long differing = 0;
        for (int i = from; i < to; i++) {
            differing |= codes[i] ^ codes[from];
        }
        int[] next = new int[DIGITS];
        if (differing == 0) {
            Arrays.setAll(next, digit -> from + (int) ((long) (to - from) * (digit + 1) / DIGITS));
            return next;
        }
        int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(differing) - DIGIT_BITS);
        for (int i = from; i < to; i++) {
            next[(int) (codes[i] >>> shift) & (DIGITS - 1)]++;
        }
        for (int digit = 0, start = from; digit < DIGITS; digit++) {
            start += next[digit];
            next[digit] = start - next[digit];
        }
        for (int i = from; i < to; i++) {
            int place = next[(int) (codes[i] >>> shift) & (DIGITS - 1)]++;
            spareCodes[place] = codes[i];
            spareSlots[place] = members[i];
        }
        System.arraycopy(spareCodes, from, codes, from, to - from);
        System.arraycopy(spareSlots, from, members, from, to - from);
        return next;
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

    private int size() {
        return links.size() / 2;
    }

    long bytes() {
        return keys.bytes()
                + ends.bytes()
                + ((long) members.length + links.elements().length + leaves.elements().length) * Integer.BYTES;
    }
}
