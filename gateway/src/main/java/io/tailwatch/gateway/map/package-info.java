/** What the live map draws: the graph's roads, and the regions laid over them. */
@NullMarked
package io.tailwatch.gateway.map;

import org.jspecify.annotations.NullMarked;
