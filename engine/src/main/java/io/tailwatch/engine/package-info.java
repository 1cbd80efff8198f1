/** Finds a query's best matches among one region's paths. */
@NullMarked
package io.tailwatch.engine;

import org.jspecify.annotations.NullMarked;
