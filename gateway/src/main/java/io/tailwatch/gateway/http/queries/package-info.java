/** The routes that add, list and end queries. */
@NullMarked
package io.tailwatch.gateway.http.queries;

import org.jspecify.annotations.NullMarked;
