/** The routes that save positions: reading and checking them, and turning floods away. */
@NullMarked
package io.tailwatch.gateway.http.positions;

import org.jspecify.annotations.NullMarked;
