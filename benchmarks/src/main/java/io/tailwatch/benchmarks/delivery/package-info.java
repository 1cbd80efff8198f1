/** Times the way from a finished search to the subscriber. */
@NullMarked
package io.tailwatch.benchmarks.delivery;

import org.jspecify.annotations.NullMarked;
