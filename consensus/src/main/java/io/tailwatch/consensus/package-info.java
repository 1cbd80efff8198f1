/** Replicated groups on Apache Ratis, with their placement and repair. */
@NullMarked
package io.tailwatch.consensus;

import org.jspecify.annotations.NullMarked;
