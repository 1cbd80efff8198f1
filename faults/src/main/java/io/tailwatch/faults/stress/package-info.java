/** Rude clients to run beside a benchmark. They never retry, so they show the cluster's own answers. */
@NullMarked
package io.tailwatch.faults.stress;

import org.jspecify.annotations.NullMarked;
