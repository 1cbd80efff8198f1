package io.tailwatch.roads.distance;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * A kernel casts each vector to its exact class. Otherwise the compiler guesses that class from a profile which all
 * species share, and in some processes then boxes a vector in every round, for good.
 */
public final class VectorClasses {
    private VectorClasses() {}

    /** Keep the result in a static final field, so that the cast costs nothing. */
    public static Class<? extends IntVector> of(VectorSpecies<Integer> species) {
        return IntVector.zero(species).getClass();
    }
}
