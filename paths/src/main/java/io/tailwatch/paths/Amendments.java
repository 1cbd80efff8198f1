package io.tailwatch.paths;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.roads.Point;

/**
 * The points of paths that a draft had as silent.
 *
 * @param indexes into the held list, ascending
 */
record Amendments(int[] indexes, long[] points) {
    static final Amendments NONE = new Amendments(new int[0], new long[0]);

    int count() {
        return indexes.length;
    }

    void write(ByteWriter out) {
        out.unsigned(count());
        for (int i = 0; i < count(); i++) {
            out.unsigned(indexes[i] - (i == 0 ? 0 : indexes[i - 1]))
                    .unsigned(Point.edge(points[i]))
                    .unsigned(Point.offset(points[i]));
        }
    }

    static Amendments read(ByteReader in) {
        int[] indexes = new int[in.unsignedInt()];
        long[] points = new long[indexes.length];
        for (int i = 0; i < indexes.length; i++) {
            indexes[i] = in.unsignedInt() + (i == 0 ? 0 : indexes[i - 1]);
            points[i] = Point.of(in.unsignedInt(), in.unsignedInt());
        }
        return new Amendments(indexes, points);
    }
}
