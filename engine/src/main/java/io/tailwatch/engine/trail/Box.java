package io.tailwatch.engine.trail;

/** A rectangle of the plane, with its borders. */
record Box(int west, int east, int south, int north) {
    static Box of(int x, int y) {
        return new Box(x, x, y, y);
    }

    Box with(Box other) {
        return new Box(
                Math.min(west, other.west),
                Math.max(east, other.east),
                Math.min(south, other.south),
                Math.max(north, other.north));
    }

    /** What both hold. Its sides cross if that is nothing. */
    Box within(Box other) {
        return new Box(
                Math.max(west, other.west),
                Math.min(east, other.east),
                Math.max(south, other.south),
                Math.min(north, other.north));
    }

    /** Coordinates are under 2^30, so a margin under that cannot overflow. */
    Box widenedBy(int margin) {
        return new Box(west - margin, east + margin, south - margin, north + margin);
    }

    int longerSide() {
        return Math.max(east - west, north - south);
    }

    boolean holds(int x, int y) {
        return west <= x && x <= east && south <= y && y <= north;
    }
}
