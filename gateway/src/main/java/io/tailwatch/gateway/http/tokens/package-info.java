/** The tokens that a cluster accepts, and their file. */
@NullMarked
package io.tailwatch.gateway.http.tokens;

import org.jspecify.annotations.NullMarked;
