/** One region's share of a tick: its riders' queries, and the probes that cross into other regions. */
@NullMarked
package io.tailwatch.region;

import org.jspecify.annotations.NullMarked;
