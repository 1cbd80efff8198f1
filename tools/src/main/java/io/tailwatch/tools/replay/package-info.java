/** Sends a recording through a cluster on the manual clock, as fast as the cluster takes it. */
@NullMarked
package io.tailwatch.tools.replay;

import org.jspecify.annotations.NullMarked;
