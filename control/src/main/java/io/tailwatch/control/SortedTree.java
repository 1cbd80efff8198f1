package io.tailwatch.control;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable sorted set: a B+ tree in which a change copies one path and shares the rest. Its arrays have no spare
 * room, so an item costs little more than one reference, and thin nodes need no merging.
 */
final class SortedTree<T> {
    private static final int MAX_WIDTH = 48;
    private static final Node EMPTY = new Node(new Object[0], null);

    /** Puts the item in the place of one that is equal in order, or else takes that one out. */
    record Edit<T>(T item, boolean puts) {}

    /** A leaf holds items. Any other node holds the first item of each child. */
    private record Node(Object[] items, Node @Nullable [] children) {
        static Node over(Node[] children) {
            return new Node(firstsOf(children), children);
        }

        Node slice(int from, int to) {
            return new Node(
                    Arrays.copyOfRange(items, from, to),
                    children == null ? null : Arrays.copyOfRange(children, from, to));
        }

        /** None if it is empty, and several if it is too wide. */
        Node[] parts() {
            if (items.length > 0 && items.length <= MAX_WIDTH) {
                return new Node[] {this};
            }
            Node[] parts = new Node[Math.ceilDiv(items.length, MAX_WIDTH)];
            long length = items.length;
            Arrays.setAll(
                    parts, i -> slice((int) (length * i / parts.length), (int) (length * (i + 1) / parts.length)));
            return parts;
        }
    }

    private final Comparator<T> order;
    private final Node root;

    private SortedTree(Comparator<T> order, Node top) {
        this.order = order;
        Node node = top;
        while (node.items().length > MAX_WIDTH) {
            node = Node.over(node.parts());
        }
        while (node.children() != null && node.children().length == 1) {
            node = node.children()[0];
        }
        root = node.items().length == 0 ? EMPTY : node;
    }

    /** No two of the items may be equal in this order. */
    static <T> SortedTree<T> of(Comparator<T> order, List<T> items) {
        List<T> sorted = new ArrayList<>(items);
        sorted.sort(order);
        return new SortedTree<>(order, new Node(sorted.toArray(), null));
    }

    /** The item takes the place of one that is equal in order. */
    SortedTree<T> with(T item) {
        return new SortedTree<>(order, changed(root, item, new Object[] {item}));
    }

    SortedTree<T> without(T item) {
        return new SortedTree<>(order, changed(root, item, EMPTY.items()));
    }

    /** As if they were made in turn. */
    SortedTree<T> edited(List<Edit<T>> edits) {
        List<Edit<T>> sorted = new ArrayList<>(edits);
        sorted.sort((a, b) -> order.compare(a.item, b.item));
        return edits.isEmpty() ? this : new SortedTree<>(order, edited(root, sorted));
    }

    private Node edited(Node node, List<Edit<T>> sorted) {
        Node[] children = node.children();
        if (children == null) {
            return editedLeaf(node, sorted);
        }
        List<Object> firsts = new ArrayList<>(children.length + 1);
        List<Node> made = new ArrayList<>(children.length + 1);
        int copied = 0;
        for (int from = 0, to; from < sorted.size(); from = to) {
            int at = Math.max(0, countNotAfter(node, sorted.get(from).item) - 1);
            to = at + 1 == children.length ? sorted.size() : from + 1;
            while (to < sorted.size() && order.compare(sorted.get(to).item, itemOf(node, at + 1)) < 0) {
                to++;
            }
            Node[] parts = edited(children[at], sorted.subList(from, to)).parts();
            addRange(node.items(), copied, at, firsts);
            addRange(children, copied, at, made);
            Collections.addAll(firsts, firstsOf(parts));
            Collections.addAll(made, parts);
            copied = at + 1;
        }
        addRange(node.items(), copied, children.length, firsts);
        addRange(children, copied, children.length, made);
        return new Node(firsts.toArray(), made.toArray(Node[]::new));
    }

    private Node editedLeaf(Node leaf, List<Edit<T>> sorted) {
        List<Object> items = new ArrayList<>(leaf.items().length + sorted.size());
        int copied = 0;
        for (int i = 0; i < sorted.size(); i++) {
            Edit<T> edit = sorted.get(i);
            if (i + 1 == sorted.size() || order.compare(edit.item, sorted.get(i + 1).item) != 0) {
                int notAfter = countNotAfter(leaf, edit.item);
                addRange(leaf.items(), copied, placeOf(leaf, edit.item, notAfter), items);
                copied = notAfter;
                if (edit.puts) {
                    items.add(edit.item);
                }
            }
        }
        addRange(leaf.items(), copied, leaf.items().length, items);
        return new Node(items.toArray(), null);
    }

    private static <E> void addRange(E[] array, int from, int to, List<E> list) {
        for (int i = from; i < to; i++) {
            list.add(array[i]);
        }
    }

    private int countNotAfter(Node node, T key) {
        return countBelow(node, item -> order.compare(item, key), 1);
    }

