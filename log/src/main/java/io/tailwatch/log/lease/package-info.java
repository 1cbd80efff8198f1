/** Who may take each tick: a shard's generations and their lease, the cluster's tenure, and which ticks have closed. */
@NullMarked
package io.tailwatch.log.lease;

import org.jspecify.annotations.NullMarked;
