/** Drives a cluster on the wall clock with generated traffic, measures it, and checks its answers. */
@NullMarked
package io.tailwatch.tools.bench;

import org.jspecify.annotations.NullMarked;
