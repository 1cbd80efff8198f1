/** What the control leader decides: each tick's queries, the region maps, and which ticks to compute again. */
@NullMarked
package io.tailwatch.control.steering;

import org.jspecify.annotations.NullMarked;
