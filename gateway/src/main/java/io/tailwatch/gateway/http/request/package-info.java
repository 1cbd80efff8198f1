/** What every route uses: its server's parts, a request's parameters and body, and replies and refusals. */
@NullMarked
package io.tailwatch.gateway.http.request;

import org.jspecify.annotations.NullMarked;
