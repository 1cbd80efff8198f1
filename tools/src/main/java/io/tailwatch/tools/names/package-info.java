/** Compares the ids that a user gave with those of the positions. */
@NullMarked
package io.tailwatch.tools.names;

import org.jspecify.annotations.NullMarked;
