/** The search for the paths that keep closest to a rider's trail. docs/matching.md has the argument. */
@NullMarked
package io.tailwatch.engine.trail;

import org.jspecify.annotations.NullMarked;
