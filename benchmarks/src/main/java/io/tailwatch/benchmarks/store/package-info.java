/** What a shard replica costs in CPU and memory, and the designs for it that lost. */
@NullMarked
package io.tailwatch.benchmarks.store;

import org.jspecify.annotations.NullMarked;
