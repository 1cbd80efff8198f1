/** The search for the paths that keep closest to a rider's trail. */
@NullMarked
package io.tailwatch.engine.trail;

import org.jspecify.annotations.NullMarked;
