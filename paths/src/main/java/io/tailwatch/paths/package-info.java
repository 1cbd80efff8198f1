/** What a path is, and what the store, the region maps and the handoff share. */
@NullMarked
package io.tailwatch.paths;

import org.jspecify.annotations.NullMarked;
