/** Replicated groups, as the rest of a server sees them. Each package below this one is a part of what runs them. */
@NullMarked
package io.tailwatch.consensus;

import org.jspecify.annotations.NullMarked;
