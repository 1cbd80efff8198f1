/** How paths get from a shard to a region: what the region asks for, and how the shard answers. */
@NullMarked
package io.tailwatch.paths.handoff;

import org.jspecify.annotations.NullMarked;
