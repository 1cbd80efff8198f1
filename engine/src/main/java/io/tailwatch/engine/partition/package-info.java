/** Cuts the paths into regions of equal predicted cost. */
@NullMarked
package io.tailwatch.engine.partition;

import org.jspecify.annotations.NullMarked;
