/** A shard's leader: which positions it takes, and when it commits them and seals a tick. */
@NullMarked
package io.tailwatch.log.leader;

import org.jspecify.annotations.NullMarked;
