/** The HTTP API: its routes, request formats, limits and access rights. */
@NullMarked
package io.tailwatch.gateway.http;

import org.jspecify.annotations.NullMarked;
