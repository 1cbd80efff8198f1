/** Delivers results to subscribers: one event a tick, in order, from wherever each one left off. */
@NullMarked
package io.tailwatch.gateway.streams;

import org.jspecify.annotations.NullMarked;