    /** Where a leaf has the key, or would have it. */
    private int placeOf(Node leaf, T key, int notAfter) {
        return notAfter > 0 && order.compare(itemOf(leaf, notAfter - 1), key) == 0 ? notAfter - 1 : notAfter;
    }

    @Nullable
    T first() {
        return root.items().length == 0 ? null : itemOf(root, 0);
    }

    /** The last item in a range. A range gives each item a sign: negative before it, 0 within and positive after. */
    @Nullable
    T lastIn(ToIntFunction<T> range) {
        for (Node node = root; ; ) {
            int at = countBelow(node, range, 1) - 1;
            if (at < 0) {
                return null;
            }
            if (node.children() == null) {
                return range.applyAsInt(itemOf(node, at)) == 0 ? itemOf(node, at) : null;
            }
            node = node.children()[at];
        }
    }

    void forEachIn(ToIntFunction<T> range, Consumer<T> visitor) {
        scan(range, item -> {
            visitor.accept(item);
            return true;
        });
    }

    /** A range in order. Only the items near its ends are read, so the caller's own loop can overlap their cache misses. */
    List<T> listOf(ToIntFunction<T> range) {
        List<T> found = new ArrayList<>();
        list(root, range, true, true, found);
        return found;
    }

    private void list(Node node, ToIntFunction<T> range, boolean hasStart, boolean hasEnd, List<T> found) {
        Node[] children = node.children();
        int before = hasStart ? countBelow(node, range, 0) : 0;
        int end = hasEnd ? countBelow(node, range, 1) : node.items().length;
        for (int at = children == null ? before : Math.max(0, before - 1); at < end; at++) {
            if (children == null) {
                found.add(itemOf(node, at));
            } else {
                list(children[at], range, at < before, hasEnd && at == end - 1, found);
            }
        }
    }

    /** Visits at least the items that the other lacks. If one was made from the other, that costs about what has changed. */
    void forEachNotIn(SortedTree<T> other, Consumer<T> visitor) {
        List<Node> theirs = List.of(other.root);
        for (List<Node> own = List.of(root); !own.isEmpty(); ) {
            List<Node> unshared = nodesNotIn(theirs, own);
            for (Node node : unshared) {
                for (int at = 0; node.children() == null && at < node.items().length; at++) {
                    visitor.accept(itemOf(node, at));
                }
            }
            theirs = childrenOf(nodesNotIn(own, theirs));
            own = childrenOf(unshared);
        }
    }

    private static List<Node> nodesNotIn(List<Node> others, List<Node> nodes) {
        Set<Node> known = Collections.newSetFromMap(new IdentityHashMap<>());
        known.addAll(others);
        return nodes.stream().filter(node -> !known.contains(node)).toList();
    }

    private static List<Node> childrenOf(List<Node> nodes) {
        return nodes.stream()
                .flatMap(node -> Stream.ofNullable(node.children()))
                .flatMap(Arrays::stream)
                .toList();
    }

    /** Visits a range in order, for as long as the visitor returns true. True if that took it to the last item of all. */
    boolean scan(ToIntFunction<T> range, Predicate<T> visitor) {
        return scan(root, range, visitor);
    }

    private boolean scan(Node node, ToIntFunction<T> range, Predicate<T> visitor) {
        Node[] children = node.children();
        int before = countBelow(node, range, 0);
        for (int at = children == null ? before : Math.max(0, before - 1); at < node.items().length; at++) {
            T item = itemOf(node, at);
            if (range.applyAsInt(item) > 0
                    || !(children == null ? visitor.test(item) : scan(children[at], range, visitor))) {
                return false;
            }
        }
        return true;
    }

    private int countBelow(Node node, ToIntFunction<T> range, int sign) {
        int low = 0;
        for (int high = node.items().length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (range.applyAsInt(itemOf(node, middle)) < sign) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    @SuppressWarnings("ReferenceEquality")
    private Node changed(Node node, T key, Object[] replacement) {
        int notAfter = countNotAfter(node, key);
        Node[] children = node.children();
        if (children == null) {
            return new Node(spliced(node.items(), placeOf(node, key, notAfter), notAfter, replacement), null);
        }
        int at = Math.max(0, notAfter - 1);
        Node[] parts = changed(children[at], key, replacement).parts();
        boolean sameFirst = parts.length == 1 && parts[0].items()[0] == node.items()[at];
        return new Node(
                sameFirst ? node.items() : spliced(node.items(), at, at + 1, firstsOf(parts)),
                spliced(children, at, at + 1, parts));
    }

    private static Object[] firstsOf(Node[] nodes) {
        Object[] firsts = new Object[nodes.length];
        Arrays.setAll(firsts, i -> nodes[i].items()[0]);
        return firsts;
    }

    private static <E> E[] spliced(E[] array, int from, int to, E[] replacement) {
        E[] result = Arrays.copyOf(array, array.length - (to - from) + replacement.length);
        System.arraycopy(replacement, 0, result, from, replacement.length);
        System.arraycopy(array, to, result, from + replacement.length, array.length - to);
        return result;
    }

    @SuppressWarnings("unchecked")
    private T itemOf(Node node, int at) {
        return (T) node.items()[at];
    }
}
