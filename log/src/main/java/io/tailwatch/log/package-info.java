/** The position log: replicated shards that save positions and seal ticks. */
@NullMarked
package io.tailwatch.log;

import org.jspecify.annotations.NullMarked;
