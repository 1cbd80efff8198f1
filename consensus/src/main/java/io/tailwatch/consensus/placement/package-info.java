/** Which servers should hold and lead each group, and which do. */
@NullMarked
package io.tailwatch.consensus.placement;

import org.jspecify.annotations.NullMarked;
