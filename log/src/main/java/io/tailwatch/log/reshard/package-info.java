/** Filling a new layout's shards from the old one's. */
@NullMarked
package io.tailwatch.log.reshard;

import org.jspecify.annotations.NullMarked;
