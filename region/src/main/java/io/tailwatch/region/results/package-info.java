/** Keeps each region's recent results and gathers them for subscribers. */
@NullMarked
package io.tailwatch.region.results;

import org.jspecify.annotations.NullMarked;
