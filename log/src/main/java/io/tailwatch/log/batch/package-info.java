/** Positions and their outcomes as bytes, as they travel and as the log stores them. */
@NullMarked
package io.tailwatch.log.batch;

import org.jspecify.annotations.NullMarked;
