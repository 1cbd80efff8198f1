package io.tailwatch.control;

import io.tailwatch.control.SortedTree.Edit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link SortedTree} whose changes wait until it is read, so that a command's thousands copy each node once. Its value never
 * changes, but other threads may have it only after a read.
 */
final class BufferedTree<T> {
    private record Waiting<T>(Edit<T> edit, @Nullable Waiting<T> earlier) {}

    private SortedTree<T> tree;
    private @Nullable Waiting<T> newest;

    BufferedTree(SortedTree<T> tree) {
        this(tree, null);
    }

    private BufferedTree(SortedTree<T> tree, @Nullable Waiting<T> newest) {
        this.tree = tree;
        this.newest = newest;
    }

    BufferedTree<T> with(T item) {
        return new BufferedTree<>(tree, new Waiting<>(new Edit<>(item, true), newest));
    }

    BufferedTree<T> without(T item) {
        return new BufferedTree<>(tree, new Waiting<>(new Edit<>(item, false), newest));
    }

    SortedTree<T> read() {
        if (newest != null) {
            List<Edit<T>> edits = new ArrayList<>();
            for (Waiting<T> each = newest; each != null; each = each.earlier) {
                edits.add(each.edit);
            }
            tree = tree.edited(edits.reversed());
            newest = null;
        }
        return tree;
    }
}
