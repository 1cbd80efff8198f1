/** The routes that stream results, and the writing of their events. */
@NullMarked
package io.tailwatch.gateway.http.results;

import org.jspecify.annotations.NullMarked;
