package io.tailwatch.tools.archive;

import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;

/**
 * Which positions a reading of the archive gives. Both tests are called from several threads.
 *
 * @param vehicles asked once for each vehicle of a file. The positions of the others are not decoded.
 * @param edgesAt for a tick, the ids of the wanted edges
 */
record Selection(LongPredicate vehicles, LongFunction<IntPredicate> edgesAt) {
    static final Selection ALL = of(_ -> true);

    static Selection of(LongPredicate vehicles) {
        return new Selection(vehicles, _ -> _ -> true);
    }
}
