/** What saving and reading share: which group has a shard's tick, who leads it, and how long each step takes. */
@NullMarked
package io.tailwatch.log.shards;

import org.jspecify.annotations.NullMarked;
