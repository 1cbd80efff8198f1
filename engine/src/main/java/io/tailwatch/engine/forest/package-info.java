/** Matching for riders that jump or are far from all others, in trees that hold every path. */
@NullMarked
package io.tailwatch.engine.forest;

import org.jspecify.annotations.NullMarked;
