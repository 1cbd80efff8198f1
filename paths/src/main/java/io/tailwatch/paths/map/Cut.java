package io.tailwatch.paths.map;

/** A place in the order of all paths: by curve key, then by vehicle id, so that even one point can be split. */
public record Cut(long key, long vehicle) implements Comparable<Cut> {
    public static final Cut FIRST = new Cut(0, 0);

    /** After every path. */
    public static final Cut END = new Cut(Curve.END, 0);

    @Override
    public int compareTo(Cut other) {
        return compareTo(other.key, other.vehicle);
    }

    public int compareTo(long otherKey, long otherVehicle) {
        return key != otherKey ? Long.compare(key, otherKey) : Long.compare(vehicle, otherVehicle);
    }
}
