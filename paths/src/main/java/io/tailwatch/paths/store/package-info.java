/** How a shard's replica keeps its positions: open ticks as lists, and sealed ones as columns. */
@NullMarked
package io.tailwatch.paths.store;

import org.jspecify.annotations.NullMarked;
