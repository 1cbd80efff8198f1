/** A region's paths, and what every search of them uses. */
@NullMarked
package io.tailwatch.engine.store;

import org.jspecify.annotations.NullMarked;
