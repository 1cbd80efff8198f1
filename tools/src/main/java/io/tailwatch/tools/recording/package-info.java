/** Recordings on disk: positions, queries and results, and their check against the oracle. */
@NullMarked
package io.tailwatch.tools.recording;

import org.jspecify.annotations.NullMarked;
