/** A gateway's side of saving: dealing positions to shards, and sending them to the leaders. */
@NullMarked
package io.tailwatch.log.forward;

import org.jspecify.annotations.NullMarked;
