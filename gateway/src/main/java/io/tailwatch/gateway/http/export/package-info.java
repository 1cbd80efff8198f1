/** The routes that give out saved positions, by tick or by shard. */
@NullMarked
package io.tailwatch.gateway.http.export;

import org.jspecify.annotations.NullMarked;
