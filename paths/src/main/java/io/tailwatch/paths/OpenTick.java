package io.tailwatch.paths;

import io.tailwatch.model.Outcome;
import io.tailwatch.roads.Point;
import java.util.Arrays;
import java.util.BitSet;

/** A tick that still takes positions. They lie by slot, in pages that are made as they are needed. */
final class OpenTick {
    private static final int PAGE = 256;

    private final BitSet present = new BitSet();
    private long[][] pages = {};
    private int greatestEdge;
    private int greatestOffset;

    /** The first position of a slot wins, and repeating it is accepted. */
    Outcome store(int slot, long point) {
        if (present.get(slot)) {
            return repeat(point(slot), point);
        }
        if (slot / PAGE >= pages.length) {
            pages = Arrays.copyOf(pages, slot / PAGE + pages.length / 4 + 1);
        }
        if (pages[slot / PAGE] == null) {
            pages[slot / PAGE] = new long[PAGE];
        }
        present.set(slot);
        pages[slot / PAGE][slot % PAGE] = point;
        greatestEdge = Math.max(greatestEdge, Point.edge(point));
        greatestOffset = Math.max(greatestOffset, Point.offset(point));
        return Outcome.ACCEPTED;
    }

    static Outcome repeat(long stored, long offered) {
        return stored == offered ? Outcome.ACCEPTED : Outcome.CONFLICT;
    }

    /** The slots that have a position. Not to be changed. */
    BitSet slots() {
        return present;
    }

    /** The slot's point, or {@code Point.NONE}. */
    long point(int slot) {
        return present.get(slot) ? pages[slot / PAGE][slot % PAGE] : Point.NONE;
    }

    Column pack() {
        return new Column(
                present, PointCode.covering(greatestEdge, greatestOffset), slot -> pages[slot / PAGE][slot % PAGE]);
    }

    /** An empty tick with the pages that this one needed. New ones would live just long enough for the collector to copy them. */
    OpenTick successor() {
        var next = new OpenTick();
        next.pages = Arrays.copyOf(pages, Math.ceilDiv(present.length(), PAGE));
        return next;
    }
}
