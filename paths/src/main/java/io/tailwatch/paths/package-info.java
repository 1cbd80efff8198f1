/** Paths: how a shard stores them, which region owns them, and how they reach it. */
@NullMarked
package io.tailwatch.paths;

import org.jspecify.annotations.NullMarked;
