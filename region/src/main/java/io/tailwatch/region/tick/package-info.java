/** Drives this server's region through the ticks, in step with the other servers' regions. */
@NullMarked
package io.tailwatch.region.tick;

import org.jspecify.annotations.NullMarked;
