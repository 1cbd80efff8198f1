package io.tailwatch.tools.bench;

/** How a run's vehicles report. */
public enum Reports {
    /** Edges and offsets, each in its own tick. */
    EDGES,
    /** The same positions as JSON, with a receiver's coordinates, bearing and time. */
    COORDINATES,
    /** Those, as they come from {@link io.tailwatch.simulator.Phones} that make one upload at a time. */
    PHONES,
    /** The same from phones whose uploads may overtake each other. */
    OVERLAPPING_PHONES;

    public boolean areFromPhones() {
        return this == PHONES || this == OVERLAPPING_PHONES;
    }
}
