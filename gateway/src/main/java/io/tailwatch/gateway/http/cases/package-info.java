/** The route by which an archive gives the evidence of a past ride. */
@NullMarked
package io.tailwatch.gateway.http.cases;

import org.jspecify.annotations.NullMarked;
