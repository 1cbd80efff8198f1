/** Heartbeats, and what follows from them: who is up, whether there is a majority, and what time it is. */
@NullMarked
package io.tailwatch.transport.detector;

import org.jspecify.annotations.NullMarked;
