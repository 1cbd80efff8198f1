/** This server's replicas of the shards, and the memory and files that they take. */
@NullMarked
package io.tailwatch.log.replica;

import org.jspecify.annotations.NullMarked;
